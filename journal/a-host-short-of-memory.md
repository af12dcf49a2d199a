# A host with less memory than it declared

**The problem.** Six one-core workers declared 2 GiB each and were killed at 400 MB. Kinship of 20,000 x 60,000, which takes 5 s, got them killed 69 times in 45 s and finished no stripe.
Small jobs beside it took 1.3 s in the median, and not 0.13. Most of that memory is caches, which the job can do without.

**Options.**

- *Read the cgroup's limit, or the kernel's count of kills.* Neither shows a neighbour that takes the memory, or a killer outside the kernel, such as earlyoom, Ray's monitor or Slurm's poller. Not built.
- *Fail a job whose workers keep dying.* The job is sound. Not built.
- **Learn from the deaths.** Chosen. A process notes its peak on disk whenever that grows. If two in a row end at about the same size, within a minute of growing, the next shares out 60% of that. A failed allocation counts at once,
  and ends the process, since every cache is sized at the start. A wrong guess costs smaller caches until the worker next restarts. If a task alone still overruns, such tasks are declined for 30 s, then 60, up to 600, and the job says why it waits.
- *Also tell the planner.* Built, and taken out. Plans suit the smallest worker, so two short hosts of six turned 210 tiles into 49,141, and the job was a quarter done after 45 s.

The job now ends in 17 s, after 8 kills. Small jobs take 0.25 s in the median, and up to 3.5 s while all six workers restart at once (one run).
In a second run the workers had already shrunk: 27 s, no kill, and small jobs within 0.3 s. Where allocations fail on all six, the job takes 17 s and not 28, but a small one still waited 5.5 s, as it had 4.9.

## A worker that stayed away

After 13 kills in 48 s a worker stayed away for 64 s. Ray passes over a port on which a dead process's connections linger, which they do for a minute. With the node's ports used up, the next process died before it
had registered, and Ray waits 60 s for that. More ports would move the limit and every firewall's rules. A shorter wait would kill slow starts on a crowded machine. So Ray's sockets in a worker now reset when it dies, and nothing lingers.
It then came back from each of 30 kills in 117 s, the last time after 4 s.

A killed worker is live again after 2.2 to 4.1 s. Its process takes 2 s to start, and the driver hears from Ray every 2 s. One that is killed in its first second, before it has registered, should still cost Ray's minute.
