# N365: The service calls a sheep's autosomes X, Y and MT

Status: fixed. Found by a testing model (lead 4 of [R10](R10-leads-that-nobody-has-followed.md)).

**How it showed.** `client.kinship` refused a stored flock with the chromosomes 1 to 26 for its "markers on X, Y or MT", and the filter that it advised was refused too. If the flock came from a `.bed`, the filter and `kinmul kinship` left out three autosomes.

**Cause.** A declared species was only a reason to refuse. Everything that named a chromosome still used PLINK's numbers for people. And a `.bed`, which declares nothing, was judged by the names of its chromosomes alone.

**Fix.** The declared number of autosomes now decides what a number means: in filters, at the service, among duplicates and between two cohorts. Stored cohorts have recorded it since [N212](N212-a-stored-cohort-forgets-its-species.md), so they need no migration. Without a declaration, `species.Census` also tests whether 23, 24 and 26 look like X, Y and MT: 26 must end by base 17,000, 24 must have under half as many markers as 22 or 23, and 23 must not end between 10 and 100 million. If not, autosomes are not chosen, and the refusal names the sign. The client and the service share that code.

**Not chosen.** Refusing every undeclared 23 would be certain, but PLINK 1.9 writes all human filesets so. Guessing that the highest number is the last autosome would count a sheep's X, which PLINK 1.9 writes as 27.

**Cost.** The limits come from the sizes of the human chromosomes and from what we know of common arrays. They were tried only on made-up files. Made-up people with as many markers on 24 as on 23 are refused, and need `plink2 --human`. An undeclared cohort with under 20 markers a chromosome and none far along 26 is still taken for human, as plink2 takes it.

**Test.** `tests/genotypes/test_species.py`. Three tests in `test_unread_labels.py` expected a declared species to be refused, and now expect its autosomes.
