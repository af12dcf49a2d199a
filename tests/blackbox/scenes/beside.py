"""Running a scene's users beside its faults."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager


@contextmanager
def repeating(*steps):
    """Each step is taken again and again on a thread of its own, until the block ends."""
    over = threading.Event()

    def repeat(step):
        while not over.is_set():
            step()

    with ThreadPoolExecutor(len(steps)) as threads:
        running = [threads.submit(repeat, step) for step in steps]
        try:
            yield
        finally:
            over.set()
        for each in running:
            each.result()
