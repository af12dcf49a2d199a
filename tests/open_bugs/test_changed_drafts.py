"""A draft is not read again before it gets its name."""

import numpy as np

from kinmul.client.export.draft import drafting
from kinmul.client.transport import transfer
from tests.client.test_drafts import Service
from tests.open_bugs.marker import BugShows, open_bug


@open_bug("N3291")
def test_what_another_program_changes_in_a_live_draft_does_not_get_the_final_name(tmp_path, monkeypatch):
    monkeypatch.setattr(transfer, "_exchange", Service.exchange)
    service, path = Service(), tmp_path / "table.npy"
    with drafting(service, path) as draft:
        service.complete(draft)
        [left] = tmp_path.glob("*partial*/draft.npy")
        with left.open("r+b") as file:
            file.seek(left.stat().st_size // 8 * 4)
            file.write(bytes(4))
    if wrong := np.count_nonzero(np.load(path) != service.entries):
        raise BugShows(f"{wrong} of the saved entries are wrong")
