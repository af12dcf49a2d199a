"""The operator's commands. Each imports the server's packages only when it runs."""

import json
import sys
from pathlib import Path
from typing import Annotated

import typer

from kinmul.cli.messages import remark
from kinmul.config import Role, load
from kinmul.errors import KinmulError

ConfigFile = Annotated[Path, typer.Option("--config", help="The file that `kinmul init` wrote.")]
Settings = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="SECTION.KEY=VALUE", help="A setting, such as policy.quota_bytes=1e12."),
]
_DRIVERS = "Processes on each head that start the workers; one is enough."


def _hosts(what: str) -> object:
    return typer.Option(metavar="HOST[:PORT]", help=f"{what} Repeat it, or separate several by commas.")


def _split(repeated: list[str] | None) -> list[str]:
    return [each.strip() for listed in repeated or [] for each in listed.split(",")]


def _say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def up(
    directory: Annotated[
        Path, typer.Option("--dir", help="The cluster's folder. An existing cluster there is resumed.")
    ],
    workers: Annotated[
        int | None,
        typer.Option(min=0, help="How many workers. Default: as before, or by the cores, and at least 4."),
    ] = None,
    worker_nodes: Annotated[
        int | None, typer.Option(min=1, help="The Ray nodes among which the workers are divided. Default: 4.")
    ] = None,
    racks: Annotated[
        int | None,
        typer.Option(min=1, help="Deals the worker nodes among so many. Default: as before, or one each."),
    ] = None,
    ray: Annotated[
        str | None, typer.Option(metavar="ADDRESS", help="Run the workers on this Ray cluster.")
    ] = None,
    coordinators: Annotated[int | None, typer.Option(min=1, help="Default: 1, or 2 if replicated.")] = None,
    drivers: Annotated[int | None, typer.Option(min=1, help=f"{_DRIVERS} Default: as before, or 1.")] = None,
    # It outlives the loss of any one node. It is off since it needs Ceph's packages and three times the room,
    # and one machine is still one point of failure. Turn it on to try out faults. See
    # journal/ceph-as-the-replicated-store.md.
    replicated: Annotated[
        bool, typer.Option("--replicated", help="Go on without any one node, unless all crash at once.")
    ] = False,
    # It also encrypts the API, the gateways and the ledger. It is off since `up` keeps to loopback, browsers
    # would warn, and it takes the distribution's PostgreSQL. Turn it on if strangers share the machine and
    # you use `curl`, or to try a production set-up. See journal/tls-between-all-nodes.md.
    tls: Annotated[
        bool, typer.Option("--tls", help="Serve the API over TLS, as a cluster of several machines does.")
    ] = False,
    settings: Settings = None,
) -> None:
    """Run a whole cluster on this machine until Ctrl-C."""
    from kinmul.ops import layout, up
    from kinmul.ops.nodes import node

    directory = directory.absolute()
    node.occupy(directory, withheld=0o022)  # each node closes its own folder to readers too
    (directory / up.DESCRIPTION).unlink(missing_ok=True)
    node.require_vacant(directory)
    config = layout.on_this_machine(
        directory / up.CONFIGURATION,
        workers=workers,
        worker_nodes=worker_nodes,
        racks=racks,
        coordinators=coordinators,
        drivers=drivers,
        replicated=replicated,
        tls=tls,
        settings=[*(settings or []), *([f"external.ray_address={json.dumps(ray)}"] if ray else [])],
    )
    up.run(config, directory, _say)


