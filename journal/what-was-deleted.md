# What was deleted for 0.3.0 and 0.3.1, and what had to stay

## The problem

The source was meant to end little larger than it began. It grew from 88,900 lines at 5be2bace to 101,000. The client gained 3,750 lines, the analyses 1,860,
the worker 1,260 and the coordinator 1,040. We hoped that much of this was logic written twice, or mechanisms that newer ones had replaced.

**That guess was wrong, and the aim was missed.** The last search removed under 50 lines. The growth is in features: new matrices, merging, the sampled screen,
downloads that resume, and a `verify` that repeats each command. To shrink the source now, one would have to withdraw one of those.

## What was deleted

The counts are of `src/`.

| what | lines out | lines in | why nobody needs it |
| --- | --- | --- | --- |
| serving earlier clients in part (620ef5bf) | 41 | 28 | They misread some files, so they are refused, and told how to upgrade |
| `policy.one_task_in_a_crowd` (e2ee204d) | 74 | 20 | It was off, and broke a promise. It is now [an experiment](../experiments/one_task/README.md) |
| telling protocols 18 and 19 from earlier ones (2e321f1b) | 50 | 24 | A coordinator calls no worker below 19 |
| `cohorts share` and `cohorts unshare`, with two changes to what commands print (6e71245c) | 22 | 18 | They repeated `share --everyone` and `unshare`, and the manual never named them |
| a second copy of two steps that sum over calls (0611879e) | 10 | 5 | The steps are the same, and so are the recorded bits |
| a function, a constant, a field and three parameters (6992b6e7, e2ca087a) | 19 | 7 | Nothing used them |

Our first plan for the protocols was to let an ordinary job demand none, since every worker that is called speaks 19 or 20. But the same number decides which
coordinators may claim a job, and the ledger's tables still admit a coordinator of protocol 18. If an operator forgot to stop one, it could misread such a job.
So every job now demands at least 19, which is stricter than before.

## How we looked

| method | what it found |
| --- | --- |
| runs of six equal lines | 72 pairs. Many are migrations beside `schema.sql`. The others that we opened were signatures and options |
| equal syntax trees, whatever the variables are called | 15 expressions, each of one line |
| names that nothing reads | nothing to delete, since a dead `largest` hid behind a live one of the same name |
| the same, by mypy's types | that function, and one constant |
| fields that are never read, and defaults that no call overrides | one field and three parameters |
| reading the 6,500 lines of the new Python files | the two steps that sum over calls |

We did not read the 11,000 lines that were added to earlier files or written in C, and we measured no coverage. A branch that can no longer be reached may remain there.

## What stays

| what | lines | why |
| --- | --- | --- |
| the conversion of SeaweedFS's folders | 465 | A store of an earlier version must open |
| the migrations | 1,164 | So must its ledger |
| `analyses/steps/earlier_rules.py` | 104 | It computes a lost tile of a stored result again, with the same bits |
| the tests for protocol 20 | | Workers of 5be2bace take part during a rolling upgrade |
| the store client's care for SeaweedFS | | The manual no longer names that store. But an operator may have one, and would lose objects from its listings |
| `check/` and `client/verify/`, which repeat the arithmetic | | They must share no code with what they check |
| `--missing` on `upload` and `append` | | There it has an effect, and the Snakefile of 5be2bace passes it |
| `--missing` on `qc` | | It has no effect, so the help no longer lists it. Refusing it would break scripts and gain nothing |
| `-p`, `-q`, `--workers` and `--scheme` on `kinship` and `grm` | | They repeat nothing, since `submit` makes only plain tables. They have a panel of their own in the help |
| the progress line of a reused job | | It gives the job's ID |
| the primes and the bound in the methods paragraph | | They now take one sentence |

## 0.3.1

The source was to end no larger than the 101,170 lines of 359f8457. The round's fixes had brought it to 104,078. **This search removed about 300 lines, so the aim is missed again.**

| what | lines out | lines in | why nobody needs it |
| --- | --- | --- | --- |
| the keywords of the code, of reuse and of the screen, in each signature and docstring | 283 | 142 | `client/keywords.py` declares each once, and `with_options` spells them out. The functions take the same keywords |
| six or seven arguments that a dozen functions passed on one by one | 280 | 148 | They are one `AskedJob`, which also chooses the autosomes for all kinds of job |
| four copies of "gather, and cancel the rest", two sets of background tasks, and the coordinator's own retrying loop | 72 | 57 | `loops.py` has each once |
| ten commands' own choice between JSON and text | 54 | 45 | `print_id` and `print_list` make it |

`inspect.signature` gave the same parameters for eleven public functions before and after. Only `multiply` now shows `missing="refuse"` in place of `None`, which means the same and is still accepted.
That comparison missed that the API reference had lost those keywords, which is [N3170](bugs/N3170-the-reference-lacks-shared-options.md).

| how we looked | what it found |
| --- | --- |
| vulture, and each module's names against all imports | two functions of three lines that only tests call. Over 40 files of tests use one of them, so they stay |
| keywords that no call passes | only public ones |
| runs of five equal lines | 151 pairs. The largest were the signatures above, and most others are imports, migrations beside `schema.sql`, or unrelated code of one shape |
| functions whose syntax trees share over 42% of their runs of five nodes | 27 pairs, of which 21 have six lines or fewer |
| names in the page's scripts and styles, and in the C files | nothing that we could show to be unused |
| reading about 17,000 lines: `cli/`, `ops/`, `engine/`, `supervision/`, and much of `client/` and `coordinator/` | the second and third rows above |

What we tried or weighed, and left:

- **One helper for the doctor's three questions to the ledger** came to one line more than the copies.
- **One `once(key, make)`** for the examiner, the copier and the confirmations. Each has three lines in common with the others, and differs in when it forgets a result.
- **`filelock` for the locks of nodes and backups.** A backup needs a shared lock, and a node keeps a bare descriptor for its whole life.
- **The gates for a job's protocol** were to go with protocol 19. But jobs now demand 21 while workers of 20 still take part in a rolling upgrade.
- **`ledger/schema.sql`,** 1,187 generated lines that nothing reads at run time. It is the only place where a newcomer sees the tables without following some 70 migrations.
- **`__all__` beside the package's lazy imports.** Type checkers read it only if it is a literal list.
