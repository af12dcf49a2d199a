# N1602: `--keep` hides that a `.bed` or `.pgen` holds only variant sites, unless its samples are a multiple of four

Status: fixed. Found by a testing model.

**How it showed.** One person was kept of a family's 25, and passed `--align` without the sites at which all 25 are 0/0. Of 28 she was refused.

**Cause.** A file's kind is noted as it is read, before any filter. That count took the bits that fill a marker's last byte for calls, which in a `.bed` are 1/1.

**Fix.** They are masked there, as in the other count of such rows (`file_counts.py`). No genotype was affected.

**Test.** `test_keep_hides_no_files_kind_whatever_fills_its_last_byte` in `tests/genotypes/test_hidden_variant_sites.py`.

**Since 0.3.0** [absent sites are declared](../absent-sites-are-declared.md), and that test is gone. `tests/genotypes/test_paired_kinds.py` pairs every kind of file with every other.
