"""A real PostgreSQL node with nothing above it, and short ways to put cohorts and jobs into it."""

import secrets
from pathlib import Path
from typing import Any

import msgspec
import psutil
import psycopg

from kinmul.config import Policy
from kinmul.kernel.operand import DOSAGE
from kinmul.launch import configure
from kinmul.ledger import Ledger, connect
from kinmul.ledger.cohorts import PackedLabels
from kinmul.ledger.jobs import JobRecord, Order, Work
from kinmul.ledger.ownership import Claim, Progress
from kinmul.ledger.users import User
from kinmul.scheduling.plan import Cohort, Plan, Product, Reducer
from tests.cluster import KINMUL, Node, local_configuration, wait_until

CHUNKS = [(chunk, f"{chunk:064x}", 100) for chunk in range(4)]


class Server:
    def __init__(self, root: Path) -> None:
        self.config = local_configuration({"ledger": 1})
        configure.save(self.config, root / "cluster.toml")
        argv = [
            *KINMUL,
            "node",
            "ledger",
            "--config",
            str(root / "cluster.toml"),
            "--dir",
            str(root / "ledger"),
        ]
        root.chmod(0o711)
        self.node = Node("ledger-0", "ledger", root / "ledger", [], argv, psutil.Popen(argv), {})
        self.node.output.parent.mkdir()

    def start(self) -> None:
        def answers() -> bool:
            try:
                return bool(self.sql("SELECT 1"))
            except psycopg.OperationalError:
                return False

        if not self.node.alive:
            self.node.restart()
        wait_until(answers, "the ledger")

    def stop(self) -> None:
        self.node.thaw()
        self.node.stop()

    def sql(self, query: str) -> list[Any]:
        with psycopg.connect(connect.dsn(self.config), autocommit=True) as connection:
            cursor = connection.execute(query)
            return [row[0] for row in cursor] if cursor.description else []


class Desk:
    def __init__(self, server: Server) -> None:
        self.server = server
        self._opened: list[Ledger] = []
        self.ledger = self.open()

    def open(self, **policy: Any) -> Ledger:
        """What another coordinator would have."""
        self._opened.append(Ledger(msgspec.structs.replace(self.server.config, policy=Policy(**policy))))
        return self._opened[-1]

    def close(self) -> None:
        for ledger in self._opened:
            ledger.close()

    async def furnish(self) -> None:
        await self.ledger.migrate()
        for name in ("ann", "bob"):
            await self.ledger.users.add(User(name, False), name)

    async def cohort(self, user: str = "ann", name: str | None = None, shared: bool = False) -> Cohort:
        upload = await self.ledger.cohorts.begin(user, secrets.token_hex(4), 8, 40, 80)
        facts = Cohort(id=upload.id, digest="d" * 64, samples=8, markers=40, max_square_norm=160)
        await self.ledger.cohorts.complete(user, facts, PackedLabels({}, b"", b""), name, shared)
        return facts

    async def job(
        self,
        cohort: Cohort | None = None,
        *,
        user: str = "ann",
        key: str | None = None,
        rank: float = 0,
        size_class: int = 0,
        pinned: bool = False,
        through: Ledger | None = None,
    ) -> JobRecord:
        """Of four chunks, by a code that takes four replies."""
        cohort = cohort or await self.cohort(user)
        plan = Plan(
            a=cohort,
            b=cohort,
            products=(Product(DOSAGE, DOSAGE, 0, 160),),
            reducer=Reducer(),
            scheme="polynomial",
            basis="monomial",
            p=2,
            q=2,
            workers=5,
            primes=(251,),
            grain=(2, 2),
            stripe_bands=(1, 1),
            pinned=pinned,
        )
        work = Work(plan=plan, multiply_adds=2560, table_bytes=256, size_class=size_class, rank=rank)
        return await (through or self.ledger).jobs.accept(order(cohort, user, key), work)

    async def claim(self, owner: str = "one", through: Ledger | None = None, **limits: Any) -> list[Claim]:
        limits = {"lease_s": 600, "limit": 100, "per_user": 100, "live_workers": 5} | limits
        return await (through or self.ledger).ownership.claim(owner, **limits)

    async def finished(self, cohort: Cohort | None = None, through: Ledger | None = None) -> str:
        await self.job(cohort, through=through)
        [claim] = await self.claim()
        await self.ledger.ownership.commit(claim.job_id, claim.epoch, CHUNKS, Progress(), finished=True)
        return claim.job_id

    async def graves(self, through: Ledger | None = None) -> set[str]:
        await (through or self.ledger).garbage.bury()
        return set(self.server.sql("SELECT prefix FROM graves"))


def order(cohort: Cohort, user: str = "ann", key: str | None = None) -> Order:
    return Order(
        user=user, key=key, worded="w", meant="m", content="c", a=cohort.id, b=cohort.id, version="0"
    )
