# N1121: A bug in a reducer is the same on both machines, so its wrong tile passes

Status: fixed. Found by a reviewing model.

**How it showed.** With a reducer that was made to lose a pair, or to change a count or an entry, every tile passed its check (P2). No such bug is known in a released reducer.

**Cause.** Freivalds' test ends at the products. The checker then ran the maker's own reducer, and compared the bits.

**Fix.** `check/reductions.py` states a second time what each kind of tile must hold, by other formulas and with its own reading of the stored form. A checker holds every entry against that before it passes a tile.
A difference fails the job as a bug, and blames nobody. Testing only some rows was rejected, since a bug at a tile's edge or at the minimum strikes few entries.
The algebra of PCA, and the lists of calls and scores that follow a tile's pairs, are still stated once. `kinmul verify` checks those results.

**A pool of one machine has no possible fix,** also after `workers forget`. Suppose that the machine misreads a genotype alike in every process, after the hash. All that it then says is what a sound machine would say of the other genotype,
so no rule about its own messages can tell the two apart. Only a second machine can, and the pool has none. Refusing would end `kinmul up`. Its processes do check each other, with separate code, and `kinmul verify` can run elsewhere.

**Test.** `tests/reducers/test_restating.py`.

**Cost.** A checker goes through a tile's entries once more, or only through those that are kept if the tile was screened. A plain table has no reducer, and costs nothing more.
