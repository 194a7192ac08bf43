# Each draft counts once, whoever closes it and whenever

**The problem.** The history drops a repeat's output by its superstep. That is exact only if every run hands a draft in at the same superstep, and a helper thread or child closes one when it pleases.
[The first answer](watched-drafts.md#when-a-helpers-draft-is-handed-in) made a helper's draft wait for the join or the iteration's end. That weakened the promise that a draft is handed in once it is closed. And it made the superstep depend on *which* thread wrote, so [a pool in which the loop takes part lost lines](bugs/a-draft-that-either-thread-may-write.md).

## The rule

Only the asking is the same in every run. So the asking gives a draft its number, and is followed at the next superstep by the record, or else by a `draft_waits` event. Both are dropped by their superstep, as any output is.
**A record at any other time counts if, and only if, the history is waiting for it.**

| Who | Keeps | So that |
|---|---|---|
| The history's summary | The numbers that wait | A repeat that is slower than the first run is dropped. One that is quicker counts, though its superstep is a repeat, and is given the history's last step |
| The trail | The same, as this run has it | A replay holds on to what is still owed, and drops the rest whenever it is closed |

What a trail has as handed in, the history has too, since no save counts ahead of the output before it. The history may have more, and drops that.

The two can disagree about *when*, and that matters once the history goes back:

- **`superseded`** carries the numbers that waited at its step.
- **A checkpoint** may be of a repeat. A recovery corrects its trail from the history, which it reads from that iteration on.
- **An amended program** says anew which drafts wait. It is held to the earlier program's list for each log that it has asked for at the same supersteps, and is otherwise matched by name, as before.

## Options

| Option | Verdict |
|---|---|
| The list in the trail alone | Mends handovers and resumes. A rollback goes back to a trail that knows nothing of the supersteps beyond it |
| Offer every doubtful draft again at the iteration's end | A repeat cannot tell which are doubtful, so all would lie on the scratch disk for hours |
| Give the loop the history's list before it replays | No decision could be made while JOB is away |
| Take a difference in timing for one in output, and supersede | A plain rollback would take lines back |
| Count the drafts through the iteration, and keep the ranges that are in | No event for the waiting. But a loop may ask for a picture once a minute by the clock, which no check minds. That would shift the numbers of its log's lines, and lose some |
| **Number them by iteration, superstep and name, and keep those that wait** | Chosen. Nothing waits in most jobs, and a clock shifts nothing |

## Wrong guesses

- That a checkpoint's `first_run` tells one that was written in a replay. Any that is written while the job goes on has one. So the correction is made whenever the history has gone beyond the checkpoint, and had to become cheap: it seeks backwards by the batches' summaries.
- That the witness would replay its iteration at each superstep, since it never finds a draft written. It follows a trail of its own. Only check mode compared trails, and now leaves the drafts out.
- That a recovery may insist on that correction. A tester's script hides an old file of the history, and the resume then waited for good. It now goes on with the checkpoint's own list.
- That "closed" is plain. `np.savetxt` makes its file, closes it and opens it again, and a helper could be caught between the two. So a helper's draft that is empty waits. One that is opened again as it is handed in stops the program, as any path does that is used again.

A second tester then found [three more](bugs/a-helpers-draft-was-taken-too-eagerly.md).

## What shows it

`DraftsOnce`, in `protocol_test`, joins the real loop, event log and publisher. Every run of an iteration closes its drafts at other supersteps, through rollbacks, handovers with and without arrears, the loss of all nodes, and amendments.

10,000 fresh stories passed. Each part was then taken out by itself:

| Without | The first story that loses or doubles a line |
|---|---|
| The history's list, so that only the trail has one | The 2nd, with rollbacks alone |
| Holding on to what the trail says is owed | The 3rd |
| Correcting a checkpoint's trail | The 26th with the loss of all nodes, and the 6th with amendments |
| The list in `superseded` | None of 60. It takes a further rollback soon afterwards, and has a test of its own |

## Costs

- A draft that is not closed at its first superstep costs one event, and so one barrier. Each record of the loop's is about 40 bytes longer.
- While a draft waits, no [open order](open-orders.md) goes beyond one superstep, since the owners might see it closed at different ones. Stretches go on as before.
- Each batch of the history repeats the list, at 17 bytes for each. Beyond 1,024 that wait at once, the others go by their supersteps, as all did before. That is exact unless a helper's timing differs in a repeat.
- After the loss of all nodes, a replay that hands a draft in at another superstep supersedes the first run, as one with a time stamp does.