def init(
    out: Annotated[Path, typer.Option(help="The file to write. It holds the cluster's secrets.")],
    machines: Annotated[
        list[str] | None,
        typer.Option(metavar="HOST,...", help="Three or more that run the workers and all other roles too."),
    ] = None,
    coordinator: Annotated[list[str] | None, _hosts("Serves the API.")] = None,
    head: Annotated[list[str] | None, _hosts("Ray's head; a second one stands by.")] = None,
    ledger: Annotated[list[str] | None, _hosts("PostgreSQL; give four to replicate it.")] = None,
    store: Annotated[list[str] | None, _hosts("One serves a folder; three or more run Ceph.")] = None,
    etcd: Annotated[list[str] | None, _hosts("Default: beside three replicated ledgers.")] = None,
    gateway: Annotated[
        list[str] | None, _hosts("Carries uploads and results, as each coordinator does.")
    ] = None,
    host: Annotated[str | None, typer.Option(help="The machine for every role not placed otherwise.")] = None,
    drivers: Annotated[int, typer.Option(min=1, help=_DRIVERS)] = 1,
    tls: Annotated[bool | None, typer.Option(help="Default: on, unless all is on loopback.")] = None,
    api_name: Annotated[
        list[str] | None, typer.Option(help="Another host name for the API's certificate.")
    ] = None,
    worker_network: Annotated[
        list[str] | None,
        typer.Option(
            metavar="NETWORK", help="Where workers run, such as 10.1.0.0/16, for the firewall rules."
        ),
    ] = None,
    settings: Settings = None,
) -> None:
    """Write the configuration, secrets and firewall rules of a cluster of several machines."""
    from kinmul.ops import configure, firewall, layout

    if out.exists():
        raise KinmulError(
            f"{out} exists, and a cluster's data is lost with its secrets; choose another --out"
        )
    pool, authority, nft = configure.pool_path(out), out.with_suffix(".ca.pem"), out.with_suffix(".nft")
    if out == nft:
        raise KinmulError("the firewall rules get the suffix .nft; choose an --out that ends in .toml")
    if taken := [str(file) for file in (pool, authority, nft) if file.exists()]:
        raise KinmulError(
            f"this would overwrite {' and '.join(taken)}; choose an --out with another name before its "
            "suffix, or delete what no cluster uses any more"
        )
    given: dict[Role, list[str] | None] = {
        "coordinator": coordinator,
        "head": head,
        "ledger": ledger,
        "store": store,
        "etcd": etcd,
        "gateway": gateway,
    }
    addresses = {role: _split(hosts) for role, hosts in given.items()}
    shared = _split(machines)
    config = layout.on_machines(
        addresses,
        host,
        machines=shared,
        drivers=drivers,
        tls=tls,
        names=api_name or [],
        settings=settings or [],
    )
    rules = firewall.rules(config, _split(worker_network))
    configure.save_with_pool(config, out)
    nft.write_text(rules)
    _say(f"Both {out} and {pool} are secret. Give each machine only the file that it needs, and run")
    for one in config.nodes:
        file = pool if one.role == "head" else out
        _say(f"  on {one.host}: kinmul node {one.role} --config {file} --dir DIR --name {one.name}")
    if not config.external.ray_address:
        _say(f"  on {'each' if shared else 'the others'}: kinmul node worker --config {pool} --dir DIR")
    if shared:
        _say(f"Run the heads and workers under an account of their own, which cannot read {out}.")
    _say(f"Every machine needs the firewall rules: nft -f {nft}")
    if not (worker_network or shared):
        _say("Without --worker-network they shut the workers out, until you add their network in that file.")
    _say(f"Users need KINMUL_URL={','.join(layout.urls(config))}; the first token is admin_token in {out}.")
    if config.tls:
        authority.write_text(config.tls.authority)
        _say(f"They also need KINMUL_CA={authority}, which is not secret.")


def node(
    role: Annotated[Role, typer.Argument()],
    config_file: ConfigFile,
    directory: Annotated[Path, typer.Option("--dir", help="Where this node alone keeps its state.")],
    name: Annotated[str | None, typer.Option(help="Default: the role's node on this machine.")] = None,
    host: Annotated[
        str | None, typer.Option(help="A worker's address. Default: the one from which it reaches the head.")
    ] = None,
    port: Annotated[int | None, typer.Option(help="A worker's first port. Default: from 7500.")] = None,
    workers: Annotated[
        int | None,
        typer.Option(min=1, help="How many workers share this machine. Default: one for eight cores."),
    ] = None,
    settings: Settings = None,
) -> None:
    """Run one node of a cluster in the foreground."""
    from kinmul.ops import configure
    from kinmul.ops.nodes import node

    config = configure.with_settings(load(config_file), settings or [])
    directory = directory.absolute()
    this = node.identify(config, role, directory, name=name, host=host, port=port, workers=workers)
    node.run(config, this, directory)


def doctor(
    config_file: ConfigFile,
    directory: Annotated[Path | None, typer.Option("--dir", help="Also check a worker's room here.")] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> None:
    """Check a cluster from this machine, and say how to fix what is wrong."""
    from kinmul.ledger.replicas.durability import without_checksums
    from kinmul.ops import doctor

    config = load(config_file)
    findings = doctor.examine(config, config_file, directory)
    if as_json:
        print(json.dumps(findings, indent=1))
    else:
        for check, problems in findings.items():
            print(f"{'BAD' if problems else 'ok':4}{check}", *problems, sep="\n      ")
    unverified = without_checksums(config) if config.secrets.admin_token else []
    if unverified:  # most disks are so, and it is a stated limit and no fault
        remark(
            f"Note: {'; '.join(unverified)}. If a disk turns a block of the ledger to zeros without an "
            "error, kinmul may notice that only after some minutes. ZFS, Btrfs or dm-integrity prevents it."
        )
    raise typer.Exit(int(any(findings.values())))
