# N1045: `verify` can miss an omitted principal component

Status: fixed. Found by a reviewing model.

**How it showed.** It passed components that lacked one whose eigenvalue was 0.1% above the last.

**Cause.** Its search ended after eight passes, whatever it had found.

**Fix.** It goes on until such a component would have shown. See [What `verify` takes on trust](../what-verify-takes-on-trust.md).

**Cost.** If the last component is noise, it takes tens to hundreds of passes.

**Test.** `test_verify_finds_an_omitted_component_that_is_barely_above_the_last` in `tests/steps/test_weak_components.py`.
