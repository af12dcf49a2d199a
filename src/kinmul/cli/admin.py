"""Commands for a service's users and workers."""

from typing import Annotated

import typer

from kinmul.cli import options
from kinmul.cli.display import confirm, print_json, print_list, print_rows, remark
from kinmul.client import facts
from kinmul.client.connection import connect
from kinmul.errors import Refused
from kinmul.protocol import models

Name = Annotated[str, typer.Argument(metavar="NAME")]

Days = Annotated[float | None, typer.Option(help="How long each of their tokens lasts; 0 is for ever.")]
Renewable = Annotated[bool | None, typer.Option(help="Whether they may renew their token before it expires.")]

user = typer.Typer(help="Manage users and their tokens, or renew your own.", no_args_is_help=True)
workers = typer.Typer(help="List the workers; drain, release or forget one.")


@user.command()
def add(
    name: Name,
    admin: Annotated[bool, typer.Option("--admin", help="Let them manage users and workers.")] = False,
    days: Days = None,
    renewable: Renewable = None,
    json: options.Json = False,
) -> None:
    """Add a user, and print their token."""
    secret = connect().add_user(name, admin=admin, days=days, renewable=renewable is not False)
    _show_token(_issued(name, secret), json)


@user.command()
def token(name: Name, days: Days = None, renewable: Renewable = None, json: options.Json = False) -> None:
    """Print a new token for a user. The old one stops working."""
    secret = connect().replace_token(name, days=days, renewable=renewable)
    _show_token(_issued(name, secret), json)


@user.command()
def renew(json: options.Json = False) -> None:
    """Print a new token for yourself. The old one works until you first use the new one."""
    _show_token(connect().renew_token(), json)


def _issued(name: str, secret: str) -> models.Token:
    return models.Token(name=name, token=secret, expires_at=connect(token=secret).me().expires_at)


def _show_token(issued: models.Token, json: bool) -> None:
    expiry = f" It expires at {facts.moment(issued.expires_at)}." if issued.expires_at else ""
    remark(f"This is {issued.name}'s KINMUL_TOKEN. It cannot be shown again.{expiry}")
    if json:
        print_json(issued)
    else:
        print(issued.token)


@user.command("list")
def list_users(json: options.Json = False) -> None:
    """List the users, and what they store."""
    users = connect().users()
    print_list(users, ("USER", "ROLE", "TOKEN", "STORED", "QUOTA"), _user_row, json)


def _user_row(user: models.UserInfo) -> tuple[object, ...]:
    role = "administrator" if user.admin else "researcher"
    quota = facts.size(user.quota_bytes) if user.quota_bytes else None
    return user.name, role, _token_state(user), facts.size(user.stored_bytes), quota


def _token_state(user: models.UserInfo) -> str:
    if user.revoked:
        return "erased" if user.erased else "revoked"
    if user.expires_at:
        return f"{'expired at' if user.expired else 'valid until'} {facts.moment(user.expires_at)}"
    return "valid"


def usage(
    days: Annotated[int, typer.Option(min=1, help="Count the jobs that ended in so many days.")] = 30,
    json: options.Json = False,
) -> None:
    """Show your jobs' CPU time and your stored bytes, or as an administrator each user's."""
    found = connect().usage(days=days)
    if json:
        print_json(found)
        return
    remark(f"The jobs are those that ended since {found[0].since} (UTC), deleted ones included.")
    rows = [(u.user, f"{u.jobs:,}", facts.duration(u.cpu_s), facts.size(u.stored_bytes)) for u in found]
    print_rows([("USER", "JOBS", "CPU TIME", "STORED NOW"), *rows])


@user.command()
def data(name: Name, json: options.Json = False) -> None:
    """List a user's cohorts and jobs, without access to their contents."""
    items = connect().user_data(name)
    print_list(items, ("ID", "KIND", "NAME", "SIZE", "SHARED", "CREATED"), _item_row, json)


def _item_row(item: models.StoredItem) -> tuple[object, ...]:
    size, created = facts.size(item.size_bytes), facts.moment(item.created_at)
    return item.id, item.kind, item.name, size, "yes" if item.shared else "no", created


@user.command()
def erase(
    name: Name,
    yes: Annotated[bool, typer.Option("--yes", help="Erase it. This cannot be undone.")] = False,
    json: options.Json = False,
) -> None:
    """Delete all data of a user who has left. Revoke their token first."""
    client = connect()
    items = client.user_data(name)
    cohorts, size = sum(item.kind != "job" for item in items), sum(item.size_bytes for item in items)
    summary = f"{name}'s {cohorts:,} cohorts and {len(items) - cohorts:,} jobs ({facts.size(size)})"
    if not yes:
        raise Refused("bad-input", f"this would delete {summary} for good; pass --yes to do it")
    client.erase_user(name)
    confirm(
        f"Erasing {summary}. `kinmul user data {name}` lists what is left.",
        {"name": name, "erased": True},
        json,
    )


@user.command()
def revoke(name: Name, json: options.Json = False) -> None:
    """Stop a user's token from working. Their cohorts and tables stay."""
    connect().revoke_user(name)
    confirm(f"Revoked {name}'s token.", {"name": name, "revoked": True}, json)


@workers.callback(invoke_without_command=True)
def list_workers(context: typer.Context, json: options.Json = False) -> None:
    if context.invoked_subcommand is not None:
        return
    heading = "WORKER", "MACHINE", "STATE", "CORES", "G MULTIPLY-ADDS/S", "KERNEL", "BACKLOG", "RACK", "NOTE"
    print_list(connect().workers(), heading, _worker_row, json)


def _worker_row(worker: models.WorkerInfo) -> tuple[object, ...]:
    power = f"{worker.cores:.3g}", f"{worker.rate / 1e9:,.0f}", worker.kernel
    backlog = facts.duration(worker.backlog_s)
    return worker.name, worker.machine, worker.state, *power, backlog, worker.rack, worker.note or ""


@workers.command()
def drain(name: Name, json: options.Json = False) -> None:
    """Give a worker, or all the workers of a machine, no new work."""
    connect().drain_worker(name)
    confirm(f"{name} is draining.", {"name": name, "draining": True}, json)


@workers.command()
def release(name: Name, json: options.Json = False) -> None:
    """End a worker's quarantine or draining, or the draining of a machine."""
    connect().release_worker(name)
    confirm(f"{name} takes work again.", {"name": name, "released": True}, json)


@workers.command()
def forget(name: Name, json: options.Json = False) -> None:
    """Forget a worker that will not come back, or all the workers of a machine."""
    connect().forget_worker(name)
    confirm(f"Forgot {name}.", {"name": name, "forgotten": True}, json)
