# One door for a program's files

**The problem.** A node repeats the program's code: in a replay, a shadow, a spot check and the loop's witness. Bellows let that code write files in place, and guessed which writes to
swallow. A log and a dump make the same calls, so each guess had a counter-example, and twelve open bugs spoilt users' files.

**The choice.** `append(name)` and `replace(name)` give the path of a private draft. A closed draft becomes a record among the emitted lines, and `JOB/files` is made from the history.
Every repeat really writes, and nothing has to know that it is one: the history already drops a superstep's output the second time.

**What decided it.** One program, in each of four languages, leaves the same bytes through a join, a handover, two crashes, the loss of all nodes and an amendment as a model that is worked out without Bellows (`tests/e2e/test_door.py`). It stands.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What the program gets | A path | A stream needs an adapter for each language, and is of no use to HDF5 or matplotlib |
| When a draft is taken | At the first superstep at which it is closed | At the iteration's end is simpler, but an iteration of Kestrel takes hours |
| The draft's name | The real base name, in a folder of its own | A numbered name in one folder saves a `mkdir`. But gzip writes the name into its header, and a library that adds a suffix would lose its file unseen. With a folder, anything left in it is a refusal |
| Where the publisher runs | On the coordinator, in a pool of its own | On the history's thread it would need no protocol at all, but 10,000 small files take seconds, and saves and releases wait for that thread |
| Staging a large file | Within the call | In the background, no save could count until its files were staged. That is a new dependency in the protocol, for what snapshots do already |
| Comparing a shadow's drafts, or a check's | Never | HDF5 and gzip write the time into their files, so a shadow would dispute every dump |
| A name of both kinds | Refused by the coordinator as it decides, and failing that by the publisher | The first alone misses a name from before a handover. The second alone is late: see below |

**Telling that a draft is closed.** Linux grants a read lease only if nobody has the file open for writing, which covers every language's buffers and mappings in one call. But a spot check
forks on another thread, and the copy holds the descriptor for a moment, and NFS grants no leases. So a lease that is granted is believed, and one that is denied is checked against `/proc/self`.

**The publisher's note.** The first design noted only a count of records, and worked out the logs' offsets from the history. But readers pass over a damaged batch, so one bad bit would have shifted every later
offset and overwritten a sound log. The note therefore has the logs' lengths. It is still only a cache: without it everything is published again, to the same result.

**A deposed coordinator** may wake and finish a round. Its appends are the same bytes at the same offsets. Its replacements go through a temporary file that a successor removes first, and it looks for a successor between writing and renaming. The first of those claims [proved false](whose-bytes.md).

## What failed

- **Setting a replaced file aside is not enough for `amend`.** A restart file that was replaced beyond the checkpoint was simply absent afterwards, since a staged version has no copy in the history. The first test of an amendment after a kill
  showed it. A version now keeps a hard link while it spans a checkpoint, or a step beyond the last save.
- **Publishing a staged file by one rename lost it** in the unit test's power cuts: the rename crosses two folders, and the test's disk may keep one half. It is now linked, renamed, noted, and only then removed.
- **The publisher alone refused a clash of names too late.** A clash at step 90 left a checkpoint of step 141, so the mended program never wrote the files between. The coordinator now refuses it before the superstep counts, and the publisher keeps what it refuses.
- **Output without a superstep came twice.** An amended program that ends at once logs its last output with no `step` event, by which alone repeats were known. If its nodes were lost before the final checkpoint, the resume logged it again.
  That held for emitted lines too. The history's summary now says whether the present program has had any output.
- **An allocatable string is no result for Fortran.** gfortran keeps its length in a static variable of the caller, which the threads of a node would share. The path has a fixed length.
- **A folder for each draft was guessed to cost 50 µs.** `mkdir` did, but `rmdir` took 0.7 to 1.8 ms on this machine's ext4, and was 57% of the time in system calls. Empty folders are now used again.

## Costs

These are of a Python program on four cores of a machine with a load of about 60, so they are rough. JOB and the drafts were on one ext4 disk.

| Case | Time |
|---|---|
| What an append adds to a superstep on two nodes, over an emitted line, with a new folder each time (medians of 3,000, two runs) | 1.1 and 0.9 ms, on 2.6 |
| The same with folders used again, at a load of 80 | 0.6 and 0.6 ms, on 2.8 |
| 1,024 tiles each replace 1 KB, in each of ten supersteps | 0.47 s a superstep. The last of the 10,240 files was published 3.1 s after the last superstep |
| The same with 100 KB, which is staged | 1.9 s a superstep |
| The loop writes 1 GiB and has it staged | 1.9 and 2.1 s, where `dd` with a sync takes 0.9 and 1.0. It is written twice |

Not tried: NFS, a parallel file system, and more than five nodes.
