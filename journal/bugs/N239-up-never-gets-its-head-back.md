# N239: After `up --ray`, a folder never starts without that Ray again

Status: fixed. Found by a testing model.

**How it showed.** A folder was started with `--ray`, and then with `--set 'external.ray_address=""'`. It did not come up, and said nothing (P35). Nothing was lost.

**Cause.** `up` goes on with the saved nodes, from which `--ray` had dropped the head. It also still counted the workers on that Ray.

**Fix.** Without an operator's Ray, the head is put back and those workers are not counted. The testing model's script now passes. It had to be changed so that the last start does not inherit the environment that it sets for its own Ray.

**Cost.** None.

**Test.** `tests/ops/test_layout.py`, which fails without the fix.
