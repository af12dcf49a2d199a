# N3053: The page dropped the keyboard's focus, and left some things unsaid

Status: fixed. Found by a testing model.

| how it showed | cause and fix |
| --- | --- |
| An arrow key on the list of a job's matrices lost the focus. | The list was drawn again with the picture. It now stays. |
| So did a link or a Share button when its job ended. | It moved, and so was replaced. The element with the same purpose now gets the focus. |
| The token's field had no focus on arrival. | It was hidden when `autofocus` applied. |
| A result of several matrices had no download, and no reason. | The page and the manual now say that only the command writes those files. |
| Cancelling a job that had just ended closed without a word. | The answer's state is now read. |
| A refusal on Submit named the cohort by its ID. | It now gets the titles, as the forecast did. |
| A search without a match showed bare headings, and a long ID hid the kinships. | There is a sentence, and IDs wrap. |
| Pairs without a kinship were counted among those that reach the cutoff. | They are counted apart. |

**Tests.** In `tests/api/test_page.py`, `test_each_of_a_jobs_matrices_can_be_shown` and `test_all_pairs_are_searched_and_counted_and_poor_samples_are_named`.
In `tests/api/test_page_buttons.py`, the two tests of a job's buttons and `test_cancelling_a_job_that_has_ended_meanwhile_says_so`.
