# N1311: Without `--absent ref`, a person who was cut out of a small joint VCF can get too low kinships under `--align`

Status: fixed. Found by a testing model.

**How it showed.** One of five people's joint file passed beside a panel, without the sites at which all five are 0/0. So did one of a trio beside ten people or fewer, and her `.bed`. N1000 has the size of the error.

**Cause.** The test of N1310 asked for a fixed share of the rare variants, and a typed person of another ancestry may have as many.

**Fix.** A small file is in doubt if it lacks the other cohort's rarer variants above all, and carries too many of the rest. That is refused without `--absent`. `--absent ref` fills it if no other file could be meant,
and otherwise names a remedy for each meaning. [The design](../absent-sites.md#parts-of-joint-files) has the options and what is still not found.

**Cost.** A few typed people whose markers were filtered by frequency may need `--absent missing`, above all beside another ancestry or another such file.

**Test.** `test_so_is_one_of_more_founders_or_beside_fewer_people` and the next in `tests/genotypes/test_hidden_variant_sites.py`.

**Since 0.3.0** [absent sites are declared](../absent-sites-are-declared.md), and that test is gone. `tests/genotypes/test_paired_kinds.py` pairs every kind of file with every other.
