# N2960: A long first read holds its user's turn while the witnesses are away

Status: fixed. Found by a testing model.

**How it showed.** With the store and all workers away, a user asked for twelve manifests of 20 kB and for her list of jobs. Nine or ten of the requests were refused after 10 s.

**Cause.** [R2600](R2600-first-reads-hold-their-users-turns-while-witnesses-are-away.md)'s fix gave the turn back only for an answer of known length up to 64 KiB. A manifest of over 8 KiB is streamed without a length.

**Fix.** A long answer keeps its turn for half a second. If the witnesses take longer, the answer is dropped, the request waits without a turn, and the answer is then made again. So no size matters, and no long answer waits in memory without a turn.

**Not chosen.** Witnessing the audit entry before the answer is made would cost every read a further call to the ledger.

**Test.** `test_a_long_answer_whose_witnesses_are_late_is_dropped_with_its_turn_and_is_made_again`.
