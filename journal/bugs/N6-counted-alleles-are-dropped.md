# N6: Counted alleles without the other alleles are thrown away

Status: fixed. Found by a testing model.

**How it showed.** Two cohorts were uploaded over HTTP with `counted` but no `other`, and a tenth of their markers counted different alleles. With `--align` or
`--maf`, kinship swapped nothing and exited 0, and people had a kinship of under 0.4 with themselves.

**Cause.** The client blanked both lists unless it had both, and the derived cohorts were stored without alleles.

**Fix.** An absent allele is an unknown one, as in a `.bim`. The coordinator too now compares a cohort that has only `counted` with one that has only `other`.

**Cost.** `--align` refuses two cohorts of which neither names both alleles. Cohorts that were derived earlier have lost their alleles, and must be derived again.

**Test.** `test_one_list_of_alleles_is_used_without_the_other` and the next test in `tests/genotypes/test_doubtful_inputs.py`.
