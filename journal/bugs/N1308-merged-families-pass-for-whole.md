# N1308: A merge of families' joint VCFs passes for a whole file, and `--absent ref` is ignored for a trio in a panel

Status: fixed. Found by a testing model.

**How it showed.** Three merged trios with `--missing pairwise` gave a grandson 0.218, and a stranger 0.083. A trio that was merged into a panel lost a third degree, also with `--absent ref`.

**Cause.** Each sample has 0/0 calls at its own family's sites, and samples were judged one by one.

**Fix.** Up to 100 neighbours that share their gaps are judged together, as their own file would be.

**Cost.** A VCF, or another file of up to 500 samples, is passed over once more if it has missing calls.

**Test.** `test_families_whose_joint_files_were_merged_are_refused_or_filled` in `tests/genotypes/test_hidden_variant_sites.py`.

**Since 0.3.0** [absent sites are declared](../absent-sites-are-declared.md), and that test is gone. `tests/genotypes/test_paired_kinds.py` pairs every kind of file with every other.
