# N3170: the API reference lacks the options that functions share

Status: fixed. Found by a testing model.

**How it showed.** The pages of `make docs` gave `multiply`, `kinship`, `upload` and others a bare `**options`, and described none of the filters. `help()` had them all.
Once the keywords of the code and of reuse were declared in the same way, those vanished from the pages too.

**The cause.** `with_options` put the full signature and docstring on its wrapper, and pdoc documents the function behind a wrapper.

**The fix.** It puts both on the function itself, and the wrapper copies them.

**The test.** `test_the_reference_shows_the_options_that_are_declared_elsewhere` in `tests/client/test_interface.py`.
