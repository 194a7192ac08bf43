# Events by number, snapshots by size and CRC

Three records were known by a clock or by a file's presence, and each could mislead. Events now have numbers, snapshots have a size and a CRC,
and damage to a checkpoint leaves a mark whoever finds it. This still stands.

## Which events does the history lack?

While the disk refuses the history, the ledger and the nodes carry its events. A successor must write each of those once. It used to compare their times with the
history's highest. Job time goes back when a slower clock resumes the job, and that [lost a reported checkpoint](bugs/a-checkpoint-went-missing-from-the-history.md), and once a rollback.

Each event now has the term of the coordinator that logged it, and a serial. What should the history remember of them?

| Option | Verdict |
|---|---|
| One highest number | Wrong, though it was the plan. The ledger carries only some events, and a successor logs `coordinator` before it has collected the rest from the nodes. Either would hide a save or a checkpoint with a lower number |
| The set of all numbers | Exact, but unbounded: a replay's output is dropped, and leaves a gap each time. A takeover reads only the last line of the history, and should go on doing so |
| **The highest in each of three series** | Chosen: supersteps with their saves and output; checkpoints; all other notes. Within a series, events are written in order |

The first two were reasoned about, and not built. Decisions were already known by the record's version, and snapshots by their superstep. They stay so, since two coordinators
may each number the same one. A `rollback` also closes the series of supersteps, so that no earlier save is reported after it. The clock had done that by accident.

What is left: a `warning` that only the nodes held is dropped if a second coordinator dies before the disk takes it.

An abridged run of supersteps used to guess, from times, how much of it had been written. It now keeps the place of each save, so it expands to the very numbers that it stood for.

The longer messages changed the simulator's draws. One of about 2,500 simulated tests then missed its own precondition, by one superstep: over 20 seeds it saves 17 to 25 before, and 16 to 25 after.
It now waits for those saves.

Two things were known only by the words of a warning: an open dispute, and damage that the user had accepted. They have fields now. Old jobs still hold the words, so one function
turns them into fields as it reads an event that has no number.

## A checksum of a file that many nodes write

A snapshot may have terabytes, and each node writes rows that lie all over it.

| Option | Cost | Verdict |
|---|---|---|
| The coordinator hashes the finished file | One node reads it all: 320 s for each TB at 25 Gbit/s | No |
| A hash of the tiles' hashes, which the parts have already | None | Only Bellows could check it, and only knowing the tiling and the selection |
| **CRC-32, combined from pieces** | Below | Chosen. A CRC is linear, so the pieces' results add up in any order, and any tool can check the sum |

Nodes already read every share back to compare it with the parts, so they compute it then. On one EPYC core, with zlib 1.2.13 and gaps between the pieces:

| Piece | 256 B | 4 KiB | 1 MiB |
|---|--:|--:|--:|
| GB/s | 0.65 | 2.5 | 3.7 |

32 bits miss one damaged file in four billion, and are no defence against a forger. A resume compares only sizes, which is instant. `bellows verify` reads the bytes.
A file that a user has compressed or annotated has another size, and is refused like one that was cut short, until the user says so.
`accept-losses` then tells the two apart, since HDF5 will not open a file that is cut short. It renames such a file and takes it out of the movie.
To do so with every changed file would spoil the movie of a user who has compressed them. One that was moved away keeps its frame too, since it may come back.

## The user's word

The file `do-without` stood until some resume used it up, and a resume by `bellows node` never did. `bellows accept-losses` writes its events at once, so no word is left over.
A restore is recognised by the times of the history's files, which a new event changes. So the command first parts from a ledger that may be newer than the backup.

## A checkpoint that somebody found damaged

A recovery already left a mark in such a checkpoint. `export` and the search for room did not, and `status` did not look. Now all do.
One reader may have a bad mount, so its mark deletes nothing, a resume still tries the checkpoint, and a full read that succeeds lifts the mark.

`amend` used to promise to go on from a part that a copy had cut short. Now it and `status` read each part's last bytes, which give the length of its index.
To read it all would take one thread over half an hour for 6 TB at 25 Gbit/s. So damage to the cells is left to the resume, which suspends and loses nothing.

The job itself still remembers the damaged checkpoint's step. That keeps it from starting again unasked, and makes `amend` ask before it goes back.
So `status` corrects only what it prints. For a running job only a mark counts, since checkpoints are pruned as it looks. It waits for the disk for a second at most.
