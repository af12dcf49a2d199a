"""The judge and the bookkeeping of the benchmark of the main job."""

import json

import numpy as np
import pytest
from bed_reader import open_bed

from benchmarks.main_job import is_product, new_beds
from benchmarks.time_table import Machine


def test_one_wrong_entry_is_noticed_also_in_beds_that_were_turned(tmp_path):
    first = new_beds(tmp_path, 101, 300)[0].read_bytes()
    beds, path = new_beds(tmp_path, 101, 300), tmp_path / "table.npy"
    a, b = (open_bed(bed).read(dtype="int8").astype(np.int32) for bed in beds)
    np.save(path, table := a @ b.T)
    assert beds[0].read_bytes() != first and is_product(beds, path)
    table[57, 100] += 1
    np.save(path, table)
    assert not all(is_product(beds, path) for _ in range(8))  # a weight is zero once in 256 times


def test_idle_cores_are_put_down_to_what_the_tasks_wait_for(tmp_path):
    def write(name, lines):
        (tmp_path / f"{name}.jsonl").write_text("".join(json.dumps(line) + "\n" for line in lines))

    write("machine", [{"cores": 8}, *({"time": at, "busy": 3 * at, "worker": 2 * at} for at in range(11))])
    write("stages", [{"time": at + 0.5, "task": 9, "fetch": 3, "piece": 1} for at in range(4)])
    idle = {"idle: inputs": 15, "idle: a peer's tile": 5, "idle: no task": 30}
    assert +Machine(tmp_path).core_seconds(0, 10) == pytest.approx(
        {"worker": 20, "system and tunnel": 10} | idle
    )
