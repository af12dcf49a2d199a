# R21: A blank block of the ledger can still go unseen for a time

Status: shown, and divided in two. Found by a testing model.

It was read from the code after N940. [N1080](N1080-blank-blocks-that-were-not-searched.md) is what the search missed, which is fixed. [N1081](N1081-a-block-goes-blank-under-the-running-ledger.md) is the time between two searches.
