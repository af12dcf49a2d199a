# N1604: An array cannot be read while another thread imports xarray

Status: fixed. Found by a testing model.

**How it showed.** `upload` and `kinship(pcs=...)` raised an `AttributeError` while another thread was in its first `to_xarray()`.

**Cause.** To see whether an input is a frame, the class was taken from a module that was only half imported.

**Fix.** A class that is not there yet has no objects. No other code looks into `sys.modules`.

**Test.** `test_an_array_is_read_while_another_thread_is_importing_a_library_of_frames` in `tests/genotypes/test_frames.py`.
