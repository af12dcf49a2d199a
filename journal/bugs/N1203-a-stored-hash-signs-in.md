# N1203: A token's hash, as a backup has it, was enough to sign in

Status: fixed. Found by a testing model, in the first fix of N161, which was never released.

**How it showed.** A pass that was made from a backup's rows was taken as that user's, also with TLS.

**Cause.** The page's pass was a hash of the token's hash and the coordinator's run, so it proved only the stored value.

**Fix.** The pass is the token itself, encrypted under those two. The coordinator opens it, and checks the token as any other.

**Test.** `test_a_tokens_stored_hash_makes_no_pass`.
