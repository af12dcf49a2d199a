# N3059: A worker without CA certificates could not read an http store

Status: fixed. Found by a testing model.

**How it showed.** In a slim image, a job on an uncached cohort failed with a bare RuntimeError.

**Cause.** The worker asked for the system's certificates for every external store, whatever its scheme, and outside the handler of its errors.

**Fix.** It asks for them only for https. If they are lacking then, the store counts as unreachable, and the message says what to install.

**Test.** `tests/store/test_without_certificates.py`.
