# N1311: Without `--absent ref`, a person who was cut out of a small joint VCF can get too low kinships under `--align`

Status: open. Found by a testing model.

**How it showed.** One of five people's joint file passed beside a panel, without the sites at which all five are 0/0. So does one of a trio beside ten people or fewer. N1000 has the size of the error.

**Cause.** She has a fifth of the file's rare variants. A person of another ancestry may have as many on an array, which also lacks rare sites. So the test of N1310 cannot be made stricter.

**What is left to try.** Read the header's `##bcftools_viewCommand`, or INFO's AN where it was not updated. Until then, pass `--absent ref`, or give the joint file with `--keep`.

**Test.** `test_so_is_one_who_was_cut_out_of_a_file_of_five_founders` in `tests/genotypes/test_hidden_variant_sites.py`.
