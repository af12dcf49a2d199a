# Squads that share their rows

**The problem.** On [96 eight-core workers](where-the-time-goes.md), the related pairs of a million people took as long as their bytes: 2,490 GB at 70 to 100 MB/s a worker.

**The change.** In a sampled job, a coding group forms two squads. Each has half of the longer side of the group's region, and its members help and check each other first.
In a model of that job (`tests/scheduling/fetching.py`), the rows that travel fall from 1,762 GB to 1,361, and the job from 261 s to 209.
