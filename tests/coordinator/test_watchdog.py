"""Which deaths of a coordinator's process are blamed on the job that it was running."""

import mmap
import resource
import signal
from pathlib import Path

import pytest

from kinmul.coordinator.jobs import watchdog


@pytest.mark.parametrize(
    ("returncode", "out_of_memory", "cause"),
    [
        (1, False, "exited with status 1"),
        (-signal.SIGABRT, False, "crashed with SIGABRT"),
        (-signal.SIGKILL, True, "ran out of memory"),
        (-signal.SIGKILL, False, None),
        (-signal.SIGTERM, True, None),
    ],
)
def test_only_a_process_that_dies_by_itself_within_a_step_blames_the_job(
    tmp_path: Path, returncode: int, out_of_memory: bool, cause: str | None
) -> None:
    steps = watchdog.Watchdog()
    with steps.watching(tmp_path), steps.step("outer", 7):
        with steps.step("inner", 1):
            pass
        watchdog.note_crash(tmp_path, returncode, out_of_memory=out_of_memory)
    expected = cause and watchdog.Crash("outer", 7, f"the coordinator's process {cause}")
    assert watchdog.noted_crash(tmp_path) == expected

    with steps.watching(tmp_path), steps.step("over", 1):
        pass
    assert watchdog.note_crash(tmp_path, returncode, out_of_memory=out_of_memory) is None


def test_a_step_is_not_blamed_when_the_process_has_no_descriptor_left(tmp_path: Path) -> None:
    steps, limits = watchdog.Watchdog(), resource.getrlimit(resource.RLIMIT_NOFILE)
    with steps.watching(tmp_path), steps.step("sound", 1):
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
        try:
            signal.raise_signal(signal.SIGPROF)
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_a_note_that_was_cut_short_does_not_keep_a_coordinator_from_starting(tmp_path):
    (tmp_path / "running-step").write_text("job 1")
    (tmp_path / "crash.json").symlink_to("/dev/full")
    assert watchdog.note_crash(tmp_path, 1, out_of_memory=False)
    (tmp_path / "crash.json").unlink()
    for left in (b"", b'{"job_id":', bytes(80)):
        (tmp_path / "crash.json").write_bytes(left)
        assert watchdog.noted_crash(tmp_path) is None


@pytest.mark.parametrize("beside", ["its time runs out", "a file's pages are taken back"])
def test_a_step_that_takes_too_much_memory_is_told_so(tmp_path, monkeypatch, beside):
    monkeypatch.setattr(watchdog, "STEP_BYTES", 20 << 20)
    monkeypatch.setattr(watchdog, "SAMPLE_CPU_S", 1000)
    (tmp_path / "library").write_bytes(bytes(64 << 20))
    steps = watchdog.Watchdog()
    with (
        (tmp_path / "library").open("rb") as file,
        mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ) as library,
        steps.watching(tmp_path),
        steps.step("job", 1),
    ):
        signal.raise_signal(signal.SIGPROF)
        if beside == "its time runs out":
            monkeypatch.setattr(watchdog, "STEP_CPU_S", 0)
        else:
            library.madvise(mmap.MADV_DONTNEED)
        with (
            mmap.mmap(-1, 64 << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE),
            pytest.raises(watchdog.Runaway, match="bytes of memory"),
        ):
            signal.raise_signal(signal.SIGPROF)
