"""A real PostgreSQL node with nothing above it, and short ways to put cohorts and jobs into it."""

import secrets
from pathlib import Path
from typing import Any

import msgspec
import psutil
import psycopg

from kinmul.analyses.above import AboveReducer
from kinmul.analyses.table import TableReducer
from kinmul.arithmetic.kernel.operand import DOSAGE
from kinmul.config import PolicySettings
from kinmul.ledger import Ledger, connect
from kinmul.ledger.access.users import User
from kinmul.ledger.records.cohorts import PackedLabels
from kinmul.ledger.records.jobs import JobRecord, JobRequest, Work
from kinmul.ledger.records.ownership import Claim, JobProgress
from kinmul.planning.plan import CohortFacts, Plan, Product
from kinmul.protocol.members import Member
from kinmul.protocol.tiles import VerifiedTile
from kinmul.supervision.private_files import save_config
from tests.cluster import KINMUL, Node, local_configuration, wait_until


def verified(tile: int, digest: str | None = None) -> VerifiedTile:
    return VerifiedTile(tile, digest or f"{tile:064x}", 100, f"entries of {tile}", ("maker", "checker"))


TILES = [verified(tile) for tile in range(4)]


class Server:
    def __init__(self, root: Path) -> None:
        self.config = local_configuration({"ledger": 1})
        save_config(self.config, root / "cluster.toml")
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

    @property
    def struck(self) -> bool:
        return self.node.struck

    @struck.setter
    def struck(self, value: bool) -> None:
        self.node.struck = value

    def await_healthy(self) -> None:
        assert not self.node.damage, f"the ledger is {self.node.damage}"
        self.start()

    def revive(self) -> None:
        self.node.thaw()
        self.start()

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
        self._opened.append(
            Ledger(msgspec.structs.replace(self.server.config, policy=PolicySettings(**policy)))
        )
        return self._opened[-1]

    def close(self) -> None:
        for ledger in self._opened:
            ledger.close()

    async def furnish(self) -> None:
        await self.ledger.migrate()
        for name in ("ann", "bob"):
            await self.ledger.users.add(User(name, False), name)

    async def enrol_holders(self) -> None:
        """The maker and the checker are on two machines, and the neighbour is on the maker's."""
        machines = {"maker": "one", "neighbour": "one", "checker": "two"}
        blank = {field.name: field.type() for field in msgspec.structs.fields(Member) if field.required}
        await self.ledger.members.register(
            [Member(**blank | {"name": name, "machine": machine}) for name, machine in machines.items()]
        )

    async def cohort(self, user: str = "ann", name: str | None = None, shared: bool = False) -> CohortFacts:
        upload = await self.ledger.cohorts.begin(user, secrets.token_hex(4), 8, 40, 80)
        facts = CohortFacts(id=upload.id, digest="d" * 64, samples=8, markers=40, max_square_norm=160)
        await self.ledger.cohorts.complete(user, facts, PackedLabels({}, b"", b""), name, shared)
        return facts

    async def job(
        self,
        cohort: CohortFacts | None = None,
        *,
        user: str = "ann",
        key: str | None = None,
        rank: float = 0,
        size_class: int = 0,
        pinned: bool = False,
        minimum: int | None = None,
        size: int = 256,
        lists: bytes | None = None,
        through: Ledger | None = None,
    ) -> JobRecord:
        """Of four chunks, by a code that takes four replies."""
        cohort = cohort or await self.cohort(user)
        plan = Plan(
            a=cohort,
            b=cohort,
            products=(Product(DOSAGE, DOSAGE, 0, 160),),
            reducer=TableReducer() if minimum is None else AboveReducer(minimum),
            scheme="polynomial",
            basis="monomial",
            p=2,
            q=2,
            workers=5,
            primes=(251,),
            block_shape=(2, 2),
            stripe_bands=(1, 1),
            pinned=pinned,
        )
        work = Work(
            plan=plan, effort=2560, table_bytes=size, size_class=size_class, rank=rank, marker_lists=lists
        )
        return await (through or self.ledger).jobs.accept(job_request(cohort, user, key), work)

    async def claim(self, owner: str = "one", through: Ledger | None = None, **limits: Any) -> list[Claim]:
        limits = {"lease_s": 600, "limit": 100, "per_user": 100, "live_workers": 5} | limits
        return await (through or self.ledger).ownership.claim(owner, **limits)

    async def archive(self) -> None:
        """Records that the store has confirmed every tile so far."""
        tables = await self.ledger.archive.backlog({})
        await self.ledger.archive.archived([tile for table in tables for tile in table.tiles])

    async def finished(self, cohort: CohortFacts | None = None, through: Ledger | None = None) -> str:
        job_id = await self.done(cohort, through)
        await self.archive()
        return job_id

    async def done(self, cohort: CohortFacts | None = None, through: Ledger | None = None) -> str:
        """A job whose tiles lie only on workers."""
        await self.job(cohort, through=through)
        [claim] = await self.claim()
        await self.ledger.ownership.commit(claim.job_id, claim.epoch, TILES, JobProgress(), finished=True)
        return claim.job_id

    async def tombstones(self, through: Ledger | None = None) -> set[str]:
        await (through or self.ledger).garbage.collect()
        return set(self.server.sql("SELECT prefix FROM tombstones"))


def job_request(cohort: CohortFacts, user: str = "ann", key: str | None = None) -> JobRequest:
    return JobRequest(
        user=user,
        key=key,
        request_hash="w",
        resolved_hash="m",
        content="c",
        a=cohort.id,
        b=cohort.id,
        version="0",
    )
