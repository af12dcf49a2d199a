"""Sends and fetches the blocks in which a large cohort has its sample IDs."""

import base64
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from itertools import chain

from kinmul.client.transport.service import FAULTY_COORDINATOR, ServiceConnection
from kinmul.data import id_blocks
from kinmul.data.id_blocks import BlockedIds
from kinmul.data.threads import in_order
from kinmul.errors import Corrupt
from kinmul.protocol import label_digests, models
from kinmul.protocol.ids import MOST_BLOCKS, MOST_SENT_BYTES, Blocks, SentBlocks, Side, WantedBlocks

STREAMS = 3
READS = 3  # tries at what arrives damaged


def set_apart(completion: models.Completion) -> tuple[models.Completion, list[bytes]]:
    """The completion without its sample IDs if they are many, and the blocks to send before it."""
    samples, families = completion.labels.samples, completion.labels.families
    if not samples or len(samples) <= id_blocks.MOST_IN_ONE_PIECE:
        return completion, []
    if len(samples) > id_blocks.MOST_SAMPLES:
        raise id_blocks.too_many(len(samples))
    digest = label_digests.of_ids(samples, families)
    labels = completion.labels.model_copy(update={"samples": None, "families": None})
    return completion.model_copy(update={"labels": labels, "ids": digest}), id_blocks.pack(
        samples, families, digest
    )


@contextmanager
def sending(
    service: ServiceConnection, upload_id: str, digest: str | None, blocks: Sequence[bytes]
) -> Iterator[Callable[[], None]]:
    """Sends the blocks while the caller makes the chunks. Yields a function that raises if one has failed."""
    step, is_wanted = min(MOST_BLOCKS, MOST_SENT_BYTES // max(map(len, blocks), default=1)), True

    def look() -> None:
        if not is_wanted:
            raise InterruptedError

    def send_some(first: int) -> None:
        assert digest
        texts = [base64.b64encode(block).decode() for block in blocks[first : first + step]]
        sent = SentBlocks(digest=digest, first=first, blocks=texts)
        service.call(type(None), "POST", f"/uploads/{upload_id}/ids", sent, work_s=2, look=look)

    def raise_failure() -> None:
        while calls and calls[0].done():
            calls.popleft().result()

    threads = ThreadPoolExecutor(STREAMS, "kinmul-ids")
    try:
        calls = deque(threads.submit(send_some, first) for first in range(0, len(blocks), step))
        yield raise_failure
        for call in calls:
            call.result()
    finally:
        is_wanted = False
        threads.shutdown(wait=False, cancel_futures=True)


def open_blocks(
    service: ServiceConnection, owner: str, samples: int, digest: str, side: Side | None = None
) -> BlockedIds:
    """`owner` is the path of a cohort, or of a job whose `side` is meant. Nothing is fetched yet."""
    return BlockedIds(samples, digest, partial(_fetch, service, owner, digest, side))


def _fetch(
    service: ServiceConnection, owner: str, digest: str, side: Side | None, numbers: list[int]
) -> Iterator[bytes]:
    def fetch_some(at: int) -> list[bytes]:
        asked = WantedBlocks(blocks=numbers[at : at + MOST_BLOCKS])
        for _ in range(READS):
            answer = service.call(Blocks, "POST", f"{owner}/ids", asked, query={"side": side}, work_s=1)
            with suppress(ValueError):
                found = list(zip(asked.blocks, map(base64.b64decode, answer.blocks), strict=True))
                if all(id_blocks.is_sealed(digest, *each) for each in found):
                    return [block for _, block in found]
        name = owner.rpartition("/")[2]
        raise Corrupt(f"{name} has other sample IDs than were uploaded; {FAULTY_COORDINATOR}")

    return chain.from_iterable(in_order(fetch_some, range(0, len(numbers), MOST_BLOCKS), STREAMS))
