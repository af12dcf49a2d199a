"""A coordinator's view of the ledger. Every call has a deadline, and raises `Unavailable` past it."""

from kinmul.config import Config
from kinmul.ledger import connect, schema
from kinmul.ledger.access.audit import Audit
from kinmul.ledger.access.sharing import Sharing
from kinmul.ledger.access.users import Users
from kinmul.ledger.database import Database
from kinmul.ledger.marks import Marks
from kinmul.ledger.records import room
from kinmul.ledger.records.adoption import Adoption
from kinmul.ledger.records.archive import Archive
from kinmul.ledger.records.cohorts import Cohorts
from kinmul.ledger.records.erasure import Erasure
from kinmul.ledger.records.figures import Figures
from kinmul.ledger.records.garbage import Garbage
from kinmul.ledger.records.id_blocks import IdBlocks
from kinmul.ledger.records.jobs import Jobs
from kinmul.ledger.records.members import Members, known_machines
from kinmul.ledger.records.ownership import Ownership
from kinmul.ledger.records.pulses import Pulses
from kinmul.ledger.records.scrubbing import Scrubbing
from kinmul.ledger.records.segments import Segments
from kinmul.ledger.records.tables import Tables
from kinmul.ledger.records.upload_chunks import UploadChunks
from kinmul.ledger.records.usage import Usage
from kinmul.ledger.records.views import Views


class Ledger:
    def __init__(self, config: Config) -> None:
        # Running jobs have connections of their own, so that a flood of requests cannot cost a lease.
        self._requests, self._running = Database(config, size=8), Database(config, size=6)
        self._unguarded = Database(config, size=4)
        # One of several coordinators may have been paused or cut off while another confirmed a change. So it
        # vouches only for a replicated ledger, whose nodes hold their disks against each other.
        may_vouch = connect.is_replicated(config) or len(config.nodes_of("coordinator")) <= 1
        self.marks = Marks(self._unguarded, may_vouch=may_vouch)
        self.users = Users(self._requests, config.policy)
        self.sharing = Sharing(self._requests)
        self.audit = Audit(self._requests)
        self.erasure = Erasure(self._requests, config.policy)
        self.cohorts = Cohorts(self._requests, config.policy, room.configured_bytes(config))
        self.views = Views(self._requests, config)
        self.upload_chunks = UploadChunks(self._requests, config)
        self.id_blocks = IdBlocks(self._requests, config.policy)
        self.ownership = Ownership(self._running, config)
        self.adoption = Adoption(self._running)
        self.jobs = Jobs(self._requests, config.policy, room.configured_bytes(config))
        self.tables = Tables(self._requests)
        self.segments = Segments(self._requests)
        self.scrubbing = Scrubbing(self._requests)
        self.garbage = Garbage(self._requests, config.policy, room.configured_bytes(config))
        self.archive = Archive(self._requests)
        self.figures = Figures(self._requests, room.configured_bytes(config))
        self.usage = Usage(self._requests)
        self.members = Members(self._running)
        self.pulses = Pulses(self._running)
        self._sequels = {"097_machines.sql": known_machines(config)}

    async def migrate(self) -> None:
        await schema.migrate(self._unguarded, self._sequels)

    def guard(self) -> None:
        """From now on, calls go only to a ledger that was found to agree with the store."""
        self._requests.guard = self._running.guard = self.marks.admit

    async def identity(self) -> schema.Identity:
        return await schema.identity(self._requests)

    def close(self) -> None:
        self._requests.close()
        self._running.close()
        self._unguarded.close()
