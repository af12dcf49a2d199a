import asyncio

from kinmul.coordinator.api import tables
from kinmul.coordinator.offload import INLINE_BYTES, Offload


async def test_a_process_that_was_prepared_has_imported_the_module_of_its_work():
    offload, before = Offload(), asyncio.all_tasks()
    offload.prepare(INLINE_BYTES, tables.gzip_response)
    assert asyncio.all_tasks() == before
    offload.prepare(INLINE_BYTES + 1, tables.gzip_response)
    await asyncio.gather(*asyncio.all_tasks() - before)
    question = f"{tables.__name__!r} in __import__('sys').modules"
    assert await offload.run("ann", INLINE_BYTES + 1, eval, question)
