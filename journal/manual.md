# The manual: a newcomer's trial, and how far it could be cut

**The problem.** `docs/` had 40,900 words by `wc -w`. Many sentences used the code's private words, and the same rule often stood on three pages.

**The choice.** Port a program from the manual alone, and then give each fact one place. That left about 34,500 words. The aim of 24,000 was missed, since the rest is options, limits and conditions that still hold.

## The trial

A model made it at 63e18ef5, having read the README and `docs/`, but no source, example or journal. It unpacked the relocatable archive outside the checkout, and built with CMake.

The program was a Gray-Scott solver, first written for MPI: 512 by 512 cells of a struct, periodic edges, an input deck, a sum, and a snapshot every 5,000 of 30,000 time steps.
The port had about 35 lines, with one version using `overwrites` and one using `any_box`. Both compiled and passed check mode at the first try.

Each job began on two nodes and had its deck overwritten. It grew to four, lost its coordinator to SIGKILL, shrank to one, and was exported while it ran.
Both ended with the digest of a run alone, and their final exports equalled the MPI program's cells bit for bit. All shared one core of a very busy machine, so the trial says nothing of speed.

| What confused, or was untrue | Mended in |
|---|---|
| The command that unpacks the archive fails if its folder does not exist | installing |
| The tutorial shows `any_box()` on a phase with `writes`, which gains nothing by it | tutorial, API |
| The second field that `any_box` needs changes the digest, which looked like a wrong answer | API |
| The snapshot of time step 5,000 was named 5001, since "step" means superstep everywhere | porting, API, glossary |
| There was no `movie.xdmf`, since the only field was a struct | API |
| A view's row length was explained only in the porting guide's prose | API |
| `saved 0` after a shrink to one node read as lost work | tutorial |
| Three pages said that kernels or the loop may write no file, and a fourth gave rules for doing so | API, tutorial, porting |
| "Audit", "history", "fixed edge" and "share" were used before any definition | glossary, API, sizing |
| The table of estimates gave 24 to 100 s for 16 leavers, where the command says 13 to 24 s | sizing |
| The packages hold no Python module, and Python lacks coarse fields and particles | installing, Python |

## What was cut

| Page | Words before | After | How |
|---|---|---|---|
| errors | 5,485 | 1,830 | Each quoted message was looked up in the source. Most already end in their remedy, which the page repeated. A few no longer exist |
| reference | 3,492 | 2,340 | What to do moved to the page on operating |
| files and libraries | 2,154 | 1,670 | Mechanisms went, and rules became tables |
| API | 6,009 | 5,460 | The same. What every program needs now comes first |

Two other ways would have reached the aim. Shorter sentences had been tried before, and gave lines such as "Any silence for the failure timeout is a death".
Dropping the rarer limits and conditions would have made the promises read as stronger than they are.

## Figures that left the manual

- Kestrel was 12% slower with tiles of 2 MiB, and 12 to 38% slower with 1 MiB. 64 tiles a node evened out a load in which some cells cost 40 times the rest.
- A phase's first spot check takes the tile in the middle of the grid, and as many others as a node can check in 0.05 s. It is repeated after `amend`. Early checks of `any_box` also seek out tiles whose lists have items.
- A tile is saved twice in one rack if the other racks would have to keep over 4.5 shares a node. A scratch disk that is silent for 20 s counts as failing.
- `bellows estimate` for 6 TB on 256 nodes at 25 Gbit/s, with uplinks of 1:1, 2:1, 4:1 and 8:1: 128 nodes go in 32, 34, 65 and 127 s, and 216 in 110, 110, 110 and 151 s.
  From 512 nodes, 200 go in 15 s at 1:1, and in 60 s at 8:1.

## A second rewrite: room for whole sentences

**The problem.** The cuts above, and a sentence added for each later bug, had left riddles. The page of known issues packed up to eight bugs into one sentence, with link texts such as "faulty" and "one huge tile".
`errors.md` quoted fragments such as "an older Bellows", which a search for the whole message did not find. The README named two of its 76 open bugs, and did not say that the main target is missed.

**The choice.** Let the manual grow where a reader needs the words. Rules and an example come first, and the tables for looking up follow.

| Page | Words before | After | Change |
|---|---|---|---|
| known-issues | 853 | 1,602 | A line for each bug, with its way out |
| errors | 2,401 | 3,922 | Whole messages |
| promises | 2,237 | 2,708 | 36 numbered sections, with new ones on files, limits, the freeze and members |
| one-computation | 2,292 | 2,598 | Three rules and an example first |
| variables | 1,422 | 1,507 | Four habits first |
| c-and-fortran | 2,029 | 2,715 | A second program, and the flags moved to the end |

