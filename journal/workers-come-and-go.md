# Workers come and go

A worker that stops cleanly leaves the list. One that Slurm kills does not, and never returns under its name. A testing model left 36 such names beside 12 live workers: `doctor` said BAD until each was forgotten by hand,
and uploads took 1.0 s instead of 0.3, because gateways offered chunks to the dead.

## One column

Coordinators already know who answers, but gateways are other processes, and read the list from the ledger. So each coordinator now notes there, once a second, since when a worker has been silent. Any coordinator that hears the worker clears the note.

- A gateway offers no chunk to a silent worker.
- After two minutes of silence, a worker that no Ray driver lists is taken off the list.

This replaces a timer in each coordinator's memory, which served only an operator's own Ray and began again at each restart.

We considered probing from the gateways. Each gateway process would have had to find each dead worker for itself, so the first upload would still have paid.

## When forgetting is safe

| kept | why |
| --- | --- |
| everybody, while the coordinator has too few live workers for a job | It may be the one that is cut off. And the list is what lets jobs queue while the pool is down |
| a quarantined or drained worker | It would return without that order |
| a worker that the configuration names | It is meant to return, and `doctor` should go on missing it |
| the machine | Or the last machine would take itself for the whole pool, and check its own work |

A forgotten worker's unarchived tiles are computed again, as they already are after a few seconds of silence.

## Draining a machine

`workers drain` and `release` take a machine's name, as `forget` did. Releasing a machine ends its draining but no quarantine, since the operator who drained it for an upgrade has not tested that worker.
