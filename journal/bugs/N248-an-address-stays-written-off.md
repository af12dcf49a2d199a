# N248: An address that once answered 404 stays written off

Status: fixed. Found by a testing model.

**How it showed.** Two proxies answered 404 in turn while their backends were restarted. A client got past the first, and was refused at the second as if its URL were wrong, although the first was sound again.

**Cause.** N221 remembered such addresses for the client's life, and the client returns to none while another works.

**Fix.** A call is refused only if every address has answered so during that call.

**Cost.** None.

**Test.** `test_an_address_that_once_answered_404_is_tried_again` in `tests/ops/test_impostors.py`.
