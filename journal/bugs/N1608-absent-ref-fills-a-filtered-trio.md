# N1608: `--absent ref` fills the filtered sites of a joint VCF of two to four people

Status: its fix was withdrawn, and it is now a part of [N1609](N1609-some-filters-leave-no-trace.md). Found by a testing model.

**How it showed.** Beside 300 genomes, a grandchild's 0.125 was 0.035 with a tenth of a trio's sites removed, and -0.11 after `plink2 --mac 1`. A family of five was filled with a twentieth removed.

**Cause.** The test of N1301 begins at five samples, since fewer lack many common variants anyway.

**Fix.** Beside 20 samples or more, a file of 2 to 20 is also judged at the variants that are nearly fixed there. It is refused if it lacks over 2% more of those than twice the number that it has in one haplotype.

**Cost.** An unfiltered family beside a very distant breed needs `--allow-marker-loss`. In simulation that began between an Fst of 0.2 and 0.4 for each. N1609 has what is not found.

**Test.** `test_nor_do_those_of_a_couple_or_a_small_family` in `tests/genotypes/test_hidden_variant_sites.py`.

**Since 0.3.0** [the word `ref` is obeyed](../absent-sites-are-declared.md). The refusal and its test are gone.