**What was checked.** A model ran the tutorial, the porting guide's commands, the programs in C, Fortran and Python, `amend`, `top` and the dry run, from an installation of f892834e on two busy cores, most of them on smaller grids.
A script compared the options in every `--help` with the manual, and the 92 quoted messages with the source's strings. The figures of `bellows estimate` in `sizing.md` were computed again, and all stood. The shares of memory were not measured again.

| What was stale, or missing | Mended in |
|---|---|
| The loop was said to run on the coordinator alone, and to be slower outside C++ | glossary, API, porting |
| Nothing told an operator that a node which comes back waits as a spare, or that releases overlap | operating, limits |
| The only Fortran program on its page had no globals, reduction, input or output, which every real port needs. The installation's test now compiles a second | C and Fortran |
| `outside` reads as a field's first value in Fortran, where it is the second argument. A plain `STOP` ends a run alone silently, and is a crash in a job | C and Fortran |
| The changelog had one line twice, and upgrade steps among its news | changelog |

**Not done.** No check keeps the messages in `errors.md` equal to the source. Many are put together from several strings, so such a check could match only their parts. The pages on Slurm and on other schedulers were read, and not run.

## A port from Fortran

A model made this trial with an installation of f892834e, having read the README and `docs/`, but no source, example or journal. The machine was very busy, so it says nothing of speed.

It first wrote an ordinary shallow-water code: modules, allocatable arrays, a namelist, a time step from a global maximum, a log with a gauge and the total mass, and unformatted dumps.
The port compiled and ran at the first try, and passed check mode.

| Run | Result |
|---|---|
| 300 by 210 cells, 9,173 time steps. It grew from two nodes to four, lost a node and then its coordinator to SIGKILL, was exported, grew again, shrank to one, was suspended, had its namelist edited, and was resumed on two | The digest, all 23 files and the 205 emitted lines equalled those of the run alone |
| The same job, against the original code with the same compiler flags | The 21 dumps, the last file, the lines and two fields of the final export were equal to the bit. So was the log, but for the mass, a sum that differed by up to 4e-14 of itself |
| 120 by 90 cells, with a line of the log in every time step and a dump in about every fifth. Its coordinator was killed eight times | The digest, all 1,003 files and the emitted lines equalled those of the run alone |

The model then tried 22 variants of the port, most with a slip that a newcomer might make. A log written in place or left open, scratch or a counter in a module, and a field of the wrong kind were each refused with their cause.

| What confused, or was missing | Mended in |
|---|---|
| Dumping three fields by `gather` fails at 1,500 by 1,500 cells. Only the API's table of limits said so, and neither refusal names snapshots | C and Fortran, API, porting |
| `sum(h)` in a kernel takes in the ghost cells. It is refused with the advice to declare corners. With them, the mass was 50% too large, and check mode passed | C and Fortran |
| The values in `p%globals(state(...))`, and the type's own defaults, are ignored without a word | C and Fortran |
| Nothing said where output from before and after the time loop goes. `status='old'` on a log fails with gfortran's message, which names only the draft | C and Fortran |
| If a run alone is redirected to a file, what Fortran printed before `run` comes after the digest | C and Fortran |
| `bellows run` mixes its progress with the program's lines, and nothing said how to get those alone | operating |

**Not done.** Only the manual was changed. The three misleading refusals, the ignored values and the order of the lines are as they were.

## A first change

The same model then followed `CONTRIBUTING.md`. As an exercise, which was not kept, it let a second request put off a leaver's deadline. That is wrong, since the first requester still wants its machine.

Its first script passed without the change, because it took a deadline in the record for seconds since the start. The second failed without the change, and with it met the assertion in `Draft::set_deadline()`.
Once that was taken away, the script passed. So did 400 default seeds, 200 calm ones, 60 of calm streams, 60 of deep drains and the 184 scripts of `Releases`: in these, the assertion was the rule's only guard.
Fingerprints showed that 17 of 100 default seeds had changed, and a `diff` of one seed's stories began at its repeated request.

The mistake that `first-change.md` plants still failed seeds 12, 13 and 23. The story of 13, and gdb on 23, were as that page says. The whole of `./run compare` and `./run test quick` were not run.

| What was missing | Mended in |
|---|---|
| A script has two clocks, takes its seed from its parameter, and has fewer checkers than a seed | first change |
| How a script sends a client's request | first change |
| `./run compare` cannot run fewer seeds, and the page did not say where its old simulator is, or how to limit its cores | first change |
| No page said that a deadline is never put off | releases, reference |
