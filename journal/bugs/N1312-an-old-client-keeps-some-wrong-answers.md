# N1312: An earlier client keeps those wrong answers that the service cannot see, until it is upgraded

Status: fixed. Found by a testing model.

**How it showed.** This was R30. After N1307, a client of 45c0c932 could still misread a merged VCF (N702), another species (N717) or an uncommon file (N720 to N723),
take PCA's `train` for other samples (N711, N713), and leave an earlier version shared.

**Cause.** Those uploads and jobs look like its sound ones.

**Fix.** The service no longer tries to tell them apart. It refuses that client every upload but that of an array without labels, and the submission and the manifest of everything but a plain product. It also refuses to make a cohort private for it while another version would stay shared.
Each refusal takes httpx's own `User-Agent` and a second sign: the recorded steps, `Kinmul-Attempt`, `compact`, or a `revision`. This replaces the narrower rules of N748 and N1307.

**What no fix can reach.** Its `verify`, and its `qc` of files, read local files and ask no service, so nothing in a later version can change what they say. The changelog has them run again.

**Cost.** Researchers must upgrade their clients with the service. A program that uses httpx and sends one of those signs must set a `User-Agent`, which the refusal says.
At first today's client was refused too, behind a proxy that was written with httpx and dropped `User-Agent`. It now also differs in its `Content-Type`, which a proxy must pass on.

**Test.** `tests/api/test_earlier_clients.py`. Each fails with the fix taken out. The real client of 45c0c932 was refused in the same way.
