# A second reading of the main job

A testing model that wrote none of them read four changes as of 151b6b8a: the workers' signed URLs, the link's queue, repeats in place of parity, and the
sampled screen's recount from single rows. The machine was busy with the suite, so **nothing here ran on a real cluster**, and the history checker was not run.

| tried, in one process | outcome |
| --- | --- |
| A worker's first gateway is frozen, on an S3 whose writes pass through the gateways | Each write began there, and would be raced only after 10 to 20 s. Fixed in 151b6b8a. |
| Four kinds of sampled job, whose cached chunks are flipped, cut short, swapped, removed, or cannot be written | All 20 gave the right tiles, and the checker passed them. |
| The checker's test of single rows always says yes | The replaced test in `tests/check/test_sampled_tiles.py` fails, as it should. |
| The timed scheduler, with each two of six workers stalled at four pairs of moments, in four jobs without parity | All 480 runs ended, half of them without any timeout. With timeouts the worst took 3.0 times the healthy 0.32 s. |
| The same, with one machine of eight stalled 1.5 or 2 s before the end of a job of 2.4 s, or at its start | It cost 0.42 to 0.52 s. When silence counted in the last ten seconds, it cost 0.45 to 0.49 s. |

The first fix for the frozen gateway sorted the gateways by their last failure. But a gateway counts as failed only if the one that overtakes it answers promptly,
so a write now goes to the one that gave the last permit.

## Left as it is

- A gateway's process takes eight writes at once, and a sender that falls silent keeps its place for 30 s. So on such an S3, a lost machine may delay other
  workers' writes until they are raced. This is from reading the code.
- A tile whose permit is not yet saved cannot be archived while no gateway runs. It stays on its disk, or is computed again.

## Still to try

`tests/blackbox/run.py --replicated --tls`, a frozen machine with more than 2.4 s of its job to go, and `init --machines` with the workers under a second account.
