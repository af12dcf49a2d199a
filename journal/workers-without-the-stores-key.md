# Workers without the store's key

**The problem.** Each of 600 shared workers held the bucket's one key, and could delete every cohort ([N1202](bugs/N1202-a-worker-holds-the-stores-key.md)).
A worker only reads chunks and tiles, and creates them.
