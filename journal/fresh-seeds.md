# 300,000 fresh seeds, after the catalog

CI plays the same 10,000 seeds, and a few hundred of each special mix. After the catalog and the reconciler, the question was what those miss. No seed gave a wrong answer or a mixed layout.

The first 100,000, at `63e18ef5`, had 34 failures. They found [a lost save](bugs/a-leaver-out-of-the-tree-was-not-asked.md) and [a job that never ended](bugs/a-damaged-frame-kept-a-job-from-ending.md), which are mended.
The next 200,000 ran at `d6fbf0f3`. The first row begins at seed 700,000,000, and each further one a million later.

| Options of `bellows-sim` | Seeds | Failures |
|---|--:|---|
| none | 60,000 | A slow save; a healthy node called sick |
| `--weather calm` | 20,000 | |
| `--weather newcomers` | 20,000 | A stall of 2.8 s; a healthy node evicted |
| `--weather rough --last-copy` | 20,000 | |
| `--weather storm --last-copy` | 20,000 | A late leaver |
| `--weather rough --sick-nodes` | 10,000 | A hung kernel that was not named in ten minutes |
| `--weather storm --slow-store --nodes 6` | 10,000 | A late leaver |
| `--frames --snapshots` | 10,000 | |
| `--weather storm --failing-disk --followed` | 5,000 | |
| `--weather storm --long-iterations` | 5,000 | |
| `--short-steps` | 2,000 | Two long waits |
| `--weather rough --last-copy --refusals --lasting-full-disk` | 10,000 | **A lost save** |
| Several lasting faults, as in `tests/sim/known-failures.txt` | 8,000 | 27 late leavers, 4 long waits, 4 needless rollbacks or evictions |

**The lost save took two faults,** in a job of two nodes. A firewall refused one node's outgoing connections, so it counted the other as dead, and then it crashed.
Its successor, behind the same firewall, did not wait for a node that was known to be dead, and went back to the start. The other node was alive, with the save.
To wait for refused nodes as for silent ones would mend that, and would make every real double crash wait too. It was not tried.

The other failures were not traced to their causes. Those outside the last row are in `tests/sim/known-failures.txt`.

## Five of these pass now

They are kept as the tests `sim_fresh_*`.

- 711007274 and 705001935 had fixes aimed at their causes. A successor measures the wait for a holder by its own clock, and inherits the kernels' usual time.
- 700038038, 704002073 and 706000977 had none. They passed after changes that moved the protocol's timing, so **their bugs do not count as mended**, and need new seeds. The first comes from the simulator's oversized chunks. In the others, a successor begins the wait for a save again, past a leaver's deadline.
- 700052654 passed after such a change too, and does not count as mended either. It also comes from the oversized chunks.

## 20,000 more, with beacons and keepers that are kept apart

From 800,000,000 and from 800,100,000, all with `--last-copy`: 4,000 mixed, 3,000 rough, 2,000 storm, and 1,000 rough with `--refusals --lasting-full-disk`, each mix 10,000 further on. None lost a save.

| Seed | Failure | Now |
|---|---|---|
| 800101673, 800021543 | [A save in one rack](bugs/a-late-second-copy-was-reported-after-a-grow.md) | Mended |
| 800110954 | [The coordinator spun](bugs/a-refused-suspension-spun-the-coordinator.md) | Mended |
| 800130003 | A late leaver: a successor begins the wait for a save again, as in 704002073 | [Mended](bugs/one-save-was-waited-for-twice.md) |
| 800001122 | Exposed with no deadline due, after a copy was damaged | [Mended](bugs/damage-let-a-leaver-go-early.md) |
| 33178 | A stall of 2.15 s, as four nodes with the coordinator are asked back within 2 s | [Open](bugs/a-handover-on-full-links-stalls.md). The successor gathers the tallies again, over full links |
| 800030305 | A healthy node evicted, after a refusal while the ledger was away | Open. The eviction lands when the ledger is back, 33 s after the refusal has ended |

Of 800 storms with frames, snapshots or long iterations, from 900,000,000, one failed. In 900100061 the coordinator died just after it had published a checkpoint, and the job then suspended.
`suspended` names that checkpoint's step, but no `checkpoint` event does, so the judge calls the save unwritten. That is open.

Seed 702004464 of the mix `newcomers` passes now only because the order of a grow's seeds has changed. Seed 710000817 still shows its cause.

## 268,000 more

All ran with `--last-copy`. The first and last rows have the four mixes above, ten times over, each time 100,000 further on. No job went back behind a save that a living node had.

| Commit | Seeds | From | Failed |
|---|--:|--:|--:|
| `f37c1e8a` | 100,000 | 1,000,000,000 | 19 |
| `9df7a67f` | 68,000: 30,000 storms, and the rest with frames, sick nodes, slow or failing disks, long iterations, wrong nodes or stuck copies | 1,100,000,000 | 12 |
| `9c29a73a` | 100,000 | 1,200,000,000 | 20 |

In the first two rows, six seeds showed a step as saved that one more loss would have taken. Three are mended, in [two](bugs/a-save-counts-a-copy-whose-damage-is-unseen.md) of them because saves now read back what they share. In the other three [only `status` is wrong](bugs/a-successor-shows-a-save-that-was-replaced.md), which is open.
The rows also found [two](bugs/a-checkpoints-cut-was-dropped-as-it-began.md) [aborts](bugs/a-copy-that-had-come-was-pulled-again.md), [a spin](bugs/a-damaged-frame-spun-the-coordinator.md) and [a late leaver](bugs/a-leaver-waited-for-a-checkpoint-that-nobody-ordered.md), which are mended.

The last row has none of those kinds. These are its failures, and one of each kind is a known failure:

| Seeds | Failure |
|--:|---|
| 14 | [A healthy node was evicted](bugs/a-refused-node-is-lost-at-once.md) in the mix with refusals |
| 3 | A stall of 2.5 to 3.7 s |
| 2 | A late leaver, after many faults |
| 1 | A rollback at a deadline, with no working node lost |

In 1100820023, a node crashed just after it was asked back, and its successor of the same name was released as it joined. That is open too.

100,000 seeds take ten to fourteen minutes on 24 cores. Run them after every batch of changes to the protocol: CI's 10,000 met neither abort.

## 20,000 more, after keepers came to follow memory

From 1,300,000,000, all with `--last-copy`: 6,000 mixed, 4,000 rough, 8,000 storms, and 2,000 with several sick nodes. One failed, [1300001121](bugs/a-released-newcomer-had-the-last-copy.md), and did so before that change too. It has been mended since.
The late leaver 1200020389 passes now, only because the record is a few bytes longer. **It does not count as mended.** Seed 92000178 still shows a late leaver.

## Two of CI's own, after newcomers came to leave the ledger alone

[That change](a-thousand-joins.md) shifted the stories in which a newcomer waits. Two of the first 10,000 then failed, in code that it did not touch. The first is listed as known.

| Seed | What happens |
|---|---|
| 2483 | Three of five nodes lose power, the coordinator among them, and a node is asked back 3 s later. The other two are a minority, and so need 26 s to elect a coordinator. It [counts the 120 s from then](bugs/a-deadline-starts-after-an-election.md). The check allows 20 s for an election, and otherwise counts from the request |
| 9230 | A name is asked back while a restarted process of that name runs. That process is cut off, joins again under a new id, and is released as it joins. It was asked for, but the check knew it only by its first id. The check now follows the process, and the seed passes |
