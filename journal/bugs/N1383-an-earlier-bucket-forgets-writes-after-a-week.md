# N1383: In a Ceph bucket of an earlier version, a gateway that is frozen for a week can leave deleted genotypes

Status: fixed. Found by a reviewing model.

**How it showed.** By reading, as what [N1084](N1084-deleted-genotypes-can-stay-for-good.md) left of K48 (P48). Nobody froze a gateway for a week; [N3](N3-a-frozen-gateway-leaves-unlisted-objects.md) showed the same with two minutes.

**Cause.** The index was told how long to remember a write only when the bucket was made.

**Fix.** The leading node tells it too, as it does the quota.

**Cost.** One short process whenever another node takes the lead.

**Test.** `tests/store/test_frozen_gateway.py`, `test_the_bucket_of_an_earlier_version_remembers_as_long_as_a_new_one`.
