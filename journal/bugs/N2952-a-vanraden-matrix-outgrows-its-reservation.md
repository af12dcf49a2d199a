# N2952: A VanRaden matrix outgrows its reservation, and stops everybody's jobs

Status: fixed. Found by a testing model.

**How it showed.** In a store of 150 MB, a matrix between two cohorts of 5,000 reserved 100 MB and took 185. It could not be archived, and no other user's job or upload got room. Under a quota of 40 MB, its user held 68.

**Cause.** The reservation took 4 bytes for each entry, and an exact matrix has float64 entries that hardly compress. Only jobs with a minimum were held to their reservations.

**Fix.** Every running job is held to its budget, and must ask for more before it commits a tile beyond it. That alone keeps the quota and the store, whatever a later reducer stores.
`planning/reservations.py` also counts the bits that vary in each kind of tile, so that such a job is refused at once, and not after most of its work.

**The same mistake elsewhere.** The new test held twelve kinds of job against their real bytes, in four shapes. Beside the matrices, it found lists of all pairs with missing calls at 1.26 to 1.95 times their reservations,
a list against one sample at 1.64, and the smallest lists at 2.5. Those now reserve more. The others took 0.25 to 0.95 of theirs.

**Cost.** GCTA's matrix of two cohorts reserves 4.5 bytes for each entry, where it was 4, and takes 3.8.

**Tests.** `tests/api/test_reservations.py`, and `test_a_job_without_a_minimum_is_held_to_the_quota_and_the_store_too`.
