"""A Ceph node's folder is copied, the node confirms objects and is killed within a second, and the copy is put back.

Expected (P7): it waits for the node that has those objects too.
What happens: it joins at once. A try shows nothing if the node has counted meanwhile, so that one is made again.
"""

import asyncio
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2]))
from kinmul.store.client import Store
from tests.store.rig import Stores, fill, unreadable
from tests.store.test_catching_up import copy_disk, put_old_disk_back


async def shows(root):
    with Stores.of(root, 3) as stores:
        old, current, away = stores.names
        count, store = root / old / "data/count", Store(stores.config)
        stores.kill(away)
        await fill(store, "before", 20)
        seen = count.read_text()
        while count.read_text() == seen:
            time.sleep(0.01)
        time.sleep(0.05)
        copy_disk(stores, old)
        objects = await fill(store, "meanwhile", 3)
        stores.kill(old, current)
        if count.read_text() != (root / "old/count").read_text():
            return None
        put_old_disk_back(stores, old)
        stores.spawn(old), stores.spawn(away)
        await asyncio.sleep(15)
        if not stores.part(old, "ceph-osd"):
            return False
        try:
            missing = await asyncio.wait_for(unreadable(Store(stores.config), objects), 20)
        except Exception as error:
            missing = repr(error)
        print(f"BUG: the old disk has joined; of 3 confirmed objects, these cannot be read: {missing}")
        return True


status = 2
try:
    for _ in range(3):
        with tempfile.TemporaryDirectory() as folder:
            if (shown := asyncio.run(shows(Path(folder)))) is not None:
                status = int(shown)
                break
except Exception:
    traceback.print_exc()
sys.exit(status)
