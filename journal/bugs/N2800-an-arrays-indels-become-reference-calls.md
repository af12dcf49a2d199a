# N2800: An array's indels become reference calls

Status: fixed. Found by a testing model.

**How it showed.** An array writes indels as I and D. A genome with `--absent ref` got 0/0 at all of them, also where she was 1/1. With 3% of such markers, her mother was listed as a sibling, and `verify` passed.

**Cause.** A marker counted as unlisted unless a line's alleles fitted it, and symbols never fit. The filled copy then matched its own origin.

**Fix.** Only markers whose alleles are bases are filled. The others are left out for carriers and non-carriers alike. Nor is a site filled where the file has a symbol, or a multi-allelic line that spans it. See [Markers are matched once](../markers-are-matched-once.md).

**Test.** `tests/genotypes/test_variant_sites.py`, the trait "coded indels"; `tests/genotypes/test_matching.py`.
