"""The configuration that `kinmul up` carries on from."""

import pytest

from kinmul.ops import layout
from kinmul.supervision.children import NodeFailed
from kinmul.supervision.private_files import save_config


def test_a_folder_that_has_tried_an_operators_ray_gets_its_head_back(tmp_path):
    """N239."""
    path = tmp_path / "cluster.toml"
    unset = dict.fromkeys(("worker_nodes", "coordinators", "drivers"))
    for workers, address, heads in ((3, "", 1), (None, "127.0.0.1:6379", 0), (None, "", 1)):
        settings = [f'external.ray_address="{address}"', "external.trust_ray_users=true"]
        config = layout.on_this_machine(
            path, workers=workers, replicated=False, tls=False, settings=settings, **unset
        )
        assert (len(config.nodes_of("head")), layout.worker_count(config)) == (heads, 3)
        save_config(config, path)


def test_no_secret_is_put_where_rays_users_can_read_it_unless_they_are_trusted(tmp_path):
    """N913, and N160 before it."""
    unset = dict.fromkeys(("workers", "worker_nodes", "coordinators", "drivers"))
    settings = ['external.ray_address="127.0.0.1:6379"']
    with pytest.raises(NodeFailed, match="could read the administrator's token"):
        layout.on_this_machine(
            tmp_path / "cluster.toml", replicated=False, tls=False, settings=settings, **unset
        )
    assert not any(tmp_path.iterdir())
