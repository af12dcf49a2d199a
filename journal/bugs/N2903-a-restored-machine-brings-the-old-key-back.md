# N2903: One restored store machine brings a withdrawn key back

Status: fixed. Found by a testing model.

**How it showed.** After the store's key had been changed, `store-0` returned with its former `cluster.toml`. The store then took the withdrawn key and refused the present one.

**Cause.** Whichever node led the monitors wrote its own key into Ceph.

**Fix.** The store takes the key that more than half of the nodes have, unless any node remembers that it was replaced (`bundled/ceph/keys.py`). `doctor` names a node with another key.

A list of withdrawn keys alone, as in Ceph's own database, would not do: every cluster was asked to change its key under 0.3.0, which kept no list. A majority alone would let two restored machines win.
Unanimity would let one machine that missed the new file stop the change, and with it the service.

**What remains.** A machine that is restored with 0.3.0's code still sets its key if it comes to lead. Upgrade it before you start it.

**Test.** `tests/store/test_keys.py`.
