# N1607: Part of a joint file still passes `--align` beside a single inbred line, so NSNP is too low and kinship is off

Status: fixed. Found by simulation.

**How it showed.** One of five lines is cut out of their joint VCF and compared with one other line. The sites at which only that other has a variant are dropped, also with `--absent ref` if the other's file needs that too.
In some draws the same happened to outbred people beside one foreigner, or beside a panel that had no rare markers, where less is lost.

**Cause.** The fix of N1311 sees that a file lacks the other cohort's rarer variants from that cohort's 0/1 and 1/1 calls. One line has only the latter.

**What was tried.** [The design](../absent-sites.md#parts-of-joint-files) has the options. With one line on each side, the same two files arise from typed lines of two breeds on different chips, so their calls cannot decide it.

**What was considered.** Refuse every small VCF that lacks markers of a single line, or that has a caller's fields such as AD and PL. Until then, drop the file's 0/0 lines with `bcftools view -c1`, and pass `--absent ref`.

**Fix.** [Absent sites are declared now](../absent-sites-are-declared.md). The file lacks markers of the other, so it is asked for its word, and `ref` is obeyed.

**Test.** `test_two_kinds_are_asked_unless_their_markers_are_the_same_and_are_right_with_their_words` in `tests/genotypes/test_paired_kinds.py`.
