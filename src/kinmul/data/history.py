"""How a cohort's steps record its batches, and the clients that applied them.

The steps are one flat list. A client ends those that it has applied with the step `client`. A batch adds an
`append` step, and before it its own steps, whose names begin with "batch's ". Batches that were prepared
alike share those, so a register that gets a batch every day keeps a short record. See
journal/a-methods-paragraph-from-the-steps.md.

A merged cohort begins with the step `merge`. The steps of its two parts have the prefixes in `OF_PARTS`.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from kinmul.data.labels import ABSENT, APPEND, MOST_NOTES, Step

CLIENT = "client"  # its value is the client's build
POOLED = "pooled"  # the next filters counted two cohorts together. Its value is their number of samples
NONFOUNDERS = "nonfounders"  # the next Hardy-Weinberg test took every sample for a founder
OF_BATCH = "batch's "
OF_PARTS = ("first part's ", "second part's ")
UNRECORDED = "unrecorded"  # it stands for steps that the record had no room for
MOST_OTHER_STEPS = 300  # beside MOST_NOTES appends. Both leave room for the steps of later filters
MOST_OF_BATCH = 40
MOST_OF_PART = 70  # so that both parts lie in the half of the record that `_with_room` keeps

# The first step of batches that were prepared alike. Its value lists their numbers, as in "2-5,7", and its
# samples are those of the cohort after the last of them. The first upload is batch 1.
_NUMBERS = OF_BATCH + "numbers"
_SETTINGS = ("chr", "not-chr", ABSENT, CLIENT)  # the text in other steps names files and cohorts


@dataclass
class Batches:
    """Batches that were prepared alike. The samples and counts in their `steps` are sums over all of them."""

    numbers: str
    count: int
    added: int  # samples
    steps: list[Step] = field(default_factory=list)
    at: int = 0  # where they begin in the cohort's steps


@dataclass
class Appends:
    """Successive batches whose own steps are not recorded."""

    steps: list[Step]
    is_complete: bool  # or else the record may have dropped some of them, and later filters


Stage = list[Step] | Batches | Appends  # a list has steps that the whole cohort went through


def stages(steps: Sequence[Step]) -> list[Stage]:
    """Divides a cohort's steps into what happened to all its samples and what to some batches."""
    found: list[Stage] = []
    described = 0  # the samples up to the last batch whose steps are recorded
    for at, step in enumerate(steps):
        last = found[-1] if found else None
        if step.step == _NUMBERS:
            count, added = (step.counts.get(what, 0) for what in ("batches", "samples"))
            found.append(Batches(str(step.value), count, added, at=at))
            described = max(described, step.samples)
        elif step.step.startswith(OF_BATCH) and isinstance(last, Batches):
            last.steps.append(step._replace(step=step.step.removeprefix(OF_BATCH)))
        elif step.step == APPEND and step.samples > described:
            if not isinstance(last, Appends):
                found.append(last := Appends([], is_complete=True))
            last.steps.append(step)
            last.is_complete = at < MOST_NOTES  # earlier versions kept so many steps, and the latest append
        elif step.step != APPEND and not step.step.startswith(OF_PARTS):
            if not isinstance(last, list):
                found.append(last := [])
            last.append(step)
            described = 0
    return found


def with_batch(steps: Sequence[Step], of_batch: Sequence[Step], append: Step, added: int) -> list[Step]:
    """A cohort's steps after it has got a batch of `added` samples, which had the steps `of_batch`."""
    own = [_without_names(step) for step in of_batch] if len(of_batch) <= MOST_OF_BATCH else []
    number = 2 + sum(map(_batches_in, stages(steps)))
    grown = _with_room(steps)
    latest = list(_latest_batches(grown))
    alike = next((each for each in latest if _recipe(each.steps) == _recipe(own)), None)
    if alike:
        place = slice(alike.at, alike.at + 1 + len(alike.steps))
        numbers, count, added = _listing(alike.numbers, number), alike.count + 1, alike.added + added
        own = list(map(_sum, alike.steps, own))
    else:
        place, numbers, count = slice(len(grown), None), str(number), 1
    first = Step(_NUMBERS, numbers, append.samples, append.markers, {"batches": count, "samples": added})
    grown[place] = [first, *(step._replace(step=OF_BATCH + step.step) for step in own)]
    appends = [at for at, step in enumerate(grown) if step.step == APPEND]
    if len(appends) >= MOST_NOTES and latest:  # that batch is still counted among those
        del grown[appends[-1]]
    return [*grown, append]


