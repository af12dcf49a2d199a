# What `verify` takes on trust

**The problem.** `verify` is to trust nothing that the service did. It took PC-Relate's components and training set from the service, never read an unrelated set, and could miss an omitted component (N1043 to N1045).

| what | options | |
| --- | --- | --- |
| the default components | test that no ancestry is left in the residuals | Not built. The search leaves a lone outlier's ancestry there on purpose, so the test would need all its rules again, with a band of doubt at each. |
| | **repeat the search on the user's machine, with numpy's products** | It is deterministic, so any fault of the service shows. A mistake in its rules does not. This is the only place where `verify` calls an analysis. |
| those of `--pcs N` | repeat the job | Not built. It takes hundreds of passes. |
| | **find the eigenvectors within their span, and test those as for an `.eigenvec`** | The `.pcs` has them centred, so the span includes the ones. |
| an unrelated or training set | choose it again | Not built. It depends on `--prefer`, and on the version. |
| | **test that no two are related, and that nobody is left out without a reason** | It does not show that the set is as large as plink2's. |
| an omitted component | eight passes of a block search | As it was. It missed one that was 0.1% above the last. |
| | **20 independent searches, for as many passes as Kuczyński and Woźniakowski's bound asks** | They keep no basis. The passes go with 1/√gap: under ten for a strong last component, and some hundreds at most. |

**What is left,** and is said in the verdict or the manual:

- Components and training samples that the user gave. They are inputs, and any are valid.
- Which inbred duplicates were kept out of the training set.
- Both choices under `--sample`, since checking them would cost more than the sample.
- A list's minimum and its `--new`, which the verdict states. `--min` overrules the first.
- A lookup's panel has no hash at the compared markers. Every entry and ID is still compared.
