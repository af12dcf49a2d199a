# Where the main job's time goes on the target's pool

## The questions, written before the machines were borrowed

The target's pool is eight machines of 96 cores that also hold the store, the ledger and the coordinators. Its clock runs from a command's first byte until the whole answer is on the user's disk.
Nobody has run that clock across machines, or put all roles on the workers' machines. One machine cannot tell us, since it has no link between client and pool, and no rack to lose.

1. How far is a dense table of 60,000 x 60,000, from two beds to a file, from what the client's link and disk need for its bytes? The aim is 1.3 times.
2. In each phase, are the machines busy, waiting, or held up by a few of them? Which ones are last, and why?
3. The same for related pairs at 175,000 markers. Does the client's link, the store or the workers' CPU bound them?
4. Do the store and the coordinators get the CPU that they need beside the workers?
5. What does the loss of a whole rack cost in mid-upload, in mid-job and in mid-read? The aim is 1.3 times the healthy wait.
6. What do small stored jobs take meanwhile? The aim is a p99 of 0.6 s.
7. Is today's version faster than 5be2bace on the same machines?

Eight racks of three eight-core nodes answer all of these for a quarter of the price. One run on eight racks of twelve then shows what changes with the size.
