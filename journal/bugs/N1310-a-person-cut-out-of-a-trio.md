# N1310: A person who was cut out of her trio's VCF passes `--align`, and loses a third-degree relative

Status: fixed. Found by a testing model.

**How it showed.** After `bcftools view -s father trio.vcf`, his kinship of 0.061 came out as 0.016.

**Cause.** He is 0/0 at the mother's variants, as if he had been typed. N1007 knew of lost samples only if kinmul had dropped them.

**Fix.** A few people's VCF also counts as cut out if they have over 35% of the shared variants that are rare in the other cohort. It must still lack that cohort's rare sites above all. N1311 has what is left.

**Test.** `test_a_person_who_was_cut_out_of_a_trios_file_is_refused_or_filled` in `tests/genotypes/test_hidden_variant_sites.py`. It fails on the source before the fix.

**Since 0.3.0** [absent sites are declared](../absent-sites-are-declared.md), and that test is gone. `tests/genotypes/test_paired_kinds.py` pairs every kind of file with every other.