def of_batch(steps: Sequence[Step], number: int) -> list[Step]:
    """Returns the steps of the batch with this number, if they are recorded."""
    for stage in stages(steps):
        spans = [span.split("-") for span in stage.numbers.split(",")] if isinstance(stage, Batches) else []
        if isinstance(stage, Batches) and any(int(span[0]) <= number <= int(span[-1]) for span in spans):
            return stage.steps
    return []


def as_steps(numbers: str, steps: Iterable[Step]) -> list[Step]:
    """Returns a record of the batches with these numbers, which a result's provenance lists apart."""
    return [Step(_NUMBERS, numbers, 0, 0, {}), *(step._replace(step=OF_BATCH + step.step) for step in steps)]


def of_parts(*parts: Sequence[Step]) -> list[Step]:
    """Returns the steps by which a merged cohort records its two parts. A long history is left out."""
    found: list[Step] = []
    for prefix, steps in zip(OF_PARTS, parts, strict=True):
        if len(steps) > MOST_OF_PART:
            steps = [Step(UNRECORDED, None, steps[-1].samples, steps[-1].markers, {})]
        found += [step._replace(step=prefix + step.step) for step in steps]
    return found


def parts(steps: Sequence[Step]) -> list[list[Step]]:
    """Returns the steps of a merged cohort's two parts, and an empty list for any other cohort."""
    found = [
        [step._replace(step=step.step.removeprefix(prefix)) for step in steps if step.step.startswith(prefix)]
        for prefix in OF_PARTS
    ]
    return found if all(found) else []


def may_have_grown(steps: Sequence[Step]) -> bool:
    """Whether a batch was appended to a cohort, or to a part of which it was merged, as far as is known."""
    return any(step.step in (APPEND, UNRECORDED) for step in steps) or any(map(may_have_grown, parts(steps)))


def with_clients(steps: Iterable[Step]) -> list[Step]:
    """Adds a `client` step without a build wherever a command's steps lack one, as earlier versions' do."""
    found: list[Step] = []
    for step in steps:
        if step.step == "stored":
            found += unknown_client(found)
        found.append(step)
    return found + unknown_client(found)


def unknown_client(steps: Sequence[Step]) -> list[Step]:
    """The step that must end these, if no client's step does."""
    if not steps or steps[-1].step in (CLIENT, UNRECORDED):
        return []
    return [Step(CLIENT, None, steps[-1].samples, steps[-1].markers, {})]


def _without_names(step: Step) -> Step:
    """A cohort's readers see only the name of a batch's first file, which its `append` step has."""
    return step._replace(value=None) if isinstance(step.value, str) and step.step not in _SETTINGS else step


def _recipe(steps: Iterable[Step]) -> list[tuple[str, object]]:
    return [(step.step, step.value) for step in steps]


def _sum(earlier: Step, step: Step) -> Step:
    counts = Counter(earlier.counts) + Counter(step.counts)
    return step._replace(samples=earlier.samples + step.samples, counts=dict(counts))


def _listing(numbers: str, number: int) -> str:
    """Adds a number that is greater than all in a list such as "2-5,7"."""
    before, comma, last = numbers.rpartition(",")
    if last.rpartition("-")[2] == str(number - 1):
        return f"{before}{comma}{last.partition('-')[0]}-{number}"
    return f"{numbers},{number}"


def _batches_in(stage: Stage) -> int:
    if isinstance(stage, list):
        return sum(step.counts.get("batches", 0) for step in stage if step.step == UNRECORDED)
    return stage.count if isinstance(stage, Batches) else len(stage.steps)


def _latest_batches(steps: Sequence[Step]) -> Iterable[Batches]:
    """Yields the batches that were appended after the cohort's last other step, the newest first."""
    for stage in reversed(stages(steps)):
        if not isinstance(stage, Batches):
            return
        yield stage


def _with_room(steps: Sequence[Step]) -> list[Step]:
    """Returns the steps, shortened if there are too many.

    If the record is full, one step replaces its second half, and counts the batches that were in it.
    """
    others = [at for at, step in enumerate(steps) if step.step != APPEND]
    if len(others) <= MOST_OTHER_STEPS:
        return list(steps)
    starts = (at for at in others[MOST_OTHER_STEPS // 2 :] if steps[at].step in (_NUMBERS, "stored"))
    kept = steps[: min(next(starts, len(steps)), others[MOST_OTHER_STEPS // 2 + MOST_OF_BATCH])]
    kept = kept[: next((at for at, step in enumerate(kept) if step.step == UNRECORDED), len(kept))]
    lost = sum(map(_batches_in, stages(steps))) - sum(map(_batches_in, stages(kept)))
    return [*kept, Step(UNRECORDED, None, steps[-1].samples, steps[-1].markers, {"batches": lost})]
