# The last twentieth of the store

**The problem.** Without a quota, one researcher's cohorts and small tables could take the whole store ([N1135](bugs/N1135-one-user-can-fill-the-store.md)). A rule against that must not refuse what a lone researcher does today.

| option | verdict |
| --- | --- |
| a default quota of nine tenths | A quota counts queued jobs, so a batch that waits for expiring tables would be refused. And if the others hold a tenth, the store is full all the same. |
| each user leaves free a fixed part of what she holds | It binds all 40 users of a store that expiring tables keep nearly full, and a medium job could then wait without end. |
| more spare room in the allocator, for that user's jobs | Her waiting job could get the turn, and so hold back the very users whom the rule protects, as in [N76](bugs/N76-one-queued-job-stops-all-others.md). |
| only uploads | Tables are what fills a store. |
| **whoever holds over half leaves the last twentieth** | Chosen. It binds at most one user, and only at the end. A job that it keeps back is hidden from the allocator. |

The first four were rejected on paper. A job that needs a tenth of the store free is never kept back by this rule, so a large job still gets its turn.

The first version had no floor. It refused the uploads with which three tests crowd stores of a few kilobytes. Holdings under 64 MiB now count for nothing, as they do in the rule for open uploads.
