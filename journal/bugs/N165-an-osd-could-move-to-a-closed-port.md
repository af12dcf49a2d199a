# N165: An OSD could move to a port that the firewall does not open

Status: fixed. Found by a testing model, in the fix of N17.

**How it showed.** By reading. An OSD that was given up binds other ports, and could now take the ninth, which no earlier firewall rule covers. No OSD was seen to take it, and the testing model withdrew the report, so the fix is a precaution.

**Cause.** Its range ended at the node's last port, and [N17](N17-anonymous-connections-are-unbounded.md) gave store nodes one more.

**Fix.** The range ends at the eighth again.

**Cost.** None.

**Test.** `test_only_its_own_ports_are_open_and_only_on_loopback` in `tests/store/test_access.py`.
