# Reading for lost work

The simulator and the fault campaigns strike a job while it runs, and have become good at that. They do not rename its folder, amend it at a bad moment or
give it an odd path. So two people who had not written the code read it for ways to lose work or get a wrong answer, and tried each suspicion on real processes.
They confirmed fifteen bugs, and none was in the moving, saving or restoring of tiles. All are mended, and each has a test that fails without the mend.

## What was found

| What a user does | What happened | The rule now |
|---|---|---|
| Deletes JOB and makes it again while old nodes live | Their checkpoints went into the new job, which resumed from them | Before each use of JOB, a node looks for its program's folder, whose name is random |
| Moves JOB while it runs | The nodes made a second folder, and the checkpoints went there | The same: they wait for it |
| Amends a job whose nodes are paused or out of reach | They finished the old program, in the new one's name | The same: they exit |
| Amends, and the checkpoint then proves damaged | The new program took over from an earlier one, and gave another answer | It takes over at the step that `amend` printed, or the job suspends |
| Amends past a checkpoint that is in doubt, and exports | The old program's later state was exported | `export` goes by that step too |
| Amends a finished job | The new program's first lines were dropped as repeats | They go out with its first superstep |
| Amends after the history could not be written | The old program's lines came back from the ledger, and the new one's for those supersteps were dropped | An amendment discards them |
| Amends to a program with limits on tiles | It was given tiles that it forbids | It is refused |
| Sets the rounding mode in a kernel | The mode reached whichever tiles that thread ran next, so the answer depended on the layout | A mode lasts for one call |
| Names a deck as `bin/../table`, where `bin` is a link | The path was shortened to a file that does not exist, so the deck was neither kept nor checked. An edit changed the answer | `..` after a link is resolved |
| Has a umask of 002, and lets a colleague watch | The colleague could replace the program | Nobody else can write anything in JOB |
| Keeps JOB in a folder that others can write | Another user could swap it between the check and the read | The file that is checked is the one that was opened |
| Grows a job that has a faulty node, by two nodes | Both differed from it, agreed with another node and began to work. The job went on, with the faulty node | The owner is judged again when a newcomer gains its vote |
| Meets Slurm's time limit during the last checkpoint | The ledger still said that the job was to suspend. So the next core did, at once, and asked for no other | A node that finds all members dead drops the suspension |
| Exports a job whose results are in doubt | No word of that | A warning |

The faulty node was not found by reading. It turned up when we wrote the first test on real processes of a working node that is outvoted, in order to try the export.
The time limit did have a test, but that paused the nodes before the request to suspend could reach the ledger.

Six of the fifteen involve `amend`. It changes the computation from outside while nothing runs, and every place that remembers the past (checkpoints, the history, the ledger,
sleeping nodes) has to be told. The simulator does not amend.

## Reading each change as it lands

- **Exports written by the nodes** let whoever may steer a job name a folder for them to write in. With a link in the draft's place, a colleague who could only read
  JOB overwrote a file of the owner's with 400 MB of cells. A node now writes only in a folder of its owner's, which it keeps open. A colleague who ran a node of their own could
  have done the like through the names of checkpoints, drafts and machines. So no path leaves its disk's folder any more, and only a file named as a draft is written in place.
- **A kernel that gets its process killed** went on to kill the only holder of its tile, which a test showed now and then. [The job now waits for the repair](second-opinion.md#a-kernel-that-gets-its-process-killed).
- We found nothing wrong in pins that are copied on demand, in faces that are moved rather than copied, or in threads that wait awake.

## A different program for each seed

The other test programs were written by people who knew what the runtime does. `tests/programs/medley.cpp` draws one from a seed: one to three dimensions, periodic or not, staggered
and wide fields, a different halo on each side in each phase, edge rules, swaps, scratch in the margins, and a time loop that follows its own reductions. It also computes the same on
whole arrays, without the runtime. `tests/e2e/medleys.py` runs it on real nodes of up to four threads, which join, leave or are killed about twice a second, and then suspends, amends and resumes it.

It found no bug. In one process, 200 programs matched their references. On nodes, 276 did, over 1.3 million supersteps, 2,259 resizes and 770 rollbacks, on the commits of one morning.
Of those, 27 ran under ThreadSanitizer and 12 under AddressSanitizer, with no report. Five more runs failed by the driver's own fault. Two counted output from beyond an amendment, one amended the job to
an iteration that it had passed, and two gave it too little memory to start.

## Suspicions that proved false

- *Decisions made ahead skip the comparison of staggered points.* It is made when the partials' lines are taken, which happens for every superstep.
- *A pin's memory is written while it is packed.* Only margins are, which the packing does not read. A kernel that changes cells in place is given a copy.
- *A chunk lands in a buffer that has been used again.* The connection holds the buffer until the chunk has ended, and the tile is checked against its hash.
- *A rejoining node overwrites the files that its earlier self spilled.* They are created exclusively, and checked when they are read.
- *An amended job's movie keeps the old program's later frames.* The first new frame cuts them off. Their files stay.
- *A thread that makes room at the lowest priority starves while it holds a lock.* It is only made nice, and holds no lock while it touches pages or spills. We read this, and did not provoke it.
- *Fortran's large local arrays are shared between threads.* Programs are built with `-frecursive`.

## What is left

- One difference between a working node and a newcomer that then agrees with another node is only a warning. It could be a passing fault of the newcomer's,
  and to stop the job for that would lose more than it saves. Nothing orders the second comparison that would settle it.
- Reductions have no names. An amended program that declares two of one phase in the other order, and takes over inside an iteration, gets each one's result for the other.
- A job that resumes from a checkpoint beyond its last rollback warns that the history lacks `step` events, though it has them from the first time round.
- Two commands that rewrite `settings.json` at the same moment, such as two of `amend`, can leave it naming a program that is gone. Nodes then refuse to start until `amend` is given again.
