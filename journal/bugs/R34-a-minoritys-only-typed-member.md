# R34: PC-Relate overrates a parent and child if the parent is their ancestry's only fully typed sample

Status: open. Found by a testing model.

**How it showed.** Their kinship was 0.367, where it is 0.25. Before N761's fix it was 0.440.

**Cause.** Not established.

**Test.** None yet.
