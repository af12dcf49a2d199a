# N214: Sample IDs and the page's pairs rest on one coordinator's word

Status: fixed. Found by a testing model.

**How it showed.** A proxy in place of a coordinator's memory changed one bit of a manifest. The client then gave the pairs of `york2` to `york3`, with no error. It also accepted a manifest with another tile number or shape, changed labels of a stored cohort, and a cohort whose IDs had changed on their way in. The web page showed whatever `/pairs` answered.

**Cause.** Tiles were held against hashes, but the labels beside them were not, nor was the list of tiles. The ledger has always kept digests of a cohort's labels, and used them only to compare cohorts.

**Fix.** Cohorts and manifests now carry those digests. The client holds them against what it has uploaded, and deletes a new cohort that differs. It also holds them against the labels and manifests that it fetches, and tests that a manifest has its cohorts' shape and lists exactly that shape's tiles. After three faulty answers it raises `Corrupt`. The page makes the same tests of a manifest, and computes its list of pairs from checked tiles, as it does its downloads.

**Cost.** Three more fields in the API, which earlier clients ignore, and one more hash of the labels. The page fetches a kinship job's tiles from the store, so while a full store keeps them unarchived it shows that refusal in place of the list. No hash covers `GET /v1/jobs/{id}/pairs`, which kinmul itself no longer uses, nor the descriptive parts of the provenance.

**Test.** `test_a_manifest_that_a_coordinator_changed_is_fetched_again_or_refused` and the next two tests in `tests/client/test_changed_answers.py`, and `test_neither_pairs_nor_sample_ids_are_shown_on_a_coordinators_word` in `tests/api/test_page.py`. The stand-in for the service in `tests/coordinator/test_receipts.py` now answers a completion with the digests; its assertions are the same. Repeated later, these cases, all but the stand-in's, passed 7 runs of 7. They have not been repeated on two busy cores.
