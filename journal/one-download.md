# One download, and counting reads at the gateway

## The problem

A design review found seven faults on a download's path, and most came from two things.

- **"Seen in the last few seconds" stood for "still running".** A coordinator gave each download [a share of the store's streams](many-readers.md), which the client renewed every 2 s. Downloads that had ended kept theirs,
  so a large one read with 2 requests ([R2620](bugs/R2620-small-downloads-throttle-a-large-one.md)). A renewal was refused while the job ran, so a slow link carried the table twice.
- **The early download was a second path,** with two subclasses, no deadline, and a `suppress` around everything. `complete` repaired whatever it left, so its faults did not show.

## The design

- **A gateway counts what is under way.** Each read from the store holds a place in a `FairSlots`, and gives it back in a `finally`. A free place goes to the user who holds the fewest, and two are kept for other users.
  Reads from holders take no place, since they load no store. The client always keeps 16 bundles under way.
- **There is one `Download`,** for one read. It closes when its generator ends. Every blocking request wakes four times a second and calls `look`, which raises if the read is closed or past its deadline.
  The same looks show how long the process was suspended, and time an upload's failures.
- **The tiles that wait for their band are a cache,** and a miss is a fetch. `complete` goes over the draft a second time if there were misses.

| choice | the other options | why |
| --- | --- | --- |
| count at the gateway | a download gives its share back, or counts only once it has asked twice | a killed client gives nothing back, and both keep the renewals |
| each of a gateway's processes has an equal part of `policy.read_streams`, and at least 4 | one count for all processes | that would need a call for each read. The floor is for connections that fall unevenly, and lets many processes exceed a small setting |
| poll for the end | daemon threads; waking each request | daemons end the command but go on in a notebook. Waking needs a list of requests, and a quarter of a second is soon enough |
| fetch a mirrored tile again if it had no room | read it back from the draft | its band may still be in a buffer or on its way to the disk, and reading one block of a band takes a read for each row. Only a nearly full disk pays |
| a refusal of early tiles is a warning | fail, unless the job's next report explains it | a job may lose and remake a tile between two reports, and that false alarm would delete the draft |
| the archive rests for 4 s after a request for 16 tiles or more | keep the renewals for this alone | a download of 64 MB/s or more asks that often. A slower one is held back by its own link, and not by the archive |

**What was dropped.** Downloads no longer shrink to a quarter while somebody uploads. The store's queue stays bounded by the same setting. We have not measured an upload beside many readers, nor more than one machine.

## What it cost

One machine of 32 cores with a load of 42 to 75 from other work, six workers, two coordinators, and a table of 20,000² (1.6 GB) to a .npy on the disk. Three clusters of each version were started in turn, and every large table of an archived job passed Freivalds' test.

| seconds: median, and range | 359f8457 | now |
| --- | --- | --- |
| submit, and save while the job runs (6 runs) | 4.5; 2.9 to 6.6 | 4.3; 3.6 to 5.7 |
| save the archived table (6 runs) | 1.9; 1.6 to 3.2 | 2.1; 1.4 to 2.7 |
| submit and save 2,000² (3 medians of 9) | 0.35; 0.29 to 0.38 | 0.36; 0.32 to 0.53 |

The differences are smaller than the noise of that machine, so this shows only that nothing became much slower.

## A wrong guess

The first version of the allowance for Ctrl-Z compared the clock with the time at which the request had meant to wake. A stop between two waits, as while a thread starts, would have gone unseen. It now compares each look with the last.
