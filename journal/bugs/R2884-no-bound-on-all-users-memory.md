# R2884: A coordinator's memory has no bound for all users together

Status: open. Found by reading, and never shown.

**What could happen.** Many users ask at once for results with long labels, and together fill a coordinator's memory. That would cost time, and no answer or confirmed data.

**Cause.** The labels that a request loads with a table's record are limited only for each user. [N2000's fix](N2000-whole-results-fill-a-coordinators-memory.md) bounded the results themselves for all users, but not these. See [One summary of a result](../one-summary-of-a-result.md).

**Test.** None yet.
