# N2866: Examples and a limit of the manual are wrong

Status: fixed. Found by a testing model.

**How it showed.** Both commands between two cohorts in grm.md lacked `--absent`. Its R lines cut IDs at a space or a `#`. One command needed five workers, where `up` starts four. A sample within the stated limit of a sixteenth of a worker's memory was stored, and no job could use it.

**Cause.** Nothing ran the manual's commands. The sixteenth is the limit of uploads, and a job's is that over the cores plus one.

**Fix.** The pages are corrected. A test runs every `kinmul` command of the researchers' pages in its order, and looks up the commands and options of all other pages.

**Test.** `tests/docs/test_commands.py`. No test runs the R lines.
