"""Commands for a service's users and workers."""

from typing import Annotated

import typer

from kinmul import wire
from kinmul.cli import options
from kinmul.cli.display import confirm, print_json, print_rows, remark
from kinmul.client import facts
from kinmul.client.connection import connect

Name = Annotated[str, typer.Argument(metavar="NAME")]

user = typer.Typer(help="Add and list users, and revoke their tokens.", no_args_is_help=True)
workers = typer.Typer(help="List the workers; drain, release or forget one.")


@user.command()
def add(
    name: Name,
    admin: Annotated[bool, typer.Option("--admin", help="Let them manage users and workers.")] = False,
    json: options.Json = False,
) -> None:
    """Add a user, and print their token."""
    _show_token(name, connect().add_user(name, admin=admin), json)


@user.command()
def token(name: Name, json: options.Json = False) -> None:
    """Print a new token for a user. The old one stops working."""
    _show_token(name, connect().replace_token(name), json)


def _show_token(name: str, secret: str, json: bool) -> None:
    remark(f"This is {name}'s KINMUL_TOKEN. It cannot be shown again.")
    if json:
        print_json(wire.Token(name=name, token=secret))
    else:
        print(secret)


@user.command("list")
def list_users(json: options.Json = False) -> None:
    """List the users, and what they store."""
    users = connect().users()
    if json:
        print_json(users)
    else:
        print_rows([("USER", "ROLE", "TOKEN", "STORED", "QUOTA"), *map(_user_row, users)])


def _user_row(user: wire.UserInfo) -> tuple:
    role, token = "administrator" if user.admin else "researcher", "revoked" if user.revoked else "valid"
    quota = facts.size(user.quota_bytes) if user.quota_bytes else None
    return user.name, role, token, facts.size(user.stored_bytes), quota


@user.command()
def revoke(name: Name, json: options.Json = False) -> None:
    """Stop a user's token from working. Their cohorts and tables stay."""
    connect().revoke_user(name)
    confirm(f"Revoked {name}'s token.", {"name": name, "revoked": True}, json)


@workers.callback(invoke_without_command=True)
def list_workers(context: typer.Context, json: options.Json = False) -> None:
    if context.invoked_subcommand is not None:
        return
    pool = connect().workers()
    if json:
        print_json(pool)
    else:
        heading = ("WORKER", "MACHINE", "STATE", "CORES", "G MULTIPLY-ADDS/S", "KERNEL", "BACKLOG", "NOTE")
        print_rows([heading, *map(_worker_row, pool)])


def _worker_row(worker: wire.WorkerInfo) -> tuple:
    power = f"{worker.cores:.3g}", f"{worker.rate / 1e9:,.0f}", worker.kernel
    backlog = facts.duration(worker.backlog_s)
    return worker.name, worker.machine, worker.state, *power, backlog, worker.note or ""


@workers.command()
def drain(name: Name, json: options.Json = False) -> None:
    """Give a worker no new work."""
    connect().drain_worker(name)
    confirm(f"{name} is draining.", {"name": name, "draining": True}, json)


@workers.command()
def release(name: Name, json: options.Json = False) -> None:
    """End a worker's quarantine or draining."""
    connect().release_worker(name)
    confirm(f"{name} takes work again.", {"name": name, "released": True}, json)


@workers.command()
def forget(name: Name, json: options.Json = False) -> None:
    """Take a worker that is gone for good off the list."""
    connect().forget_worker(name)
    confirm(f"Forgot {name}.", {"name": name, "forgotten": True}, json)
