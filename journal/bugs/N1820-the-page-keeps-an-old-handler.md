# N1820: The web page's Delete removes every version of a cohort, and its Share offers to cancel the job

Status: fixed. Found by a testing model.

**How it showed.** With the list of cohorts open, a batch was appended to `panel` and another cohort was deleted. Delete on "panel (version 1)" then removed both versions. Share asked to cancel a job that had been watched to its end.

**Cause.** The page refreshes in place, and kept a button whose attributes were equal, with its old handler. An earlier guard put the ID of the job or cohort into the markup. But a handler depends on more than the ID, and the button's text was not compared.

**Fix.** In `web/dom.js`, an element that is kept always takes over the fresh element's handlers, so no caller has to say what a handler depends on. A button whose text or subject differs is replaced, so that a press aimed at the old one does nothing. Drawing everything anew would also have ended the bug, but loses the focus and selected text every second.

**Cost.** A refresh walks all elements, and no longer skips equal parts.

**Test.** `tests/api/test_page_buttons.py`.
