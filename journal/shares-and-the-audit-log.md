# Shares, groups and the audit log

A cohort was private or open to every user, a result could not be shared at all, and nobody could say who had read what.
[docs/sharing.md](../docs/sharing.md) describes what there is now. Only the chosen options below were built.

**Users own groups, and a group's name includes its owner's.** If administrators kept the groups, they could join one and read
what it was given. If names were free for the taking, anybody could make a `smith-lab` and wait to be sent its data.

**A result is shared only with those who have its inputs.** The product of a colleague's cohort with an identity matrix is that
cohort, as a test shows. The rule is checked when the share is made. Checking at every read would make a published result vanish when an input is deleted.

**A name that reached you by a share is remembered for you.** The [rule for names](cohort-names.md) knew only sharing with everyone. Putting
private shares into its table would tell strangers that the name exists, and let one private share spoil a name for all.

**Renewing a token does not end the old one; using the new one does.** The client sends a slow request to a second coordinator, and answers
get lost. With a plain replacement either would lock the user out. Merely extending the old token would let a thief keep it unnoticed.

## The log is written by the query that reads

A second call from each route could be forgotten by the next route, and would cost a round trip. Triggers see no reads, and would fire
again during a restore. So the entry is a `WITH` clause of the ledger's query. The routes for pairs and for sparse tiles were written
at the same time as the log, and were logged without a line of their own. One reader's requests within a minute share an entry, so a download
waits for one sync of the ledger and not for hundreds.

On a ledger of a million jobs, 107,000 shares and 2.1 million entries (868 MB with their indexes), 300 calls each way in turn, on a busy machine:

| median, ms | without the entry | with it |
| --- | --- | --- |
| accepting a job | 4.6 | 5.5 |
| a reader's first manifest | 1.9 | 3.4 |
| the next within a minute | 1.5 | 2.1 |

Through the API (all routes (`benchmarks/results/long-history/with-audit-log.txt` at 9484253), by `benchmarks.long_history`) a page of the log took
4 to 7 ms with any filter, and a search that finds nothing 124 ms. Erasing the user with 29% of the history held the request for 1.1 s.
That call removes all of the user's shares, about 30,000 here, so by proportion five times as many would pass the ledger's deadline.

## What failed

`tests/ledger/test_long_history.py` counts the rows that each call reads among 50,000 jobs, and allows 800.

| first try | rows | what stayed |
| --- | --- | --- |
| The log's filters as `owner = …`, ordered by ID. One combination read the whole log. | 105,028 | Each set of filters has an index, and is asked as a range of it. |
| Those ranges. PostgreSQL expected two rows, and fetched them all to sort them. | 30,486 | Sorting is switched off for that query. |
| Searching jobs by the beginnings of words, with a full-text index. | 45,821 | No index. A search looks at the newest 50,000 jobs, and the documents say so. |
| Leaving your own jobs out of the list of those shared with your groups. | 1,476 | They are listed too. |
