"""What the record must show of cohorts that have grown (docs/stored-cohorts.md)."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from tests.blackbox.truth import product
from tests.history.record import Call, History
from tests.history.truth import Recipe, fingerprint, genotypes


def batches_are_added_once(history: History) -> Iterator[str]:
    """A name means every batch that was confirmed, once and in order. No batch is sent before the last is."""
    sent: dict[str, list[Call]] = defaultdict(list)
    for call in sorted(history.of("first batch", "append"), key=lambda call: call.start):
        sent[call.sent["name"]].append(call)
    for call in history.of("append", "grown table"):
        tries = sent[call.sent["name"]]
        batches = _batches(tries)
        if call.outcome in ("not-found", "failed", "corrupt"):
            yield f"a cohort that has grown was lost: {call}"
        elif call.ok and call.op == "append":
            count = batches.index(Recipe(*call.sent["batch"])) + 1
            if call.got != sum(batch.samples for batch in batches[:count]):
                yield f"a batch was lost, or added twice: {call}"
        elif call.ok:
            least = len(_batches([one for one in tries if one.ok and one.end < call.start]))
            most = len(_batches([one for one in tries if one.start < call.end]))
            if call.got not in (table_of(batches[:count]) for count in range(least, most + 1)):
                yield f"WRONG for {least} to {most} batches: {call}"
    tables = (call for call in history.of("grown table") if call.ok and call.start >= history.audited)
    read_back = {call.sent["name"] for call in tables}
    for call in history.of("first batch"):
        if call.ok and call.sent["name"] not in read_back:
            yield f"the cohort {call.sent['name']} did not read back"


def table_of(batches: list[Recipe]) -> str:
    calls = np.concatenate([genotypes(batch) for batch in batches])
    return fingerprint(product(calls, calls))


def _batches(calls: list[Call]) -> list[Recipe]:
    return list(dict.fromkeys(Recipe(*call.sent["batch"]) for call in calls))
