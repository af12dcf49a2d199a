# N1005: `exclude` and `--align` miss the markers of a DataFrame whose columns have several levels

Status: fixed. Found by the test of random roads.

**How it showed.** With the levels SNP, CHR, COUNTED and ALT, which the refusal of N709 advises, `exclude` left nothing out, `extract` left nothing in, and no marker matched a file's.

**Cause.** A marker's name was all its levels, joined with colons.

**Fix.** The level of names is the name, and that of positions the position, if the others only give places and alleles.

**Cost.** A cohort that was stored from such a frame keeps its joined names. Upload it again to compare it with a new frame.

**Test.** `test_a_frames_level_of_names_serves_lists_and_alignment` in `tests/genotypes/test_roads.py`.
