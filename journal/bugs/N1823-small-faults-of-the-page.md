# N1823: The web page hides some pairs, offers other files than `fetch`, and drops the focus

Status: fixed. Found by a testing model.

| how it showed | now |
| --- | --- |
| PC-Relate's kinship of an inbred duplicate, 0.99, lay outside the plot. | The axis reaches the closest pair. |
| With the IDs `Ab`, `AB` and `ab`, 53 of the 129 pairs of `AB` were beyond the 300 that a search lists. | The very ID comes first, then those that differ in case. |
| The loadings of a PCA that was shared without its cohort were refused. | They come without marker labels and with a warning, as from `fetch`. |
| PC-Relate's ancestry and regression jobs had no files. | They have those of `fetch`. |
| With a space in an ID, three of a matrix's four files were given. | All are refused. |
| The ancestry job counted a sample without calls as projected. | Its answer does not mark such samples, so the legend says only that the others did not train. |
| The focus was dropped after choosing a job, a download, or Take back. | A refresh changes attributes in place, a busy button stays focusable, and Take back moves the focus to the field. |
| After a lost answer, Submit said "Failed to fetch". | It says that the job may have been accepted, and that pressing again cannot start it twice. |

**Test.** `tests/api/test_page.py` and `tests/api/test_page_buttons.py`.
