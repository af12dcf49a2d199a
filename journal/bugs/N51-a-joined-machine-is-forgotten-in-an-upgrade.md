# N51: An upgrade forgets a machine that joined, if other workers are listed

Status: open. Found by a tester.

**How it showed.** A pool had one worker node in its configuration, and one that had joined with `kinmul node worker`. Both were stopped for an upgrade from fe26d86. The listed one came back first and misread its inputs, and its next table had 23,951 wrong entries.

**Cause.** The fix of N45 remembers either the listed workers or those of the last jobs, and never both (`known_machines` in `ledger/members.py`).

**Fix.** None has been tried yet. It could remember both, without stalling a pool that was made smaller on purpose.

**Test.** `tests/cases/joined_machine_is_forgotten_in_an_upgrade.py`, which is expected to fail.

**For users.** Just after an upgrade or a restore, a faulty machine that starts first can check its own wrong table. Start two machines before you take jobs.
