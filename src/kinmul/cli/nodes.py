"""The operator's commands. Each imports the server's packages only when it runs."""

import json
import sys
from pathlib import Path
from typing import Annotated

import typer

from kinmul.config import Role, load
from kinmul.errors import KinmulError

ConfigFile = Annotated[Path, typer.Option("--config", help="The file that `kinmul init` wrote.")]
Settings = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="SECTION.KEY=VALUE", help="A setting, such as policy.quota_bytes=1e12."),
]


def _hosts(what: str) -> typer.models.OptionInfo:
    return typer.Option(metavar="HOST[:PORT]", help=f"{what} Repeat it, or separate several by commas.")


def _say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)


def up(
    directory: Annotated[Path, typer.Option("--dir", help="Where all is stored. An old one is carried on.")],
    workers: Annotated[int | None, typer.Option(min=0, help="Default: as before, or 4.")] = None,
    coordinators: Annotated[int | None, typer.Option(min=1, help="Default: 1, or 2 if replicated.")] = None,
    replicated: Annotated[bool, typer.Option("--replicated", help="Outlive the loss of any node.")] = False,
    tls: Annotated[bool, typer.Option("--tls", help="Encrypt, as between machines.")] = False,
    settings: Settings = None,
) -> None:
    """Run a whole cluster on this machine until Ctrl-C."""
    from kinmul.launch import layout, node, up

    directory = directory.absolute()
    node.occupy(directory)
    (directory / up.DESCRIPTION).unlink(missing_ok=True)
    node.require_vacant(directory)
    config = layout.on_this_machine(
        directory / up.CONFIGURATION,
        workers=workers,
        coordinators=coordinators,
        replicated=replicated,
        tls=tls,
        settings=settings or [],
    )
    up.run(config, directory, _say)


def init(
    out: Annotated[Path, typer.Option(help="The file to write. It holds the cluster's secrets.")],
    coordinator: Annotated[list[str] | None, _hosts("Serves the API.")] = None,
    head: Annotated[list[str] | None, _hosts("Ray's head; a second one stands by.")] = None,
    ledger: Annotated[list[str] | None, _hosts("PostgreSQL; three replicate.")] = None,
    store: Annotated[list[str] | None, _hosts("SeaweedFS; three keep two copies.")] = None,
    etcd: Annotated[list[str] | None, _hosts("Default: beside each replicated ledger.")] = None,
    host: Annotated[str | None, typer.Option(help="The machine for every role not placed otherwise.")] = None,
    tls: Annotated[bool | None, typer.Option(help="Default: on, unless all is on loopback.")] = None,
    api_name: Annotated[list[str] | None, typer.Option(help="Another name by which users call.")] = None,
    settings: Settings = None,
) -> None:
    """Write the configuration and secrets of a cluster of several machines."""
    from kinmul.launch import configure, layout

    if out.exists():
        raise KinmulError(
            f"{out} exists, and a cluster's data is lost with its secrets; choose another --out"
        )
    given: dict[Role, list[str] | None] = {
        "coordinator": coordinator,
        "head": head,
        "ledger": ledger,
        "store": store,
        "etcd": etcd,
    }
    addresses = {role: ",".join(hosts).split(",") if hosts else [] for role, hosts in given.items()}
    config = layout.on_machines(addresses, host, tls=tls, names=api_name or [], settings=settings or [])
    configure.save(config, out)
    _say(f"Copy {out} to every machine, keep it secret, and run")
    for one in config.nodes:
        _say(f"  on {one.host}: kinmul node {one.role} --config {out} --dir DIR --name {one.name}")
    _say(f"  on the others: kinmul node worker --config {out} --dir DIR")
    _say(f"Users need KINMUL_URL={','.join(layout.urls(config))}; the first token is admin_token in {out}.")
    if config.tls:
        authority = out.with_suffix(".ca.pem")
        authority.write_text(config.tls.authority)
        _say(f"They also need KINMUL_CA={authority}, which is not secret.")


def node(
    role: Annotated[Role, typer.Argument()],
    config_file: ConfigFile,
    directory: Annotated[Path, typer.Option("--dir", help="Where this node alone keeps its state.")],
    name: Annotated[str | None, typer.Option(help="Default: the role's node on this machine.")] = None,
    host: Annotated[str | None, typer.Option(help="A worker's address. Default: towards the head.")] = None,
    port: Annotated[int | None, typer.Option(help="A worker's first port of 10. Default: from 7500.")] = None,
    settings: Settings = None,
) -> None:
    """Run one node of a cluster in the foreground."""
    from kinmul.launch import configure, node

    config = configure.with_settings(load(config_file), settings or [])
    directory = directory.absolute()
    node.run(config, node.identify(config, role, directory, name=name, host=host, port=port), directory)


def doctor(
    config_file: ConfigFile,
    directory: Annotated[Path | None, typer.Option("--dir", help="Also check a worker's room here.")] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> None:
    """Check a cluster from this machine, and say how to mend what is wrong."""
    from kinmul.launch import doctor

    findings = doctor.examine(load(config_file), config_file, directory)
    if as_json:
        print(json.dumps({finding.check: finding.problems for finding in findings}, indent=1))
    else:
        for finding in findings:
            print(
                f"{'BAD' if finding.problems else 'ok':4}{finding.check}", *finding.problems, sep="\n      "
            )
    raise typer.Exit(int(any(finding.problems for finding in findings)))
