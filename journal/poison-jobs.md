# Telling a poison job from a killed owner

A job whose owner raised was let go and claimed again for ever, and twelve such jobs blocked their user. Reading showed worse.
An exception while writing a worker's orders ended the whole coordinator, and one while reading a report was swallowed, along
with the other jobs' outcomes in that report.

| option | why not |
| --- | --- |
| Fail after so many claims, as most task queues do | Killing or pausing coordinators often enough would fail a sound job. |
| Count the owners that died while they owned the job | The same, and it blames every job that shared the process. |
| A process for each job | It would contain everything, but all jobs share each worker's connection. |
| A deadline on the wall clock for a step | A paused coordinator would miss it. |

**Chosen: count only evidence against the job.** Every call into a job is a step, and three things count:

- The step raises.
- The step takes 10 s of CPU time or 2 GiB. A CPU timer interrupts it with an exception.
- The process dies within the step by a fault signal, by exiting, or by SIGKILL after the kernel has counted an out-of-memory
  kill. The running step is kept in a mapped file, where the supervisor finds it. It starts the API again, which reports the crash.

Three of these with no tile committed in between fail the job, with the last cause. Any other SIGKILL counts for nothing.

The timer was at first `ITIMER_VIRTUAL`, and a test's step allocated 3 GB unnoticed: page faults are system time, which that
timer leaves out. It is now `ITIMER_PROF`.

Not covered: a step that blocks without using CPU, or loops inside one C call. Steps do no I/O and are Python. A job is also
not blamed if the whole node is killed for want of memory, supervisor included.
