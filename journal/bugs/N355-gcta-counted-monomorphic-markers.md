# N355: `--method gcta` counts markers with one allele, which GCTA leaves out

Status: fixed. Found by a reviewing model.

**How it showed.** With 100 monomorphic markers among 300, every entry was two thirds of GCTA's, and the command said that it was GCTA's matrix.

**Cause.** The tests compared with plink2 alone, which adds such a marker to N. GCTA drops a marker whose variance is zero (`Geno.cpp`; read, not run).

**Fix.** `gcta` leaves them out, and the former numbers are `plink2`. `Rounding.markers` says how many count, and every worker tests it against the counts.
With missing calls, a pair's N is then a sum of terms that are 1 or 0, coded and checked as the limbs are. VanRaden's matrix keeps its numbers, and no longer claims to be GCTA's where markers are monomorphic.

**What was stored.** A plan or a `.grm.json` that says `gcta` and has no `rounding.markers` is read as `plink2`. So stored results, running jobs, repairs and `verify` keep their numbers,
and a new `gcta` job never reuses them. A migration was rejected: backups, saved files and old coordinators would each have needed the rule again.

**A slip.** The first landing lost the rule on reuse, in resolving a conflict, and its test was not run again. That test found it on main.

**Still unlike GCTA.** A pair that shares no marker is NaN, where GCTA writes 0.

**Tests.** `test_the_default_leaves_out_monomorphic_markers_as_gcta_does` and `test_what_earlier_versions_stored_as_gcta_is_plink2s_matrix_and_is_not_reused` in `tests/cli/test_grm.py`.
