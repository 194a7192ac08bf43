# Checkpoints when a mount is sick, the disk is small, or nodes keep leaving

One node with a bad mount could get both good checkpoints deleted, or keep the final state off the disk, and each leaver discarded
the checkpoint under way. Now a part that its node cannot finish goes to a *deputy*, and blame is settled by a *trial* in which every
member tries the same read or write. What decided it: one mechanism, the deputy, covers a failed write, a hung write and a
leaver, and costs one part where a new attempt costs the whole state. In the script with a 150 s disk, a leaver with no deputy is held for
119 s and takes the checkpoint with it; with one it goes in under 60 s and the checkpoint survives. It still stands.

## Who writes the part instead

| Option | Why not |
|---|---|
| The tile's keeper | It has the copy only until the next save replaces it, seconds later. Keeping it for the minutes of a paced checkpoint would add a whole part to every node's memory, all the time. With `--save-every 0` there is no keeper |
| A new attempt that avoids the node | It writes all 6 TB again for one node's 23 GB, and does nothing for leavers, of which the next comes before the attempt ends |
| The leaver hurries | Kept, as the first try: a drained leaver writes unpaced for 5 s. It cannot help if the file server is what is slow |
| **A deputy fetches the tiles** | Chosen. Only the node that is a deputy pays, with one more part on its shelf |

These were weighed on paper; only the last two were built.

## Who is to blame

"It failed here and worked there" blames a healthy node whenever a fault of the site ends between the two. So the accused tries
again, at the same time as all the others, and twice. With sick mounts among the simulator's faults, and its full disks as
before, 12,000 seeds retired no healthy node. A fault that spares the trial's small file is caught by counting: three
checkpoints in a row that needed a deputy. (That count has since [been removed](fewer-ideas.md).)

A lone node has nobody to ask. Before it believes that a checkpoint is damaged it writes a small file and reads it back. If that
differs, its word is worth nothing and the job suspends. Otherwise the checkpoint is passed over, but kept until it is overtaken.

## Room for two

Deleting the older checkpoint first would always fit, but would leave every job with one checkpoint for much of the time. So that
begins only after a checkpoint has found no room, and lasts for that coordinator's term. Going back to three after each success
would fill the disk once in every interval, and the history is on the same disk.

An export holds its checkpoint by a lock on the manifest. A marker file would need room and an expiry, and a stopped export would
outlive any expiry. Open descriptors do not protect a file from another NFS client.

## Wrong guesses

- A read that has not returned was first taken for a hang after three quick trials. Seed 788 retired a healthy node: its reads were
  waiting for a thread, behind a long kernel of the era before. Such a wait now counts once a minute.
- Deputies were first chosen only among nodes with no trouble of their own. On a disk that is slow for all there are none, and the
  leaver waited for its deadline. A leaver's deputy needs only memory.
- Clients repeat a request while they wait, and each repeat asked for one more checkpoint. Nobody had noticed, until a test counted them.

## Found later, on real processes

- **The floor on a part's rate was no floor.** A piece was never larger than 10 ms of the link, so a server that needs 150 ms to answer got a fifteenth of it. A job of 6.7 GB over `sshfs` finished no
  periodic checkpoint in 348 s, though one took 49 s unpaced. A piece may now be as long as the server's answer, if the part's time calls for that.
  **That did not cure this job.** Its snapshots of 11 MB took 28 to 65 s each, so the store was never idle, and a node makes one call to it at a time. We now suspect that a checkpoint gets
  one small piece for each long call of a snapshot's. That is untested.
- **A sick coordinator could not hand over.** Its hung mount held up the snapshots, the job waited for those between two supersteps, and the role changes hands only within one. That lasted 60 s and cost nine
  snapshots. A coordinator that has been retired now lets twice as many wait.
- **Left:** on a disk that is all but full, one node lost the race for the last bytes in five trials running, and was retired though healthy. That was one round in about 330.
