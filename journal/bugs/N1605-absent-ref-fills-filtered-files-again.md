# N1605: `--absent ref` fills the filtered sites of a joint VCF of 8 to 25 people again

Status: its fix was withdrawn, and it is now a part of [N1609](N1609-some-filters-leave-no-trace.md). Found by a testing model.

**How it showed.** With 5% of the sites removed, a grandchild's 0.123 became 0.067. After `plink2 --mac 1` she was unrelated.

**Cause.** The fix of N1313 allowed every cohort three times the 1/1 calls at absent sites, for the sake of inbred lines and other ancestries. That undid most of N1301.

**Fix.** Each allowance now goes only where its reason shows. Inbreeding shows in the 1/1 calls at the file's single copies. Another ancestry shows in its surplus of 0/1 calls at the absent sites, and may have a quarter of that share of its 1/1 calls there.
Simulated Africans and Europeans had up to 0.21. Chance is judged on calls, where it was on sites.

Files of 8, 25 and 60 samples were tried beside 1, 8 and 100, in 17 kinds of population. No unfiltered one was refused. Within one outbred population, every removal of 5% was refused or left unfilled, and most of 2%.

**Cost.** A removal of up to 5% is often not found beside another continent's people, in a file of a few founders, or beside a single inbred line. `--absent ref` then fills those sites, as it was told to.

**Test.** `test_nor_do_those_that_a_light_filter_took_from_a_few_people` in `tests/genotypes/test_hidden_variant_sites.py`.

**Since 0.3.0** [the word `ref` is obeyed](../absent-sites-are-declared.md). The refusal and its test are gone.
