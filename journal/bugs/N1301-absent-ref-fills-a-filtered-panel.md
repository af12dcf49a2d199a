# N1301: `--absent ref` invents 0/0 calls at the sites that a panel's quality control removed

Status: its fix was withdrawn, and it is now a part of [N1609](N1609-some-filters-leave-no-trace.md). Found by a testing model.

**How it showed.** One genome needed the option. The joint panel of 80 beside it had lost 8% of its sites to filters, and was filled too. Her mother got 0.188, and her great-grandmother 0.002.

**Cause.** The fix of N1000 recognised the panel as a file of variant sites, and nothing asked why a site was absent.

**Fix.** From five samples up, the other cohort's 1/1 calls at absent sites give the share that was removed. Over 0.5% is refused. A filtered panel whose founders have 99% of the other's variants is left as it is.

**Cost.** Such a panel may need `--extract` with its own sites. An unfiltered panel beside a very distant ancestry may need `--allow-marker-loss`.

**Test.** `test_sites_that_a_panels_quality_control_removed_do_not_become_reference` and the next in `tests/genotypes/test_hidden_variant_sites.py`.

**Since 0.3.0** [the word `ref` is obeyed](../absent-sites-are-declared.md). The refusal and its test are gone.
