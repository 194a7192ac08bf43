# Keeping deadlines

A node that the scheduler asks for must be gone in 120 s, and a test with real processes found one that took 130 s with no
warning. Each new request had restarted the move under way, so it never ended. We made later requests wait their turn, and a
move that had not ended after 144 s then took under 60 s. That rule stands. The other means described here, such as stopping
the job near a deadline, are now part of [a single controller](one-controller.md) for all resizes.

**The problem.** A campaign with real processes found a release that took 130 s with no warning, and two leavers that took
a second copy with them 100 s early. A million seeds had found neither. Each is now a script in
`tests/scripted/releases_test.cpp`, which failed before its fix. All figures here are the simulator's.

## A stream of reclaimed receivers

The record of seed 31760 shows a drain that was 65 to 100% seeded for 70 s. Every few seconds one of its newcomers was
reclaimed, and the next plan began that share again on the latest arrivals. Shadows were kept; the drain just never
had all of them at once.

| Option | Why not, or why |
|---|---|
| Take on no further newcomers once a drain has been set back | Not built. In that record every survivor was leaving too, so it needed them |
| Commit the part that is ready | Not built. It gives up one layout for each resize |
| Queue a receiver that is reclaimed, like any other late leaver | Chosen. It has 120 s of its own, and the rule was there already |

In the script, a newcomer is reclaimed every 4 s. The drain had not ended after 144 s in 7 of 8 runs, and now ends within 60 s in all.
The price is that such a newcomer is held longer, and its tiles move twice.

The warning used to come only with the answer to `release`. Now it comes whenever the job begins to hurry. That showed
an estimate of over 120 s for a drain of 21 s: a costly tile was counted as if its node had one thread. Our first cure,
capping its share, made a skewed case 31% low.

## The second copy

A recovery gave every tile to the one holder that was staying. A save on one node counts as whole, so the leaver went.
We first meant to leave it a tile, so that an ordinary drain would follow. But a drain onto one node does the same
to a newcomer that joins during it. So the rule is in the saver: no save on one node replaces the kept one, and no leaver
goes, while another node has joined and there is time.

The simulator had allowed any exposure in a job on one node. Its new check failed 68 of 3,000 seeds even with the fix,
which at first spared jobs that had no save yet. Later it found a leaver that waited for a grow, which waited for a queued
leaver, which waited for the first.

## What the exemption hid

The simulator lets a release be late if the wire forces it. We made it list every use, in 40,000 calm seeds. There
were 20, and only one needed the allowance for replay. We read twelve. Most were flaws that the clock had excused, because it
starts again at each demand:

- Leavers that had been drained waited for a save, and none is made during the next drain. They now get one in time.
- A drained coordinator could not hand over, because all who had tiles were leavers. It now may hand over to one.
- A drain onto one node went on alone for 100 s beside idle newcomers. Once it is seen to be late, it takes them on: 128-136 s
  became under 120 in the script.

Seed 500123 had seemed to be a slow wire. But a second demand had added tiles to a drain, and they were pulled last. All receivers
drew on one owner for 77 s while the other's link was idle. Waiting pulls are now spread again: 80 s became 50-56 s in the script.

## No allowance for replay

By now debts were [paid from the first pull](debt.md). In 48 scripted drains of one node onto another, with 45 to 84 s of wire, three
were late, by 6 s at most. So we removed the allowance, and thought that stopping the job was not needed. That was wrong:
9 of about 115,000 calm seeds then failed. All have a few tiles that each take many supersteps to cross.

- **The job now stands still** when its last seeds are on the wire, their debt is deep, and the last chance has come. It is the
  one announced stall, begun earlier. Scripted drains went from 158 to 142 s, and from 121 to 119. An earlier trigger, which also counts the time
  that the seeds still need, was not built: by our arithmetic it would stop the deep shrink with a crash, which needs no stall.
- Seeds were renewed just before the deadline by all receivers at once, each counting on the whole link. Others queued behind
  the drain's save. Either cost the last chance to commit. Neither is done now.

The stop had two flaws of its own. It hung the job when a tile could be pulled only after the next superstep. And early in a drain
the rate says little: for deadlines of a few seconds, a debt of 12 s became a stop of 65 s. It is now made only after 45 s, and for two minutes at most.
It also commits seeds that were taken during the stop without a check, since they have replayed nothing.

**Where it stands.** About 1 calm seed in 2,500 is late, and about 1 in 30,000 by more than the wire explains (17760, 74661, 88488, 117130).
In three of those a second drain follows a first, while a save for the first is still crossing.

Suspending at the deadline would pass every seed, but only because the simulator's disk is not behind its links.

## Smaller things

- **A name and a process.** A request for a node that had just been restarted went to the dead process. A join now gives its
  age, and a receipt its time. Comparing with the time of the loss, our first try, sent away nodes that had been granted afresh.
  Job time starts again when no node is left, so those times are then forgotten.
- **SIGTERM during a join.** The node gave up after 3 s, and its join landed later. It now waits until its deadline.
- **A skewed deadline.** A node that had SIGTERM before it had heard the job's time gave its deadline by its own clock.
  The check for unannounced lateness found that in its first run.
- **A commit behind a write** (423250). Nothing is committed while a write is under way. The end of each write brings a review, so a stream of
  joins cannot starve it.
- **When most have died** no side of a partition has a majority, and the coordinator won by waiting. It now writes how many
  answer it into the record, and a member that more answer takes the role. The script for this had been dropped, and is back.
- **Seed 9012** was the check's fault, as far as can be told without its record: it counted a node that had since been released
  and wiped as holding a copy.
