# `verify` repeats the recorded steps

A reviewer had to type every option of the original commands again. That could not always work: `verify` took one set of options, and a cohort may have gone through several commands.
The manual's own example filters by `--geno` and then by `--mind`. As one set, `--mind` comes first and drops a whole batch, so that result could not be verified at all.

Five functions had grown to guess from the steps which of the user's options belonged to the first upload, to a batch, to the whole cohort or to one of two cohorts. One of them read the files twice, to try both.
They are gone. `verify/preparing.py` divides the steps into commands, and repeats each with `read_inputs`, `grown` or `merged`.

## Why the record may be believed

The record comes from the service, which `verify` does not trust. But a false record cannot make a wrong table pass. It can only make `verify` check the table against other filters, and those are printed.
A user who gives an option overrides the record, so the former commands test what they did.

## What the record lacks

| | what `verify` does |
| --- | --- |
| The contents of a list | Looks for a file of the recorded name, and else asks. A batch's steps have no file names, since a cohort's readers see them. We rejected taking `--keep` from the result's own IDs, which would check nothing |
| `--missing` and the `--allow-` options | Sets them. They only lift refusals, and the hash still has to match |
| `--all-chromosomes` | Reads the files without X first, and again if the result has more markers |
| Whether 5be2bace's filters counted two cohorts together | Takes them as together if both cohorts' last commands have the same filters |
| The thresholds of a batch of 5be2bace | Asks for each option whose count of dropped samples or markers is recorded |

Every road of `tests/roads` now verifies its result twice, with the options and without.
