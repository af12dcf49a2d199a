# N2813: A lone `--absent missing` overrides a stored word in `project`

Status: fixed. Found by a testing model.

**How it showed.** A genome that was stored with `ref` was placed by her variants alone, at 0.117 for 0.081.

**Cause.** One word for one cohort was taken as that cohort's word.

**Fix.** A lone `missing` is never for a stored cohort that has a word. `missing,missing` overrides it.

**Test.** `tests/genotypes/test_variant_sites.py`, the road `projected_when_stored`.
