# N2660: A refusal of `--screen sampled` for lack of memory does not name the screen

Status: fixed. Found by a testing model.

**How it showed.** On workers of 256 MiB, `kinship --min 0.0442 --screen sampled` on 507 samples by 100,000 markers was refused twelve times, and accepted at the thirteenth.
The refusal said "no task with 100,000 markers fits the 268,435,456 bytes that the smallest worker has; use fewer markers or blocks, or raise worker.memory_bytes".
The same job ran with `--screen full`, which the refusal did not say. The accepted job was exact.

**Cause.** A sampled tile's check holds 240 bytes for each drawn marker (`planning/memory.py`). The pilot estimates the drawn share afresh for each request, so a request near the limit falls on either side.
The planner alone shows it: 100,000 markers fit such a worker at a share of 0.7, and not at 0.8. At a share of 1, the limit is 82,000 markers for 256 MiB, and a million for a worker of one core and 2 GiB.
A worker of eight cores and 16 GiB has no such limit. The default `--screen auto` is not affected, since it falls back to the full screen.

**Fix.** The refusal ends with "or leave out --screen sampled". The limit itself stays, and still varies with the pilot.

**Test.** `test_the_refusal_of_a_sampled_plan_says_that_the_job_can_run_without_it` in `tests/coordinator/test_sampling.py`.
