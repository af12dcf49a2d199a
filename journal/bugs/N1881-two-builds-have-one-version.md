# N1881: Two builds with different answers have one version

Status: fixed. Found by a testing model.

**How it showed.** Results of 45c0c932 and of 5be2bace both cite kinmul 0.2.0, and the changelog calls some of the first wrong.

**Cause.** The version was raised by hand, and nothing else named the source.

**Fix.** [A build has a hash of its source](../naming-the-build.md). Results of earlier versions say that their build was not recorded.

**Test.** `tests/cli/test_builds.py` and `tests/deploy/test_installing.py`.
