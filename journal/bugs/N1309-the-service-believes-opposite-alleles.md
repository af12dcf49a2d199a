# N1309: `Client.kinship` and the web page lose every relative if a stored frame counts the other allele

Status: fixed. Found by a testing model.

**How it showed.** A stored VCF against a stored frame with bare marker names gave neither their duplicate nor their parent and child. `kinmul.kinship` refused the same cohorts.

**Cause.** Only the client's reading of inputs compared allele frequencies. The service compared labels.

**Fix.** The service makes the same test before it accepts or reuses a job, if both cohorts have marker labels and one came from no file and names no counted allele.

**Cost.** Such a submission counts up to 2,048 samples of each cohort, so it is refused with that reason, and not queued, while no workers are live. The fifth promise allows that, as for a relationship matrix. Jobs on files are as before.

**Test.** `tests/api/test_counted_alleles.py`. It fails with the fix taken out.
