"""What lies where in the node's folder, and whether its filesystem keeps what is synced."""

from pathlib import Path

from kinmul import disks


class Layout:
    def __init__(self, directory: Path) -> None:
        self.directory, self.data = directory, directory / "data"
        self.objects, self.drafts = self.data / "objects", self.data / "drafts"
        self.tally = self.data / "bytes-held"  # an estimate, so that a start need not wait for a count

    def clear_drafts(self) -> None:
        """Erases what a crash has left of unfinished writes."""
        self.drafts.mkdir(parents=True, exist_ok=True)
        for draft in self.drafts.glob("[!.]*"):
            draft.unlink()

    def make_objects(self) -> None:
        self.objects.mkdir(exist_ok=True)
        disks.sync(self.objects, self.data, self.directory, self.directory.parent)

    def unsynced(self) -> str | None:
        """Why a power cut could lose confirmed objects, if it could."""
        kind, options = disks.filesystem(self.data)
        if kind in disks.IN_MEMORY:
            return f"{self.data} is in memory ({kind}), so a power cut loses all of it; put it on a disk"
        if unsafe := ", ".join(sorted(options & {"nobarrier", "barrier=0", "volatile", "fsync=volatile"})):
            return f"{self.data} is mounted with {unsafe}, which skips flushes; mount it without"
        return None
