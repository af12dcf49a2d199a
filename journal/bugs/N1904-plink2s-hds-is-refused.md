# N1904: plink2's `vcf-dosage=HDS-force` is refused as fractional

Status: fixed. Found by a testing model.

**How it showed.** plink2 exported hard calls as VCF or BCF, and kinmul asked for `--hard-calls`.

**Cause.** plink2 writes the HDS 0.5,0.5 for a heterozygous call whose phase is unknown, and any fraction in HDS was taken for doubt about the call.

**Fix.** Exactly that pair is accepted where GT is heterozygous. In a text VCF such lines take the slower reader, which `--hard-calls` avoids.

**Test.** `test_a_heterozygous_call_of_unknown_phase_is_no_fraction` in `tests/genotypes/test_doubtful_inputs.py`.
