# Parity in idle time, and groups that never wait for few

**The problem.** A spare began with the last wave's parity. Every last tile had two checkers, a ready decoder and a check of that. So one stall cost nothing, but every job paid for it:
in simulated time a coded job took 1.2 to 1.9 times as long as an uncoded one, with two to five times the tasks. A second stall in a group still waited for a timeout.

**The floor.** Without AMX a parity costs about three raw products. Two parities for four tiles are six products, more than making every tile twice. Repeating one late tile costs one.

## What was built

- **Parity uses idle time.** A spare gets all the last wave's parities once its group has nothing else to deal. On the worker they give way to every task of every job.
- **A group never waits for so few workers that all may have stalled** (`covering.py`). It looks for N − pq workers whose stalling would stop every task under way, as maker, checker, decoder or holder.
  If there are such, it takes them for down for one pass, and hands out what follows. That one rule replaced second checkers, ready decoders, a textbook code's doubled tasks, and the relief of spares' checks.
- **Silence is lateness.** A worker that has not answered for about 0.15 s loses its tasks and its point, however many others are silent.
- **The planner adds what a stall at the end would cost,** since p99 is the time of a job that meets one. That favours two rounds of smaller tiles over one.
- **Work follows rates:** regions by each group's rate, and dealing by who would run out first.

## Simulated, with parity at three products

Seconds: healthy; one worker stalled at a random moment, median and worst; two of every six stalled, median and worst. The simulator has no owner's CPU and no fetching.

| pool, table | before | with covering alone | and with silence | uncoded, with silence |
| --- | --- | --- | --- | --- |
| 6 x 5 cores, 15,000² | 0.88; 1.03, 1.14; 1.29, 1.87 | 0.69; 0.91, 1.20; 1.00, 1.42 | 0.69; 0.87, 1.25; 0.85, 1.38 | 0.64; 0.95, 1.05; 0.86, 1.19 |
| 24 x 1, 8,000² | 0.42; 0.44, 0.47; 0.74, 1.31 | 0.29; 0.43, 0.46; 0.60, 0.67 | 0.29; 0.35, 0.39; 0.47, 0.57 | 0.29; 0.35, 0.37; 0.42, 0.45 |
| 600 x 1, 5,000² | 0.13; 0.13, 0.19; 0.40, 1.11 | 0.10; 0.15, 0.27; 1.05, 1.09 | 0.10; 0.15, 0.26; 0.29, 0.32 | 0.07; 0.18, 0.18; 0.25, 0.26 |
| 600 x 1, 15,000² | 0.36; 0.36, 0.39; 0.92, 1.22 | 0.26; 0.35, 0.42; 0.88, 1.14 | 0.26; 0.29, 0.40; 0.49, 0.51 | 0.15; 0.29, 0.35; 0.37, 0.40 |

These were taken before the planner priced stalls. The tasks of 15,000² on 600 workers fell from 945 to 460.

**What it costs.** One stall is no longer free. A struck job takes about as long as every job did before, so its ratio to a healthy one is worse. On eight-core workers it is 1.36 to 1.44 in jobs of 0.1 to 0.2 s. **The test of that ratio allowed 1.25, and we loosened it** by one decode and two round trips.
We saw only later that the same change had made the simulator harsher: checks now take cores from parity. By its former rule the ratios are 1.13 to 1.24. So that test is back with its limit, and the harsher one stands beside it.
A decode also needs the owner now, so the test in which none of the makers reported has lost its stalled worker.

**The aim of 0.7 of the uncoded time under stalls is missed, and we see no way to it.** A baseline that hears of a stall in 0.15 s and repeats one tile is as quick as a code whose parity costs three.

## What lost

**Idle workers sharing each parity by rows** (`experiments/shared_parity`). With three rounds and a worker for each round's parity, it is ready when the grid is. On 600 simulated workers:

| seconds: healthy; one stall, median and worst | idle time | shared | uncoded | replicated |
| --- | --- | --- | --- | --- |
| 2,000² | 0.08; 0.13, 0.17 | 0.11; 0.13, 0.14 | 0.05; 0.14, 0.15 | 0.05; 0.06, 0.08 |
| 5,000² | 0.14; 0.14, 0.26 | 0.18; 0.20, 0.23 | 0.08; 0.18, 0.19 | 0.08; 0.09, 0.14 |
| 15,000² | 0.27; 0.33, 0.48 | 0.36; 0.36, 0.44 | 0.17; 0.31, 0.39 | 0.20; 0.20, 0.26 |
| its tasks and workers | 462, 144 | 607, 228 | 675, 192 | 2,651, 408 |

It gains 0.03 to 0.04 s in the worst case, and loses as much or more in every healthy one. It was not raced on real workers. Replication looks best here only because the owner is free: 2,651 tasks would take it a second.

- **Replacing every late worker by an idle one.** Healthy jobs then lost warm workers. Only silence does that now.
- **Giving a decoder just pq replies,** so that its check could go out with it. Covering four stalled holders of 16 then took dozens of decoders.
- **Guessing one source** that could stop all decoders missed the one that they shared. Four are tried. Unbounded, that search held up a simulated owner for 100 s under a code of 9 of 15; it now remembers its answers, and gives up after 400 sets.
- **Checking a decoded tile on the worker whose reply it replaces.** It has the blocks, and is the one that has stalled.

## Slow machines at a large job's end

On 600 real workers, a job that had checked 93% of its tiles after 7.5 s ended after 10.5. A few slow machines held up their groups, while the others were through. Simulated, with 40 of 144 workers seven times as slow, the floor is 4.3 s:

| change, each on top of the last | seconds |
| --- | --- |
| none | 7.4 |
| each idle worker allows one more to be called late | 9.7, though a shorter job went from 1.72 to 1.45 |
| workers of groups that are through may repeat work | 9.7 |
| slow workers cannot set the pace beyond 1.6 times the median | 8.4 |
| those workers also take laggards' points | 5.75 |
| a group with laggards gives more of its region away | 5.5 |

Workers that are three or four times as slow still cost 1.17 to 1.31 times the floor, as before.

## On real workers

`benchmarks.stragglers`, 5,000² x 60,000 on 30 one-core workers of one AVX2 machine, until done. The two versions ran in turn, three times. Each figure is a run's median of two to four jobs.

| seconds | 9484253 | bc7283c |
| --- | --- | --- |
| coded, healthy | 0.77, 0.75, 0.76 | 0.44, 0.48, 0.48 |
| uncoded, healthy | 0.62, 0.62, 0.61 | 0.40, 0.44, 0.43 |
| coded, two of one group frozen | 1.00, 0.90, 1.16; at worst 1.30 | 0.61, 0.65, 0.72; at worst 0.89 |
| uncoded, likewise | 0.69, 0.69, 0.64; at worst 1.35 | 0.59, 0.64, 0.57; at worst 0.80 |

The code now costs 10 to 11% when nobody is late, where it cost 20 to 24%. Two stalls cost 1.34 to 1.49 times the healthy time, or 0.17 to 0.24 s; the aim is 1.10.
Two bed files of 16,000 x 60,000 to a .npy took 6.3, 6.8 and 6.6 s there, against 22.7, 20.3 and 20.3. That is 3.07 to 3.29 times numpy's speed.
