# N1601: A large joint file is neither filled nor refused beside another ancestry

Status: fixed. Found by a testing model.

**How it showed.** Beside 1,000 simulated Europeans, Africans lost a fifth of their 0/1 calls, with or without `--absent ref`. A parent and child of mixed ancestry got 0.167 for 0.127. A smaller panel was refused as filtered.

**Cause.** Whether the absent sites matter was judged by the panel's own variants in a single copy, which predict only the loss of its own ancestry.

**Fix.** A file of any size is judged by the other cohort's calls too. It lacks sites if it has variants in a single copy, next to no site without a carrier, and the other would lose over 1% more of its 0/1 calls than of its 1/1 calls. N1605 tells that from a filter's traces.

**Cost.** `--align` counts up to 2,048 samples of each cohort if their markers differ, and all of one if those suggest a loss. It also lists the absent markers, so aligning 600 samples with 600 at 300,000 markers, of which each lacks a tenth, took 4.7 s of processor time for 1.0.

**Test.** `test_a_large_joint_file_is_refused_or_filled_beside_another_ancestry` in `tests/genotypes/test_hidden_variant_sites.py`.

**Since 0.3.0** [absent sites are declared](../absent-sites-are-declared.md), and that test is gone. `tests/genotypes/test_paired_kinds.py` pairs every kind of file with every other.
