"""A table is archived and read although none of its holders can reach the store."""

from msgspec.structs import replace

from kinmul.supervision import ports
from kinmul.supervision.private_files import save_config
from tests import matrices
from tests.archive.support import A, B, upload
from tests.cluster import running


def test_a_coordinator_archives_the_tiles_of_holders_that_are_cut_off_from_the_store():
    with running(workers=2) as cluster, cluster.connect() as client:
        cohorts, config, own = upload(cluster), cluster.config, cluster.dir / "cut-off.toml"
        nowhere = next(ports.free_blocks())
        nodes = tuple(replace(node, port=nowhere) if node.role == "store" else node for node in config.nodes)
        save_config(replace(config, nodes=nodes), own)
        for node in cluster.workers:
            node.argv[node.argv.index("--config") + 1] = str(own)
            node.restart()
        job = client.submit(*cohorts, reuse=False)
        assert (job.result(120, archived=True)[:] == matrices.product(A, B)).all()
