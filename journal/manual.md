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
