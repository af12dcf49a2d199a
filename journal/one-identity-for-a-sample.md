# One identity for a sample

## The problem

Lists, components, training flags and appends matched samples by different rules. Testers got 6,320 related pairs for 1 from a DataFrame that was paired by position, and
the manual's own recipe removed sample 632 for sample 12 (N710 to N715).

## The rule

`identity.match_ids` takes IDs and gives rows. An exact FID and IID wins. A bare IID must be in one family. A sample whose family is unknown answers to any FID, if only one asks.
Anything else is not found, or refused. A table goes by position only if it has no IDs.

## What was tried

| question | option | verdict |
| --- | --- | --- |
| a cohort grown from a VCF and a `.bed` | refuse the append | no: such cohorts are stored already |
| | the FID 0 always means unknown | landed, and wrong: `YORK 12` removed the `0 12` of another `.fam` |
| | 0 means unknown only after an append | chosen |
| the line `12 632 ...` | take the second field, as before | removes a stranger |
| | refuse whenever the first is a sample and the second a number | landed, and too wide: it refused a `.fam` with numbered families |
| | the same, but for a heading, a `.fam`, a first column that repeats, or a line whose numbers satisfy the definition of F in a `.het` | chosen |
| an index of integers without a name | always positions, as before | wrong for a biobank's IDs |
| | always IDs | landed, and wrong: after `sort_values`, beside a plain array, 3,518 pairs for 1 |
| | IDs if they cover the cohort's, positions if they ascend and cannot be its IDs, and else refused | chosen |
| `train=pairs.unrelated()` | return IDs | no: programs index arrays with the rows |
| | a list of rows that remembers whose they are | chosen. A plain copy forgets, so integers that could be rows or IDs are refused. Refusing only a 0 that is nobody's ID was too little (N727) |
| a person's two samples, told apart by SID | paste the SID onto the IID | no: a later list of withdrawn people would miss them |
| | a column SID in every result | a new format for every file. Lists go by SID, and the refusal of the duplicates names it |

A second testing model found the three mistakes that had landed within forty minutes (N724).
