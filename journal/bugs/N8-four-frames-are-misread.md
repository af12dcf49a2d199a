# N8: Four more labelled inputs are misread

Status: fixed. Found by a testing model.

**How it showed.** A DataFrame whose default column numbers had been shuffled was paired by position with the original. People by rs numbers with an index called
`SID` gave a table of markers. So did a DataArray with `variant_id` along `dim_0`, and a DataFrame of markers by (IID, FID).

**Cause.** Column numbers in order count as no labels. An axis's name outranked its labels. Only a dimension's own name and an index's last level were looked at.

**Fix.** Shuffled numbers are refused beside an input without labels. Rows are not taken for markers by their axis's name alone if only the columns are named like
markers, or if that name is `sid` and nothing bears it out. Coordinates with IDs and any level of samples now say which axis is which.

**Cost.** Those inputs are refused until their axes or markers are named. Two stored cohorts that are multiplied without a filter are still paired by position, with a note, if one has no labels.

**Test.** `test_columns_that_show_a_reordering_are_not_paired_by_position` and the two tests after it, in `tests/genotypes/test_doubtful_inputs.py`.
