# N121: A job with most of its workers cut off takes over an hour

Status: fixed. Found by a testing model.

**How it showed.** In the simulator, a job of the code 1 x 2 of 25 took up to 90 minutes with 23 workers cut off, and over two hours if their links let a trickle through. The generator of lasting faults had been narrowed to three machines in four, which hid this.

**Cause.** A job learned of failed links only from its own fetches, and left out one end of each. Towards the end it tried one pair of workers at a time, at up to 24 s each, and 25 workers make 300 pairs.

**Fix.** A job that has met three failed links, and has verified no tile for 30 s, has every worker fetch a sample from all the others at once (`scheduling/probing.py`). It goes on with a clique of those that reach each other. The rounds are repeated for as long as anybody is left out, at pauses that double up to eight minutes, and a clique that made no tile gives way to another. Who may pass a tile has not changed. The same worlds now take about a minute, and at most 137 s in 12 seeds each. On a real cluster with 10 of 12 workers cut off by a firewall, two jobs ended in 26 s, before any round. With the first pause cut to 4 s, a round found exactly the two sound workers.

The generator again strikes all but two machines. It also has what it never had: codes with up to 24 spares, trickles on many machines, errors on as many workers as the code spares, and the sources of [N123](N123-a-source-that-says-coming-for-ever.md). Outages of the store are as frequent again as without lasting faults.

**Cost.** The protocol has a new task, so workers and coordinators must be upgraded together. In a round each worker fetches up to 16 MiB, and the job enlists all the pool's workers that it has seen. A link that carries a sample of up to 1 MiB in 5 s, but no piece, is still found one by one. A schedule of the simulator takes about two and a half times the CPU.

**Test.** `test_the_only_two_workers_that_reach_each_other_are_soon_found` and the test after it in `tests/scheduling/test_half_alive.py`, both of which fail without their part of the fix in `tests/test_safeguards.py`, and the last test in `tests/worker/test_trickle.py`.
