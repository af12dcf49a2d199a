# A newcomer reads the manual

## The problem

The manual had become so compressed that it had to be decoded. Its writers could not see that, because they knew what each sentence meant. So a reading model that
knew nothing of kinmul read nine pages before it saw any source: files, failures, old disks, PCA, PC-Relate, stored cohorts, quality control, relationship matrices
and the promises. It noted in a line what it took each paragraph to mean, with short neighbours sharing a line. It then looked in the source for the passages that it had
guessed at or read twice, and mended those.

It had read the changelog of 0.3.0 in the same sitting, so it knew a little more of absent sites than a real newcomer would.

## What it misunderstood

| page | the manual said | the reader took it for | it means | the change |
| --- | --- | --- | --- | --- |
| failures | goes on without any one node, "except after a power cut" | a power cut can lose data | two ledgers may wait for the third | a paragraph that says what to bring back, and why |
| failures | "Lost ledger disks" | advice for any ledger | only for three ledgers | the section says so first, and has numbered steps |
| failures | "workers that take its place" are quarantined | unclear | a worker that returns under a new name, as under Slurm | names that case |
| failures | "After it was killed twice, the worker uses less" | a lasting cure | the worker forgets it when its node restarts | says so, which is the reason to change the setting |
| files | "Without it, differing markers are refused" | without the provenance | without `--align` | the problem comes first, and then the option |
| files | "PLINK 1's file of up to 20 samples loses all its indels" | an arbitrary limit | such markers would match depending on each person's genotype | gives the reason |
| files | "No word is right ... Use `ref`" | a contradiction | `ref` is right only together with `--extract` | says that |
| files | "kinmul works out which files belong together" | an unknown rule | like names, the same samples, different chromosomes | states the rule |
| files | "If the list never uses that FID, the IIDs alone decide" | FIDs are ignored for a VCF | a list from a `.fam` still matches a VCF | begins with that case |
| files | "A lone `ref` ... is refused if there are two" | two files | also two stored cohorts | names both |
| stored cohorts | "nor does one that looks like a file's" | unclear | `york.bed` never means a colleague's cohort | an example, and a list of the names that are refused |
| stored cohorts | "A **lookup** compares ..." | a command | what kinmul does by itself for a small cohort beside a large one | a section with a command |
| stored cohorts | "Give a filtered cohort a name if it is to outlive its parent" | perhaps also a colleague's parent | a name does not save what came from a colleague | "even if you name it" |
| old disks | what was stored "is listed" | listed by `kinmul cohorts` | `accept-loss` prints the objects, and they are kept for six hours | names the command and the default |
| PCA | "strong" and "weak" components | never defined | above what chance would give, or not | defined at first use |
| qc | the column "after the filter" | after that filter alone | after all filters up to it | gives the order |
| qc | "`.het` and its siblings" | relatives, for a moment | the other reports | says "each report" |
| promises | "N − pq", "that last part", "No honest worker is" | needed a second reading | | N and pq are explained, and the verbs are written out |

Most of these had one of three causes:

- **A pronoun or a left-out verb** whose partner lay a sentence or more back.
- **An exception without its rule.** The sentence was true, but the reader did not know which ordinary case it departed from.
- **A limit without its reason.** It looked arbitrary, so the reader suspected that it had misread.

The sections that were written as task, example and explanation, such as most of pc-relate.md, needed the fewest changes.

## Options

| option | why or why not |
| --- | --- |
| Drop the rare cases, and leave them to the messages | It would shorten files.md most. But a researcher wants to know before a long upload what will be refused, and some limits have no message. No case was dropped. |
| Rewrite every page | Most paragraphs were understood at once, and each rewrite risks changing a fact. |
| Rewrite failures.md, and elsewhere only what was misread or read twice | Chosen. failures.md doubled in length, and files.md and stored-cohorts.md grew by less. |

## What 0.3.0 had outdated

Little, because each change had rewritten its own page. The table of layers in architecture.md lacked `builds`, developing.md did not say where the version is
raised, and three links led to a page where a section now exists. A script compared every `kinmul` command in the manual with `--help`, and found no unknown command or option.

## Not checked

No example was run, and no figure was measured again. The paragraphs that the reader understood at once were not all held against the source. No second newcomer has
read the new text, and its writer no longer is one.
