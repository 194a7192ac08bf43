# The history: one story from many coordinators

`bellows events` must tell one unbroken story, though its writer changes with the coordinator, and a deposed coordinator may
keep writing. Shared file systems offer no lock that survives a paused process. So each coordinator writes a file of its own,
which begins by fixing where its predecessor's ends. An append costs 11 µs and a takeover 3 ms. This still stands. It has
been [run on NFS](nfs.md), but not on Lustre.

## The problem

`bellows events` must tell one story, and a program's output must appear in it once. The writer changes
whenever the coordinator does. A deposed coordinator may not know it yet, and keeps writing. A shared
file system gives us no lock that survives a paused process. A follower cannot take back a line.

## The choice

Each coordinator writes its own segment. Its header seals the predecessor at a length. Events go in
batches, each closed by a line with a checksum. So a `step` and its `output` count together or not at all.

**What may a reader show?** The hard case is a newest segment with no header. Its coordinator may be
dead, or about to seal the predecessor at a length that it read long ago. The reader cannot tell.

| Option | Why not |
|---|---|
| show all of the predecessor | the seal may then cut off a line that was shown |
| show none of it until the header comes | a job that died at that moment loses a whole term |
| let the reader write the seal | readers would need write access, and a disk with room |

We chose a rule for the writer: before each batch it lists the folder, and if a later segment exists it
never writes again. So a batch with any byte after it was whole before any successor looked. At first the
reader held back the very last batch only while a later segment had no header. The simulator showed the flaw: if that
successor was paused, a new reader hid events that a follower had already printed. Now the writer looks once more after
each batch and adds a blank line, and every reader gives only what has something after it. That costs one more listing a batch.

**The summary is in every closing line,** not only in the header. A successor then reads the end of one
file, where it would otherwise have read all of it.

**A failed open starts a new file,** with the next attempt number. Writing the header again in the same
file was not safe: the first may have been whole, and read, before its fsync failed.

## A power cut took back a line

The writer syncs decisions, and output before a save is kept. It does not sync each `step`. A follower could
print one that a power cut on the file server then took back.

| Option | Why not |
|---|---|
| sync every batch | a batch can be read before its sync ends, and commits would queue behind the syncs |
| sync, then append a mark, and show only marked batches | the mark can be lost in turn, and the history then reads shorter than it did |

So the reader syncs the file, after it has taken the length and before it prints. The job waits for nothing,
and a job that nobody follows pays nothing. With a follower in the simulator, 20 stormy seeds of 500 failed
before, and none after. Other seeds have no follower, since its syncs would make their power cuts milder.

## Numbers

One million `step` events on a local disk of a shared 32-core VM, one run:

| | |
|---|---|
| an append, with the listing and without fsync | 11 µs |
| a takeover | 3 ms |
| reading it all | 1.8 s, in 14 MiB of memory |
| size | 181 MiB; over half is closing lines |

## Evidence

The unit tests use a disk that can fail, lose power or let another node act at every single call. We
removed six safeguards of the history one at a time. Five were caught. The sixth was the reader's second
listing, and it got a test of its own, which catches it.

## Limits

- It relies on a listing showing a file that another machine has just created. That [held on NFS](nfs.md),
  and has not been tried on Lustre.
- On NFS a reader's fsync does not commit another machine's writes. A line could be lost there if the server
  and the coordinator both lost power between its write-back and its commit.
- A flipped bit loses its batch, without a word.
