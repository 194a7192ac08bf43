# Bugs

One page for each bug: how it showed, what caused it, how it was fixed, and which test shows it. The testers and developers whom they mention were language models.

## Open, wholly or in part

The most harmful come first. Each has a test that is expected to fail, unless its line says otherwise.

### A save can be lost

- [Two silent holders that wake after the wait are not used](holders-that-wake-too-late.md).

### A log can get a draft twice, or not at all

- [Beyond 1,024 drafts that wait at once](over-a-thousand-waiting-drafts-go-by-their-supersteps.md).

### A release can be late, or cost a rollback

No saved work is lost. Ask `bellows estimate` first, and take fewer nodes at a time. A *leaver* is a node that has been asked back.

- [Taking 200 of Kestrel's 256 nodes needs over 120 s](kestrels-reclaim-is-too-slow.md), unless the shared disk can take the save in that time.
- [A release that is asked for during an election is late by the election's length](a-deadline-starts-after-an-election.md). It has no test.
- [A crash of the larger rack holds the job for up to 3 s longer than promised](a-lost-rack-holds-the-job.md).
- [A link that barely carries heartbeats can hold the job](a-link-that-barely-works-is-not-found.md) for minutes.
- [A node whose link is slow can be put out](a-slow-link-is-taken-for-a-failing-one.md).
- [A crowded file server can cost a healthy node](a-crowded-file-server-cost-a-healthy-node.md).
- [A full disk gets a healthy node blamed](a-full-disk-gets-a-writers-node-blamed.md), if its kernel writes a large file.
- [A firewall that refuses a node for a moment costs a rollback](a-refused-node-is-lost-at-once.md).
- [A skewed stretch that has grown long holds a leaver](a-skewed-stretch-holds-the-job.md), if only some of its cells have slowed down.
- [A member that becomes slow holds a leaver](a-slow-member-holds-a-leaver.md), and can cost a rollback.
- [A crash in a deep drain can make leavers late](a-crash-makes-a-deep-drain-late.md): by 9 s, on 256 machines.
- [Before a job exists, the estimate for one leaver is a third too low if costs are skewed](sizing-does-not-know-of-costly-tiles.md).
- [Leavers stay while the save cannot be written](leavers-stay-if-the-save-cannot-be-written.md): the shared disk is full or very slow, or the coordinator has died while etcd is away.
- [A leaver that is cut off stays](a-leaver-that-is-cut-off-stays.md) until it can read in JOB that the job no longer needs its copies.
- [With `--together`, srun can hold machines whose nodes have died](srun-can-hold-a-shared-allocation.md).
- [Leavers can be late during several lasting faults](several-sick-nodes-make-leavers-late.md).
- [Leavers can be late if a remaining node has no idle core and falls behind](seeds-that-are-sent-again-wait-behind-a-save.md).
- [A deadline of 30 s can be missed if each sync of etcd's disk takes 2 s](slow-disk-stopped-the-ledger.md).
- [A release costs a rollback if one tile needs over 90 s to cross a link](one-huge-seed-is-waited-for-too-late.md).
- [A running job's estimate for one leaver can be 30% too short](a-running-jobs-estimate-can-be-too-short.md) if costs are skewed.
- [The estimate of a release can be a third too long](an-estimate-can-be-a-third-too-long.md).
- [A notice of 20 s or less can cost a rollback, or be missed after a fault](a-short-notice-does-not-survive-a-fault.md).
- [Nothing is released while the ledger is away](nothing-is-released-without-the-ledger.md). Leavers exit at their deadline.

### A job can stop, or wait for you

Nothing is lost.

- [Every node stages the loop's large files](every-node-stages-the-loops-files.md) if supersteps are short, which can fill the disk. It has no test.
- [Kernels that each empty one scratch folder can stop the job](emptying-a-shared-scratch-folder-stops-the-job.md). It has no test.
- [A signal can interrupt a file call of a copied job's code after `run()`](a-signal-interrupts-an-overseen-call.md). It has no test.
- [A reduction for each member costs the square of their number](per-member-reductions-are-quadratic.md). It has no test.
- [A long call of the time loop holds up a recovery](a-long-call-of-the-loop-holds-a-recovery.md), on nodes of one thread. It has no test.
- [A partition that the coordinator bridges holds the job for minutes](a-bridged-partition-holds-the-job.md).
- [A crawling path between two hosts, or a rack's crawling uplink, is not found](a-crawling-path-is-not-found.md).
- [A newcomer that loses large packets towards one rack joins again and again](an-mtu-is-tested-on-one-path.md).
- [A ledger whose members all restart at new addresses does not return](a-ledger-whose-members-all-moved-is-stuck.md).
- [A partition that begins while JOB is full holds the job until the network is mended](a-lasting-partition-stopped-the-job-for-good.md).
- [A full disk holds a job that prints much or takes snapshots](a-full-disk-holds-a-job-that-writes.md).
- [Check mode hangs if a kernel waits for a thread of `main()`](check-mode-waits-for-mains-threads.md).
- [Over 44 MiB of results in one iteration stop the job](an-iteration-can-outgrow-its-record.md).
- [A change that a kernel put back reached other threads](a-change-that-was-put-back-reached-other-threads.md), if its page cannot be protected.
- [A Python script that runs alone can change what its library in C has allocated](memory-that-still-escapes-the-freeze.md). A job refuses that.
- [A loop that forks or uses the network can heed a library's state unseen](a-dump-hid-a-librarys-state.md). A dump hid that too.
- [In C, a struct's padding gets into the digest](padding-in-c-is-hashed.md), and can stop the job. So can [that of some classes under clang++ 14](clang-hashed-a-byte-of-the-stack.md).
- [If kernels crash on most nodes, the job blames the program](many-crashes-stop-the-job.md), though the machines may be at fault. Resume it on others.
- [A job that has decided to suspend does not notice new nodes](newcomers-are-sent-away-as-not-fitting.md), and releases them.
- [One receiver's full scratch disk can suspend a job that fits without it](a-full-scratch-suspends-a-job-that-fits.md).
- [A spilt copy that cannot be opened for a moment suspends the job](a-copy-that-cannot-be-opened-suspends-the-job.md).
- [On a very busy machine, a crash of the program ends more node processes than it should](a-slow-backtrace-costs-nodes.md).
- [The lock of a machine that lost its power can block a resume](a-node-elsewhere-cannot-be-told-dead-or-alive.md). The message says what to remove.
- [If `amend` runs on a faulty processor, the job can stop and blame healthy nodes](amend-cast-doubt-on-sound-nodes.md).
- [Tiles that wait in `JOB/audits` for another node to check them can take the room that a checkpoint needs](a-wrong-node-went-without-an-audit.md).
- [A shell that was started before a `suspend`, and becomes a node after it, does not resume the job](a-waiting-shell-counts-as-an-old-node.md). Leave out `exec`.
- [During many faults at once, a job can wait too long, or roll back needlessly](rare-waits-and-rollbacks-beside-many-faults.md).
- [A job that has lost all its nodes can wait twice for them, and a few simulated resizes stall](stalls-and-waits-in-fresh-seeds.md).
- [Whoever may write to a site's etcd can hold a job up](what-other-users-can-still-do.md).
- [Whoever may write in a folder can replace an export or a job in it](a-colleague-can-replace-an-output.md)
- [Under Slurm, a new job can wait for good for a node that cannot join](a-new-job-waits-for-a-sick-machine.md)
- [With `--together`, a failure of the first machine stops the job](one-allocation-ends-with-its-first-machine.md)
- [Strangers can read the metrics, and crowd out new connections](strangers-reach-the-metrics.md)
- [Among thousands of nodes, a coordinator that is busy can be deposed](handshakes-choke-the-coordinator.md).
- [A silent listener on a dead node's port blocks a resume](a-silent-listener-blocks-a-resume.md)
- [A statically linked NetCDF stops a correct program](a-static-netcdf-stops-a-correct-program.md). Name its file with `--unchecked`.
- [On NFS 4, snapshots can wait 90 s for a dead machine's lease](snapshots-wait-for-an-nfs-lease.md).
- [A resume may ask for too much memory if a checkpoint outlived its coordinator and a writer](a-checkpoint-notes-old-sizes-of-lists.md).
- [A simulated job can stand still because the simulator's chunks are too large](the-simulators-chunks-can-be-too-large.md).

### A resize can stall a superstep beyond its budget

Each departs from promise 5, and costs only time.

- [A grow to a thousand nodes can stall for just over 2 s](a-thousand-nodes-stall-and-miss-a-save.md).
- [A grow can stall for over 2 s on links that halos already fill](a-grow-on-full-links-stalls.md).
- [A shrink can stall for over 2 s if no core is idle](costly-seeds-stall-a-shrink.md).
- [A deep shrink slows to its new speed before the nodes have gone](a-deep-shrink-slows-before-its-commit.md), by design, and has stalled for 2.2 s beyond that.
- [A save can stall a superstep if no core is idle or memory is short](a-save-can-stall-a-superstep.md), also in a resize.
- [A drain onto a very slow newcomer goes at its speed](a-slow-newcomer-sets-a-drains-pace.md), if no other node can take the tiles.
- [A deadline can force several stalls](a-deadline-can-force-stalls.md), by design, after a warning.
- [Releasing the coordinator stalls a job whose time loop itself computes for seconds in one iteration](a-successor-replays-the-loop-in-one-stall.md).
- [A `--stall-budget` of a second or less can be exceeded if no core is idle](a-small-stall-budget-is-overshot.md).
- [On full links, a handover can stall a superstep for 2.15 s](a-handover-on-full-links-stalls.md).
- [Beside faulty newcomers, a drain's commit can stall for 2.7 s](a-drain-beside-faulty-newcomers-stalls.md).
- [Some stalls and slow recoveries were measured, and never traced](delays-that-are-not-traced.md). Not all have a test.

### Saves can be late

Nothing that was reported is lost, but a crash then has more to compute again.

- [On links of a few Mbit/s, saves can stop for minutes](no-saves-on-thin-links.md) while the job resizes.
- [A late save in a regrow had no warning](a-late-save-in-a-regrow-had-no-warning.md). It has no test.
- [On a full disk, a simulated job saves a little less than its test asks](a-job-in-arrears-is-a-save-short.md).

### A report can mislead

- [Slurm's own words to a batch script are in no log](slurms-own-words-are-not-logged.md)
- [A job that fails on its only node has its last lines only after a resume](a-failure-in-a-skewed-stretch.md).
- [Three calls of the C interface give live values after a failure](three-calls-give-live-values-after-a-failure.md), not zeros.
- [A NaN keeps its sign in some classes](a-nan-in-a-class-keeps-its-sign.md), so digests can differ between builds.
- [A node that fails before it can join is not named in the history](a-node-too-sick-to-join-is-not-named.md). It exits with an error.
- [A faulty node exits with 0 if it is also released, and a leaver exits with 1 if it could not be released](exit-codes-where-promises-collide.md).
- [SIGTERM in a node's first 10 ms kills it](a-signal-before-a-node-has-begun.md), where it should exit with 0.
- [`status` in a snapshot of JOB's volume can show the original](a-volumes-snapshot-was-the-original.md), and `release` can reach it.
- [After two faults, `status` can show a save whose second copy is still being made](a-successor-shows-a-save-that-was-replaced.md).
- [A sick node can be named late, or only as lost](a-sick-node-can-go-unnamed.md).
- [A coordinator that is paused, or whose mount hangs, reports late](a-stuck-coordinator-reports-late.md).

## Closed as limits

No runtime can see or prevent these at a bearable cost. Each page has the argument, and [the manual](../../docs/limits.md) states the limit.

- [A processor that errs once](passing-fault-that-nothing-is-compared-with.md), or [where no audit looks](wrong-node-that-no-audit-meets.md), gives a wrong answer.
- [A rare read deeper than the halo](a-rare-read-beyond-the-halo.md) lands on another cell. One of a corner is stopped, or right.
- [A rare write to a field that is only read](a-kernel-wrote-a-field-that-it-only-reads.md) can be missed where no protection key covers it.
- [Cells of a half-written HDF5 chunk are loaded as zeros](cells-that-were-never-written.md).
- [Events are lost if neither disk nor ledger takes them, and their nodes die](events-that-nothing-can-store-are-lost.md).

## Fixed

They are grouped by the part of Bellows in which they showed. Add a new one at the top of its group.

### Resizes, releases and stalls

- [A steady stream of reclaims stopped the job](a-stream-of-reclaims-stops-the-job.md)
- [A stripped program could stall a release for one kernel's time](a-stripped-program-stalls-a-release.md)
- [A leaver waited for a checkpoint that nobody had ordered](a-leaver-waited-for-a-checkpoint-that-nobody-ordered.md)
- [After a deep shrink, the first newcomers waited for the last](a-regrow-with-a-crash-is-slow.md)
- [One late superstep slowed a whole grow](one-late-superstep-slowed-a-whole-grow.md)
- [`release --any` spared a preemptible coordinator](release-any-spares-a-preemptible-coordinator.md)
- [Leavers waited for a checkpoint that a later save had made needless](leavers-waited-for-a-needless-checkpoint.md)
- [One crash made the coordinator segfault in the planner](one-crash-killed-the-planner.md)
- [A standstill was charged a drain's usual wait](a-standstill-was-charged-the-usual-wait.md)
- [A leaver was reported released just after a loss had left the save with one copy](a-leaver-was-reported-just-after-a-loss.md)
- [Beside a slow store, a leaver with no copies was never released](a-leaver-that-wrote-a-part-was-not-released.md)
- [Tiles were committed to a newcomer that was already suspected dead](a-commit-went-to-a-suspect.md)
- [One costly tile made its node seem three times as fast](a-cooling-tile-made-its-node-seem-fast.md)
- [A leaver that was cut off exited a moment after its deadline](a-cut-off-leaver-exited-a-moment-late.md)
- [In a shrink, a debt and a save together stalled the first superstep at the new size](a-debt-and-a-save-stalled-the-switch.md)
- [A drain waited for a newcomer that crawled or hung](a-drain-waited-for-its-only-newcomer.md)
- [A joining node that was cut off left a moment after its deadline](a-joining-node-left-a-moment-late.md)
- [A commit that was a little late missed its boundary, and cost a release a whole superstep](a-late-commit-missed-its-boundary.md)
- [A leaver was late with no warning, if the ledger went after its drain](a-late-release-had-no-warning.md)
- [A leaver that had already gone was reported released](a-leaver-that-had-gone-was-called-released.md)
- [Twice, a leaver was kept for nothing](a-leaver-was-kept-for-nothing.md)
- [A leaver whose scratch disk was full held up the save that was to free it](a-leaver-with-a-full-disk-held-up-its-save.md)
- [In a shrink, a light phase was held for as long as a heavy one](a-light-phase-stalls-in-a-shrink.md)
- [A move was checked while the loop only read cells](a-move-was-checked-while-the-loop-read-cells.md)
- [A newcomer's first spot check stalled a superstep](a-newcomers-spot-check-stalled-a-superstep.md)
- [A committed drain missed its boundary](a-committed-drain-missed-its-boundary.md)
- [A costly tile made its leaver late](a-costly-tile-made-its-leaver-late.md)
- [A leaver with no tiles was killed](a-leaver-with-no-tiles-was-killed.md)
- [A drain was planned again without its newcomer](a-drain-was-planned-again-without-its-newcomer.md)
- [Moving copies held up the next save](moving-copies-held-up-the-next-save.md)
- [Balancing left preemptible nodes idle, or far too full](balancing-misjudged-preemptible-nodes.md)
- [Spot checks tripled a superstep](spot-checks-tripled-a-superstep.md)
- [A spot check counted as a tile's cost](a-spot-check-counted-as-a-tiles-cost.md)
- [A recovery filled preemptible nodes with cheap tiles](a-recovery-filled-preemptible-nodes.md)
- [The estimate of a queued release left out its wait](a-queued-release-counted-no-wait.md)
- [A release had no last resort](a-release-needed-supersteps.md)
- [A release cost a rollback if very short supersteps suddenly grew long](a-stretch-cannot-be-cut-short.md)
- [In a shrink, a save that spilled stalled a superstep for as long as the disk took](a-save-that-spills-stalls-a-shrink.md)
- [In a shrink, storing a small frame waited for a whole spill](storing-a-frame-waits-for-a-spill.md)
- [Leavers stayed for ever, because one owner of the save had gone](a-save-whose-owner-had-gone-was-not-written.md)
- [A short notice cost the save, though no node died](a-short-notice-ended-the-wait-for-the-save.md)
- [With `--release-within 3`, a drain was given up after 0.7 s](a-short-notice-was-spent-on-margins.md)
- [After one long kernel, a switch stood still for as long again](a-standstill-after-a-long-kernel.md)
- [A suspension waited for its superstep until the leavers were killed](a-suspension-waited-past-the-deadline.md)
- [The warning of a late release named one leaver of many](a-warning-named-one-leaver-of-many.md)
- [Leavers were late because another checkpoint kept the save off the disk](another-checkpoint-kept-the-save-off-the-disk.md)
- [A release's estimate was a third too high under a skewed load](estimates-ran-high-under-skew.md)
- [A leaver that nobody could release stayed for ever](leaver-outlived-its-deadline.md)
- [Leavers stayed for as long as a recovery waited for the ledger](leavers-stayed-while-a-recovery-waited.md)
- [Leavers waited for the end of a long iteration](leavers-waited-for-the-end-of-an-iteration.md)
- [Tile lists counted for nothing when a job was fitted onto fewer nodes](lists-counted-for-nothing.md)
- [Many requests to release were granted again and again](many-releases-were-granted-twice.md)
- [Moving tiles took the kernels' processor time, and nothing bounded that](moving-bytes-stalls-supersteps.md)
- [Behind a short queue, a grow's seeds starved the halos](seeds-starved-the-halos-behind-a-short-queue.md)
- [A shrink took the survivors over their memory](shrink-overran-memory.md)
- [With long supersteps a drain ended in a rollback, where standing still would do](slow-drain-ends-in-a-rollback.md)
- [Without saves, or without the ledger, a release could be late](some-releases-have-no-last-resort.md)
- [A second brake could name a superstep beyond a cut stretch's end](a-second-brake-could-name-a-step-beyond-the-end.md)
- [`release --any` took a stable spare before preemptible nodes](release-any-took-a-stable-spare-first.md)
- [`release --names` answered for an earlier node of that name](a-release-answered-for-an-earlier-node.md)
- [Leavers went before a repair had ended](leavers-went-in-mid-repair.md)
- [While the loop read cells, a waiting newcomer held a leaver](a-waiting-newcomer-holds-a-leaver.md)
- [A copy that waited its turn was taken for stuck](a-copy-that-waited-was-taken-for-stuck.md)

### Saves, and where their copies lie

- [A save was reported though one rack, host or preemption could take it](a-save-was-reported-that-one-fault-could-take.md)
- [Both copies stayed on one rack or host while the other's nodes were on probation](copies-stay-off-nodes-on-probation.md)
- [A time loop that got its process killed took every node, and the save](a-killed-loop-takes-every-node.md)
- [Five gaps in the rule of the second place](five-gaps-in-the-second-place.md)
- [Late leavers spent their notice on seeds, and were killed with the save](late-leavers-were-killed-with-the-save.md)
- [A cancelled job spent its last 30 s waiting for an iteration](a-cancelled-job-waited-for-an-iteration.md)
- [Nodes with no coordinator ended with the save unwritten](nodes-ended-with-the-save-unwritten.md)
- [A container that started beside a full JOB counted as a host of its own](a-full-folder-split-one-host-in-two.md)
- [Two damaged copies of a frame were blamed on the program](two-damaged-frames-were-blamed-on-the-program.md)
- [`timeout`'s one interrupt counted as two](timeouts-one-interrupt-counted-as-two.md)
- [`run` ignored SIGTERM while nobody read its output](run-ignored-sigterm-while-it-printed.md)
- [`status` showed a save that one loss would have taken](status-showed-a-save-with-one-copy.md)
- [A save counted a copy that was damaged](a-save-counts-a-copy-whose-damage-is-unseen.md)
- [A repair put both copies in one rack, and the warning came late](a-repair-gives-up-racks-in-silence.md)
- [A save lay only on preemptible nodes, and nothing said so](a-preemptible-save-was-not-exposed.md)
- [Two containers of one machine counted as two hosts](two-containers-counted-as-two-hosts.md)
- [One small node left both copies of a tile on preemptible nodes](one-small-node-leaves-copies-preemptible.md)
- [One small node left both copies of a tile in another rack](one-small-node-cost-a-rack-its-save.md)
- [Nothing ordered a finished copy before the tile's next write](an-expired-pin-ordered-nothing.md)
- [One node's damaged copies held up every leaver](damaged-copies-held-every-leaver.md)
- [A small rack kept its own copies, because a large one had to](a-small-rack-kept-its-own-copies.md)
- [A node aborted on a pull that it had put off, and no longer needed](a-copy-that-had-come-was-pulled-again.md)
- [A sound save was shown with one copy](a-later-tally-struck-out-the-keepers.md)
- [A damaged copy let a leaver go early](damage-let-a-leaver-go-early.md)
- [Many preemptible nodes kept each other's copies, though the others had room](many-preemptible-nodes-kept-each-others-copies.md)
- [Nothing bounded a save that had stopped getting on](nothing-bounded-a-save-that-stood-still.md)
- [On uneven racks, both copies of a tile were on preemptible nodes](racks-outrank-preemption.md)
- [A save in one rack was reported after a grow into another](a-late-second-copy-was-reported-after-a-grow.md)
- [An untried spare was made a keeper](an-untried-spare-is-made-a-keeper.md)
- [A deadline took the second copy of a save](a-deadline-took-the-second-copy.md)
- [An ordinary drain put more than three minutes of work at risk](a-drain-put-more-than-three-minutes-at-risk.md)
- [Both copies of a tile were on preemptible nodes, though the core had room](an-extra-kept-another-extras-copies.md)
- [An extra waited for keepers that had dropped the cut](an-extra-waited-for-keepers-that-had-dropped-the-cut.md)
- [A node that joined again brought back copies that nobody had checked](a-node-brought-back-unchecked-copies.md)
- [A save that was long gone hid the one that the nodes kept](a-save-long-gone-hid-the-kept-one.md)
- [A save was reported after one of its holders had left](a-save-was-reported-after-its-holder-had-left.md)
- [`status` showed a save that the history never mentioned](a-save-was-shown-but-never-logged.md)
- [A silent spare cost a checkpoint for every save](a-silent-spare-cost-a-checkpoint-for-every-save.md)
- [A job that had stopped on a full disk made no saves, and two losses minutes apart took its last](a-stopped-job-made-no-saves-on-a-full-disk.md)
- [Both copies of a tile could be in one rack, or on one host, unannounced](both-copies-in-one-place.md)
- [Drains in a row, or a leaver while etcd was away, stopped all saves](drains-starved-saves.md)
- [Suspensions that failed one after another stopped saves](failing-suspensions-stopped-saves.md)
- [After a deadline, one loss took a superstep that was still called saved](one-loss-after-a-deadline-dropped-the-save.md)
- [On a full disk, a program that prints made no saves, and its leavers were held](output-on-a-full-disk-stops-saves.md)
- [Beside many faults at once, a save was lost, and another was shown while one loss would take it](rare-lost-saves-beside-many-faults.md)
- [Saves stopped while a grow was slowed for the kernels' sake](saves-stopped-in-a-slowed-grow.md)
- [Copies that a file server had refused counted as saved](spill-refused-at-close.md)
- [One unreadable file on a scratch disk cost the whole save](unreadable-spill-file.md)
- [A save took the room that live frames needed](a-save-took-the-frames-room.md)
- [Both copies of a tile lay on one host, in one rack, or on preemptible nodes](both-copies-lay-in-one-place.md)
- [Spares that keep copies brought five faults of their own](spare-keepers-had-holes.md)
- [Saves stopped while coordinators were released in turn](handovers-stopped-saves.md)

### Losses, partitions and coordinators

- [Eight preemptions within one superstep failed the job](preemptions-in-a-trickle-fail-the-job.md)
- [A successor kept an earlier coordinator's clock](a-successor-kept-an-earlier-clock.md)
- [A handover waited for a hung JOB](a-handover-waited-for-a-hung-job-folder.md)
- [After an even split, the save went to JOB too late for a leaver](a-rescue-began-too-late-for-a-leaver.md)
- [Holders were taken for dead because JOB had been away](an-outage-of-job-silenced-the-holders.md)
- [Holders that had saved on, unreported, were not waited for](holders-of-a-later-save-were-ignored.md)
- [After two losses, a newcomer with the last copy of a tile was released](a-released-newcomer-had-the-last-copy.md)
- [A holder showed no life while it rejoined, and the save was given up](a-rejoining-holder-showed-no-life.md)
- [One lost save was waited for twice, and past a leaver's deadline](one-save-was-waited-for-twice.md)
- [On thin links, an iteration's results blocked a recovery or a handover](an-iterations-results-block-the-job.md)
- [A newcomer that was asked back ended a job that was cut off](a-reclaimed-newcomer-ended-a-cut-off-job.md)
- [A suspension gave up work for the sake of a long kernel](a-suspension-gave-up-work-for-a-long-kernel.md)
- [Holders in a long kernel showed no life](holders-in-a-long-kernel-showed-no-life.md)
- [A namesake hid a living holder](a-namesake-hid-a-living-holder.md)
- [A full disk hid living holders](a-full-disk-hides-living-holders.md)
- [A recovery did not ask leavers that had just left the tree](a-leaver-out-of-the-tree-was-not-asked.md)
- [An old save was preferred to a far newer checkpoint](an-old-save-beat-a-newer-checkpoint.md)
- [After one loss, a job stood for a minute with its repair done](a-checkpoint-held-up-a-repair.md)
- [In an even split, the two halves deposed each other for ever](an-even-split-was-a-duel.md)
- [A silent rack took two or three failure timeouts to find](a-silent-rack-took-several-timeouts.md)
- [A node that had been fenced off left with the last copy](a-fenced-node-left-with-the-last-copy.md)
- [Of two nodes, a coordinator that has set itself aside is waited for as if it were cut off](a-coordinator-that-set-itself-aside-is-waited-for.md)
- [In a job of over nine nodes, a dead coordinator was waited for](a-dead-coordinator-was-waited-for.md)
- [A node was evicted with the last copy, on the word of a holder that had fallen silent since](a-holder-was-counted-on-after-it-fell-silent.md)
- [A leaver that was cut off with the last copy was not waited for, if the job knew of its deadline](a-known-leaver-is-not-waited-for.md)
- [A leaver that was cut off left while the job was waiting for its copies](a-leaver-believed-an-earlier-recovery.md)
- [A leaver brought its copies back only three times](a-leaver-brings-its-copies-back-only-three-times.md)
- [A leaver that came back went with the last copy](a-leaver-that-came-back-went-with-the-last-copy.md)
- [A leaver that was counted as lost took its copies along](a-leaver-that-was-counted-as-lost-took-its-copies-along.md)
- [A node that could reach nobody gave up everybody's save](a-minority-gave-up-the-save.md)
- [A newcomer whose connections were refused deposed a healthy coordinator](a-newcomer-deposed-a-healthy-coordinator.md)
- [A recovery gave tiles to a node that had gone, and never ended](a-recovery-gave-tiles-to-a-node-that-had-gone.md)
- [A new coordinator waited for a node that was lost long before](a-successor-waited-for-an-old-loss.md)
- [A node was put out just as the other holder of its tiles died](an-eviction-landed-as-the-other-holder-died.md)
- [A recovery waited for a node that was lost long before](an-old-loss-holds-up-a-later-recovery.md)
- [A leaver that heard nobody left with the last copy of a save](cut-off-leaver-took-the-last-copy.md)
- [Newcomers that had crashed long ago made one later loss stop the job](dead-newcomers-failed-the-job.md)
- [An eviction that had waited for the ledger took the last copy](eviction-outwaited-the-other-copy.md)
- [Half of a job was counted as lost just as its links healed](half-a-job-was-lost-as-it-healed.md)
- [Leavers took the last copy of a save](leavers-took-the-last-copy.md)
- [Two leavers were put out with the save just as a partition healed](leavers-were-put-out-as-a-partition-healed.md)
- [A node that was lost during `suspend` resumed the job by itself](lost-node-undoes-suspend.md)
- [Nodes that came and went kept a recovery waiting for good](nodes-that-came-and-went-kept-a-recovery-waiting.md)
- [A stop that all nodes had died in ended the next run](old-stop-ended-the-next-run.md)
- [A node that was paused on another machine was taken for dead](paused-node-was-taken-for-dead.md)
- [The save was given up though its holder was back, or about to be](the-save-was-given-up-though-its-holder-was-near.md)
- [Living nodes were put out together, and the save with them](trials-evicted-both-copies.md)
- [A save was given up though its holders lived](living-holders-were-given-up.md)
- [A short partition cost the save, though no node died](a-majority-gave-up-the-save.md)
- [A new coordinator suspended the job inside an iteration](a-new-coordinator-suspended-inside-an-iteration.md)
- [A coordinator that alone was cut from the ledger held the job](a-coordinator-cut-from-the-ledger-keeps-its-role.md)

### Sick nodes and links

- [A node that was ten times as slow was never relieved](a-slow-node-is-never-relieved.md)
- [A newcomer whose bulk network was dead joined again and again](a-dead-bulk-network-let-a-newcomer-return.md)
- [The loss of one rack or host was blamed on the program](a-dying-rack-was-blamed-on-the-program.md)
- [A kernel that got its process killed took owner and keeper in a resize](a-killed-kernel-took-owner-and-keeper.md)
- [One host's full scratch disk failed the job](one-hosts-full-scratch-fails-the-job.md)
- [A coordinator's dead card drove all others away](a-coordinators-dead-card-drives-all-away.md)
- [One sick mount blocked a resume](one-sick-mount-blocks-a-resume.md)
- [A coordinator whose link crawled left without being named as sick](a-crawling-coordinator-left-unnamed.md)
- [A coordinator whose link crawled stood down with the last copy](a-crawling-coordinator-took-the-last-copy.md)
- [A node with a full scratch disk was never named, if few saves spilled](a-full-scratch-disk-was-never-named.md)
- [A kernel that hung during a recovery made a leaver late](a-hung-kernel-held-up-the-last-resort.md)
- [A kernel that hung on one node was waited for without end](a-hung-kernel-was-waited-for-without-end.md)
- [A node whose mount or memory failed before it joined never exited](a-joiner-with-a-hung-mount-never-exits.md)
- [A node whose mount hung kept a finished job from ending](a-judge-whose-mount-hung-held-the-end.md)
- [A node that was lost while its kernel hung was never named, and stayed](a-lost-node-with-a-hung-kernel-stays.md)
- [A node whose mount took small files, but no part, was never named](a-mount-that-failed-only-parts-was-kept.md)
- [A healthy newcomer was sent away after a drain](a-newcomer-was-blamed-for-a-drains-pace.md)
- [After eight retirements, a ninth hung kernel holds the job](a-ninth-hung-kernel-holds-the-job.md)
- [A node was called sick and lost, and worked on](a-node-was-called-sick-and-worked-on.md)
- [A pause of the whole job disarmed the kernel timeout](a-pause-disarmed-the-kernel-timeout.md)
- [A sick node or a leaver went just as its partner died](a-sick-node-or-a-leaver-went-as-its-partner-died.md)
- [A sick node with the last copy ran out of time in a wait for another node](a-sick-node-ran-out-of-time-in-a-wait-for-another.md)
- [A network that lost only large packets stopped saves and releases](chunks-lost-for-ever.md)
- [Newcomers behind a firewall blocked drains and recoveries](firewalled-newcomers-block-drains.md)
- [A store that was almost full, or slow for all, got healthy nodes retired](full-or-slow-store-retired-healthy-nodes.md)
- [One hung thread ended all saves, and nobody was named](hung-copy-thread.md)
- [A disk that hung took the nodes down one by one, through their own log](hung-disk-stopped-nodes-through-their-log.md)
- [A newcomer whose kernel hung held the whole job still](hung-newcomer-stalled-a-drain.md)
- [A job waited for good once about half of its nodes were sick](many-sick-nodes-stop-the-job.md)
- [After a few sick nodes, one more fails the job](one-more-sick-node-fails-the-job.md)
- [In a job of two nodes, one whose kernel fails was put out with no checkpoint](one-of-two-is-put-out-with-no-checkpoint.md)
- [One node whose connections were refused evicted the whole job](refused-connections-evicted-the-job.md)
- [A sick node was put out with a save that the history did not have](save-missing-from-the-history.md)
- [A coordinator with a failing disk holds a suspension if all other nodes are leaving](sick-coordinator-among-leavers.md)
- [A newcomer whose kernel threw held up releases, and had the job suspended](throwing-newcomer-held-up-releases.md)
- [Two hung kernels counted as "most nodes" for good, if the job was small for a moment](two-hangs-counted-as-most-nodes.md)
- [Two nodes that fall sick together fail the job](two-sick-nodes-fail-the-job.md)
- [A node that was fenced off while its mount hung kept its machine](a-fenced-node-with-a-hung-mount-stayed.md)
- [While the job waited for silent nodes, a healthy one was said not to keep up](a-wait-for-silent-nodes-blamed-a-receiver.md)
- [One node's firewall drove healthy nodes away](a-firewall-drove-healthy-nodes-away.md)
- [One node's full scratch disk failed the job](one-full-scratch-failed-the-job.md)
- [Newcomers with a broken network got a healthy worker evicted](broken-newcomers-evicted-a-healthy-worker.md)
- [The request that was to relieve a hung node was made only once](a-lost-relief-was-not-replaced.md)

### Audits and wrong nodes

- [An inquiry found the wrong node, and the job did not name it](an-inquirys-findings-were-not-used.md)
- [A wrong node's lines outlived their replay](a-wrong-line-outlived-its-replay.md)
- [A drain replaced the only save from before a dispute](a-drain-replaced-the-save-that-a-dispute-needed.md)
- [A node with no room for one more tile was never audited, in a job without saves](a-full-node-without-saves-was-not-audited.md)
- [A node that was left alone replaced its good sample by a wrong one](a-lone-node-replaced-its-good-sample.md)
- [A node turned wrong and then died, and no reduction showed it](a-node-turned-wrong-and-died.md)
- [A node turned wrong, all nodes were lost, and its results stayed in the checkpoint](a-resume-was-not-compared.md)
- [A spot check caught a slip, a healthy node was blamed, and the job finished](a-spot-check-blamed-a-healthy-node.md)
- [A trifling superstep stood in for the audit of a wrong kernel](a-trifle-stood-in-for-the-audit.md)
- [A wrong node that had worked before was taken for a newcomer, and the job finished wrong](a-wrong-node-that-came-back-was-taken-for-new.md)
- [A wrong node that was alone at a suspension was never audited](a-wrong-node-that-is-alone-at-a-suspension.md)
- [`amend` on a machine that computed wrongly approved that machine's work](amend-cleared-its-own-machine.md)
- [An amendment, a halt or a full node let a wrong node's work go unaudited](amend-halts-and-full-nodes-escaped-the-audit.md)
- [A job was suspended for an audit whose file had been withdrawn](an-audit-was-owed-for-a-file-that-had-gone.md)
- [An old ledger forgot that a wrong node had worked, and the job finished wrong](an-old-ledger-forgot-who-had-worked.md)
- [Audits took a node with large tiles over its memory](audits-took-nodes-over-their-memory.md)
- [The last audit could be left out, and a wrong node's results then stood](last-audit-could-be-left-out.md)
- [Nodes of one wrong machine cleared each other](nodes-of-one-host-cleared-each-other.md)
- [A difference that had been seen could be forgotten, and the job then finished with a wrong digest](open-dispute-could-be-forgotten.md)
- [A node turned wrong and was lost, and its results stayed in the save](replay-was-not-compared.md)
- [A newcomer that had just been caught was given the same tiles unchecked](seed-was-committed-unchecked.md)
- [A job saw two nodes differ, and finished with a wrong digest all the same](seen-difference-was-only-a-warning.md)
- [A drain that was short of time let wrong nodes through](shortcut-let-wrong-nodes-through.md)
- [During an audit, the coordinator's traffic grew with the number of nodes](the-audits-cost-grew-with-the-job.md)
- [Two nodes that had differed from each other were suspended again and again](two-challengers-were-suspended-without-end.md)
- [A slip or a difference that a node had seen died with it](what-a-node-had-seen-died-with-it.md)
- [A node that had been found wrong resumed the job alone](wrong-node-resumed-the-job-alone.md)
- [A node that computed wrongly was never caught, unless one of its tiles moved](wrong-node-was-caught-only-in-a-move.md)
- [A sick machine under another name was its own second opinion](a-sick-machine-was-its-own-second-opinion.md)

### Checkpoints and the history

- [A checkpoint's large index was written, and then called damaged](a-large-index-was-written-and-not-read.md)
- [A stopping job trusted a checkpoint that it had condemned](stop-trusted-a-condemned-checkpoint.md)
- [A damaged frame made the coordinator order checkpoints without a pause](a-damaged-frame-spun-the-coordinator.md)
- [The coordinator aborted when a checkpoint began on a save that was being withdrawn](a-checkpoints-cut-was-dropped-as-it-began.md)
- [A checkpoint that proved damaged still stood in for cut-off holders](a-damaged-checkpoint-excused-the-holders.md)
- [A flipped bit in the settings gave a wrong answer](the-settings-had-no-checksum.md)
- [A history that was deleted under its writer was never missed](a-purged-history-was-never-missed.md)
- [A purge of `JOB/program` kept a running job from writing anything](a-purged-program-stopped-all-writes.md)
- [A history that was emptied under its writer passed `verify`](an-emptied-history-passed-verify.md)
- [A history that was replaced by a copy swallowed all later output](a-replaced-history-swallowed-the-output.md)
- [Checkpoints were late on a store that could keep up](a-rest-made-checkpoints-late.md)
- [A leaver's part went to a node whose mount hung](a-part-went-to-a-node-that-hung.md)
- [A suspension that the disk refused made the coordinator spin](a-refused-suspension-spun-the-coordinator.md)
- [A damaged frame kept a job from ending](a-damaged-frame-kept-a-job-from-ending.md)
- [A checkpoint's part that was one byte short could look whole](a-part-one-byte-short-looked-whole.md)
- [Another job's checkpoint or history was taken for the job's own](another-jobs-parts-were-taken.md)
- [A checkpoint waited for ever on a sick node](a-checkpoint-waited-for-a-sick-node.md)
- [One call that hung on a full disk stopped all checkpoints](a-clean-up-that-hung-stopped-checkpoints.md)
- [A checkpoint that had been given up was kept instead of a good one](a-disowned-checkpoint-was-kept-instead.md)
- [A warning said that the history lacked supersteps which it had](a-false-gap-in-the-history.md)
- [A job was set back just as its disk got room](a-job-stops-just-as-its-disk-gets-room.md)
- [A late coordinator left before it had logged its checkpoint](a-late-coordinator-left-before-it-had-logged-its-checkpoint.md)
- [A coordinator whose mount had healed never finished its checkpoint](a-manifest-was-never-tried-again.md)
- [On a full disk, a node that misread was believed](a-misreader-was-believed-on-a-full-disk.md)
- [A checkpoint that had been reported went missing from the history](a-checkpoint-went-missing-from-the-history.md)
- [On a node, a stale cache seemed fresh](a-stale-cache-seemed-fresh.md)
- [A checkpoint was restored into another tiling](checkpoint-of-another-tiling-was-restored.md)
- [A checkpoint waited for as long as resizes held up a save](checkpoint-waited-behind-a-slow-save.md)
- [Damage to the history was silent, and damage to the final status locked the job](damage-to-the-history-was-silent.md)
- [A full disk left gaps in the history](full-disk-left-gaps-in-the-history.md)
- [A full disk made a job exit with the only copies of its work](full-disk-threw-the-save-away.md)
- [To make room, the job deleted its only good checkpoint](good-checkpoint-was-deleted-for-room.md)
- [After a power cut, the history had the coordinator as lost](history-loses-a-living-node.md)
- [The history trusted a second fsync, and output was lost](history-trusted-a-second-fsync.md)
- [Checkpoints that hung kept new nodes out of a running job](hung-checkpoints-kept-nodes-out.md)
- [With every checkpoint damaged, the job started again by itself](job-started-again-by-itself.md)
- [When all nodes were reclaimed, one bad mount blocked the last checkpoint](one-bad-mount-blocked-the-last-checkpoint.md)
- [One folder that could not be read hid every checkpoint](one-unreadable-folder-hid-every-checkpoint.md)
- [Every rollback restarted the checkpoint, so none ever ended](rollbacks-restarted-the-checkpoint.md)
- [A new coordinator took a written part for lost, and rolled back](successor-took-a-written-part-for-lost.md)
- [The job's end was written only once](the-end-was-written-only-once.md)
- [On NFS 4, a takeover waited for the dead machine's lease](a-takeover-waited-for-an-nfs-lease.md)
- [One damaged frame made `suspend` and `checkpoint` fail](a-damaged-frame-defeated-suspend.md)
- [Pruning trusted a checkpoint whose bytes had changed](pruning-trusted-changed-bytes.md)
- [Pruning counted a checkpoint with a cut part as one of the two](pruning-counts-a-cut-checkpoint.md)
- [On NFS, a power cut could take back lines that `events` had printed](a-power-cut-took-back-events-on-nfs.md)

### Snapshots and exports

- [A folder that was still there counted as removed](a-folder-that-was-still-there-counted-as-removed.md)
- [`verify` passed a movie that no viewer opens](verify-passes-a-broken-movie.md)
- [A snapshot whose parts were spoilt after a later save was given up](snapshot-spoilt-after-a-later-save.md)
- [`export` replaced the job's own input](export-replaced-the-jobs-input.md)
- [A Python record with a member of no length failed its snapshot](a-member-of-no-length-failed-a-snapshot.md)
- [Damage to an export went unnoticed](an-export-has-no-checksum.md)
- [A damaged export was loaded through a virtual dataset](a-virtual-dataset-hid-a-damaged-export.md)
- [A restored job published a later program's half-made snapshot, and then no other](a-restore-published-a-later-programs-parts.md)
- [After `chmod -R`, a job set its own snapshots aside](chmod-set-a-jobs-own-snapshots-aside.md)
- [Setting aside destroyed snapshots that were linked back](setting-aside-destroyed-linked-snapshots.md)
- [Snapshots that were given up missed an amendment](snapshots-that-were-given-up-missed-an-amendment.md)
- [An export whose end had become zeros was loaded](a-destroyed-seal-passed-for-none.md)
- [Setting snapshots aside left empty files in their name](setting-aside-left-empty-snapshots.md)
- [`lost+found` was taken for a series](lost-and-found-was-taken-for-a-series.md)
- [A series that moved to another disk stopped the job](a-series-that-moved-stopped-the-job.md)
- [`export` wrote over the job's own snapshot, or a link](export-wrote-over-the-jobs-own-files.md)
- [An emptied `movie.xdmf` went unseen](an-emptied-movie-goes-unseen.md)
- [Records were exported as bytes](records-were-exported-as-bytes.md)
- [A width of 1 lost its axis in snapshots](a-width-of-one-lost-its-axis.md)
- [A backup missed a snapshot that was still being made](a-backup-missed-a-snapshot-in-the-making.md)
- [The globals in a snapshot or an export were a step ahead of its cells](a-files-globals-were-a-step-ahead.md)
- [A resume overlooked a snapshot that was cut short or lost](holes-in-the-check-of-a-resume.md)
- [A snapshot of tile lists was gathered on one node, and killed it](a-snapshot-of-lists-was-gathered-on-one-node.md)
- [A snapshot or an export that was spoilt in the making was published](a-spoilt-draft-was-published.md)
- [A damaged plan of an export was opened, though a field had no place in it](an-exports-plan-could-lack-an-offset.md)
- [A snapshot was given up because a deputy and its owner both wrote a part](deputy-and-owner-wrote-different-files.md)
- [`export` broke its word in three ways](export-broke-its-word.md)
- [`export` passed over a missing checkpoint without a word](export-passed-over-a-missing-checkpoint.md)
- [`export` and `report` passed over damage, and exited with 0](export-past-damage-succeeded.md)
- [`export` took a job that was silent for a moment for one that had stopped](export-took-a-silent-job-for-a-stopped-one.md)
- [A coordinator that woke late cut the movie](late-coordinator-cut-the-movie.md)
- [A writer that woke late could spoil a published snapshot or export](late-writer-spoils-a-published-file.md)
- [One failed read made `export` write an older step](one-failed-read-exported-an-older-step.md)
- [One of two snapshots of a superstep went missing](one-series-of-a-superstep-went-missing.md)
- [The snapshot at the step of an amendment could vanish without a word](snapshot-lost-at-the-step-of-an-amendment.md)
- [A snapshot was written, but never reported](snapshot-was-never-reported.md)
- [Snapshots were given up for a leaver, some without a word](snapshots-given-up-for-a-leaver.md)
- [Snapshots starved the checkpoint](snapshots-starved-the-checkpoint.md)
- [A full /dev/shm, or moving the snapshots away, stopped the job](snapshots-stopped-the-job.md)
- [A series of snapshots on another disk stopped the job](a-series-on-another-disk-stopped-the-job.md)
- [On NFS, snapshots were published with zeros in them](zeros-in-snapshots-on-nfs.md)
- [A snapshot of many small writes was taken for a hung disk](small-writes-were-taken-for-a-hung-disk.md)

### The ledger

- [The record of a job with the most tiles could be written, but not read](the-largest-record-could-not-be-read.md)
- [Hundreds of newcomers crowded the coordinator out of the ledger](newcomers-crowd-the-ledger.md)
- [A member that was gone for good kept the ledger from being founded a third time](a-departed-member-blocks-a-second-refounding.md)
- [The ledger did not return after all its machines had restarted](a-restarted-ledger-did-not-return.md)
- [A ledger whose scratch folder was cleared never returned](a-ledger-in-cleared-scratch-never-returned.md)
- [After a handover on a full disk, a claim to be coordinator could be too large for the ledger](a-claim-was-too-large-for-the-ledger.md)
- [A member of the ledger was announced before it had caught up](a-ledger-member-was-announced-too-early.md)
- [A member of the ledger could not start on the disk that it had before it was replaced](a-replaced-ledger-member-could-not-come-back.md)
- [A private ledger never started again, or never ended](a-ledger-that-never-started-or-never-ended.md)
- [A job whose ledger was empty waited for ever for its first size](empty-ledger-waited-for-the-first-size.md)
- [A private ledger that had once been full took no write again](full-private-ledger-stayed-full.md)
- [A second member that failed to start took the ledger down](a-failed-second-member-took-the-ledger-down.md)
- [The ledger never returned after two of its three members had lost their disks](two-lost-disks-ended-the-ledger.md)

### A node's process, memory and connections

- [ThreadSanitizer's report of a race hung the node](a-report-of-a-race-hung-the-node.md)
- [A trap that a kernel had lifted fired in the runtime](a-lifted-trap-fired-later.md)
- [A `multiprocessing.Pool` in `main()` hung a node](a-pool-in-main-hung-a-node.md)
- [A node with no memory aborted as it set up libcurl](a-node-without-memory-aborted-in-libcurl.md)
- [The watchdog's last line was lost if the log was slow](the-watchdogs-last-line-was-lost.md)
- [A shared library with a marked function crashed the program as it was loaded](a-marked-library-crashed-the-loader.md)
- [A spot check took fifty times a flat tile's memory](a-spot-check-outgrew-the-memory.md)
- [A want of memory in the compressor was taken for a bug, or for damage](a-want-of-memory-in-zstd-was-taken-for-a-bug.md)
- [Three common settings of a machine or a job script kept a job from starting](common-settings-kept-a-job-from-starting.md)
- [Copies of large tiles took a node over its memory, now and then](copies-of-large-tiles-took-a-node-over-its-memory.md)
- [SIGTERM killed a node that had only just been started](early-sigterm-killed-a-node.md)
- [A very large halo killed the node that had to send it](face-too-large-to-send.md)
- [No connection was made over a round trip of 0.9 s](long-round-trip-never-connected.md)
- [Bytes that were lost while the job stood still were never asked for again](lost-chunks-were-not-asked-for-while-the-job-stood.md)
- [A node that was added from outside a container died at once](node-added-from-outside-a-container-died.md)
- [A node's process stayed after its release, or ignored SIGTERM](node-outlived-its-release.md)
- [Orders piled up for a newcomer that hung, until working nodes ran out of memory](orders-piled-up-for-a-hung-newcomer.md)
- [Floating-point traps that main() set killed the runtime's own threads](traps-crashed-the-runtime.md)
- [With no limit on the stack, kernels had only 2 MiB of it](unlimited-stack-shrank-kernels.md)
- [A wrapper script without `exec` kept signals from the node](wrapper-kept-signals-from-the-node.md)
- [The trap for denormal operands crashed the runtime](the-denormal-trap-crashed-the-runtime.md)
- [`create` and `amend` preloaded no runtime, or an old one](the-wrong-runtime-was-preloaded.md)
- [A small limit on the size of files killed nodes that share a machine](a-limit-on-files-kills-a-node-with-rings.md)

### Grids, kernels and bindings

- [An inflow on a periodic edge was dropped](an-inflow-on-a-periodic-edge-was-dropped.md)
- [A Fortran type with an empty component kept its padding](an-empty-component-kept-a-types-padding.md)
- [An item that Fortran sent carried the stack in its padding](a-sent-item-carries-padding.md)
- [Python's `loop.read` rounded large integers](python-loop-rounded-large-integers.md)
- [A Python edge function read without the halo](python-edge-functions-read-without-the-halo.md)
- [Python reduced a masked value as zero](python-reduced-a-masked-value-as-zero.md)
- [A kernel that only compared undeclared corners passed every check](a-compared-corner-passed-every-check.md)
- [clang++ 14 took a zero that a member's constructor wrote for padding](clang-took-a-constructors-zero-for-padding.md)
- [Built by g++ 12, a struct with a long array in it lost real values](clearing-padding-zeroed-real-values.md)
- [An integer sum that wrapped was undefined within a tile](integer-sums-overflowed.md)
- [A 64-bit integer beyond an edge went through a double](outside-value-lost-its-digits.md)
- [Two tiles differed on a staggered point between two comparisons](staggered-points-differed-between-two-checks.md)
- [Start kernels could emit only 4 MiB](start-output-over-4-mib.md)
- [Skewing put NaNs in the corners of a field](skewing-put-nans-in-corners.md)
- [Planning a skew lost nodes, and a save](planning-a-skew-lost-nodes.md)
- [The sign of a NaN changed the digest, or stopped the job](the-sign-of-a-nan.md)
- [Negative sums were rounded the wrong way](negative-sums-rounded-the-wrong-way.md)
- [Bounds checks took a staggered face for a corner](bounds-checks-took-a-staggered-face-for-a-corner.md)
- [The C interface crashed on some mistakes](the-c-interface-crashed-on-mistakes.md)

### The program's variables, inputs and libraries

- [An older replacement could undo a later one](an-older-replacement-undid-a-later-one.md)
- [The probe refused a correct program by chance](the-probe-read-what-malloc-had-left.md)
- [With short supersteps, a C++ loop leaked what it held across them](an-open-order-abandons-bodies.md)
- [A program that only read a pandas table was refused](reading-a-pandas-table-is-refused.md)
- [Fortran kernels raced for the length of a function's text](kernels-raced-for-the-length-of-a-text.md)
- [`amend` dropped the variables that its shell lacked](amend-dropped-what-its-shell-lacked.md)
- [The freeze passed memory that it did not recognise](memory-that-the-freeze-did-not-recognise.md)
- [One word of `--unchecked` waived several checks](one-word-waived-several-checks.md)
- [Python's watch missed a plugin's globals, and writes through pointers](python-missed-plugins-and-pointers.md)
- [The freeze refused an archive, a spline, a lock and `--coverage`](correct-programs-that-the-freeze-refused.md)
- [Memory that `main()` had freed stayed resident](freed-memory-of-main-stayed.md)
- [Snapshots raced with the program's own HDF5](snapshots-raced-with-the-programs-hdf5.md)
- [The freeze of mappings crashed correct programs](the-freeze-of-mappings-crashed-correct-programs.md)
- [A script got the runtime's HDF5 and OpenSSL in place of its own](a-script-got-the-runtimes-libraries.md)
- [A dump hid that the loop drew random numbers](a-dump-hid-the-loops-draws.md)
- [A cached column of pandas kept a kernel's change](a-cached-column-kept-a-change.md)
- [A program's word on its environment outlived it](a-programs-word-outlived-it.md)
- [A kernel's floating-point mode reached a check's next call](a-mode-reached-the-checks-next-call.md)
- [A string from `strdup`, and a program's own mapping, escaped the freeze](two-kinds-of-memory-escape-the-freeze.md)
- [A library's constructor ran before the fence was up](a-librarys-constructor-runs-before-the-fence.md)
- [A kernel's state on the heap, in many variables or in a library could be missed](a-kernels-state-can-be-missed.md)
- [A latch that matters only on another node could be missed](a-latch-that-matters-only-elsewhere.md)
- [The loop's state on the heap could be lost before it first mattered](heap-state-can-be-lost-before-it-matters.md)
- [A dump, a thread or a look at /proc hid the loop's state](a-dump-hid-the-loops-state.md)
- [A static timer, a count of calls or shared scratch stops a correct program](a-static-timer-stops-a-correct-program.md)
- [A variable that only some nodes set cost a rollback, and slowed every kernel](an-allowed-variable-can-cost-a-rollback.md)
- [A result could depend on the environment of a resume](a-result-can-depend-on-the-environment.md)
- [A file that had grown to gigabytes was read whole](an-oversized-file-was-read-whole.md)
- [A pattern for files turned off the probe](a-pattern-turned-off-the-probe.md)
- [A rollback left half an iteration's doings in the process](a-rollback-left-half-an-iteration.md)
- [Five ordinary habits of programs were misjudged](five-ordinary-habits-were-misjudged.md)
- [Check mode missed state that the loop kept](check-mode-missed-the-loops-state.md)
- [A spot check stopped a program without naming its variable](a-spot-check-named-no-variable.md)
- [`copy.copy` stopped a correct Python job](copying-an-object-stopped-a-python-job.md)
- [A worker wrote into a private copy of shared memory](a-worker-got-a-copy-of-shared-memory.md)
- [Inputs that a pool's workers read were not held fixed](inputs-read-by-a-pool-were-not-held.md)
- [Combining flags stopped a Python job](combining-flags-stopped-a-python-job.md)
- [A `cached_property` stopped a Python job](a-cached-property-stopped-a-python-job.md)
- [Kernels shared one context of `decimal`](kernels-shared-a-decimal-context.md)
- [A `multiprocessing.Manager` in `main()` was refused](a-manager-in-main-was-refused.md)
- [A `threading.local` that `main()` had set stopped the job](a-thread-local-stopped-a-python-job.md)
- [A Numba kernel computed with the values that variables had at its `def`](numba-kernels-missed-what-main-set-up.md)
- [`np.seterr` did not reach the kernels](numpys-traps-did-not-reach-kernels.md)
- [A thread that watches a changing file stops the job](a-watching-thread-stops-the-job.md)
- [A deck that HDF5 opened for writing too was taken for an output](a-deck-was-taken-for-an-output.md)
- [A file for which `main()` only asked could come or go](main-only-asked-for-a-file.md)
- [Errors of the disk that were not on our list still changed the answer](errors-of-the-disk-that-were-not-on-the-list.md)
- [A file or library that only a kernel opened could change unnoticed](opened-only-inside-a-kernel.md)
- [A check of the loop changed the answer](a-check-of-the-loop-changed-the-answer.md)
- [A deck on a disk below /run was not held fixed](a-deck-below-run-was-not-kept.md)
- [A node that did not find a deck computed with the defaults](a-deck-that-a-node-did-not-find.md)
- [A loop that sought once, and then read on, got a wrong answer](a-loop-that-seeks-once-reads-on-unseen.md)
- [An output that served as a switch gave a wrong answer](an-output-can-serve-as-a-switch.md)
- [A value that the loop had set once was lost with its node](a-value-that-the-loop-set-once-was-lost.md)
- [The watch on Python's objects missed changes](the-python-watch-missed-changes.md)
- [A job could not go on once the link to its deck had changed](a-link-to-a-deck-had-changed.md)
- [A program that checked its log was called impure](a-trial-in-a-copy-blamed-a-correct-program.md)
- [A wrapper that closed descriptor 47 let a file switch the program](a-wrapper-closed-the-way-to-the-first-answers.md)
- [The door did not compare edge rules, halos, reductions or tile counts](door-ignored-edge-rules.md)
- [The door compared ingredients, and never a result](door-never-compared-a-result.md)
- [An empty deck was taken for an output, and not held fixed](empty-deck-was-not-held.md)
- [Kernels read a variable that the loop had set, and only one node saw it](kernels-read-a-variable-that-the-loop-sets.md)
- [A kernel that kept state in a static variable was not always caught](an-impure-kernel-finished.md)
- [A large input that was edited while nodes had it mapped gave a wrong answer](large-input-edited-in-place.md)
- [A library called libcurl3d was neither kept nor compared](library-named-like-the-runtimes.md)
- [A library's sum over a tile list gave other bits in every run](lists-were-not-aligned-alike.md)
- [A loop that waited inside an OpenMP region crashed the coordinator in a rollback](loop-waited-in-a-parallel-region.md)
- [Two copies of a time loop could get each other's exception](loops-swapped-their-exceptions.md)
- [Fortran's MATMUL gave other bits on another make of processor](matmul-differs-by-processor.md)
- [OpenMP in main() or in a plug-in made the answer depend on a node's cores](openmp-teams-outside-kernels.md)
- [A spot check's poison sprang a correct program's floating-point traps](poison-sprang-a-trap.md)
- [A time loop that kept a counter outside the globals was not always caught](the-loop-kept-its-own-time.md)
- [Kernels did not see a thread-local variable that `main()` had set](thread-local-variables-were-lost.md)
- [A kernel's plain and AVX2 builds gave different sums](two-builds-of-a-kernel-differed.md)
- [Plain set-ups were refused](plain-set-ups-were-refused.md)
- [The guard on variables broke correct programs](the-guard-broke-correct-programs.md)
- [The loop's state on the heap, or in a library's buffer, was lost in a takeover](a-librarys-buffer-hides-a-position.md)
- [A loop's line of text was taken for state](a-line-of-text-was-taken-for-state.md)
- [The loop's witness stopped correct loops, and overlooked a repeated phase](the-witness-misjudged-loops.md)
- [With a static libgfortran, a correct program was stopped](a-static-libgfortran-stops-a-correct-program.md)
- [A kernel's rounding mode reached its own check](a-kernels-rounding-reached-its-check.md)

### The program's own files and commands

- [The new rules for files lost an open log's remarks, and took `chmod` for a restore](the-rules-for-files-had-three-gaps.md)
- [A first append or replacement destroyed the file that was there](a-first-write-destroyed-what-was-there.md)
- [A log was judged by its length](a-log-was-judged-by-its-length.md)
- [Setting aside destroyed what it said it had moved](setting-aside-destroyed-a-users-remarks.md)
- [A copy made of hard links rewrote the original's log](a-hard-linked-copy-rewrote-the-originals-log.md)
- [A coordinator that woke from a pause wrote into superseded logs](a-woken-coordinator-tore-superseded-logs.md)
- [An older or damaged version passed for a staged file](a-staged-file-was-judged-by-its-size.md)
- [A replay's staged files were thrown away, and old versions kept for ever without saves](a-replays-staged-files-were-thrown-away.md)
- [A backup's files were taken on trust](a-backups-files-were-taken-on-trust.md)
- [`suspend` and `verify` succeeded while the files were far behind](a-suspension-hid-unpublished-files.md)
- [A faulty node's lines stood if the history could not be read during the replay](a-wrong-line-outlived-an-unreadable-history.md)
- [The code after `run()` was skipped in a backup, repeated on NFS, and let loose in a copy](the-marks-of-the-code-after-run-misled.md)
- [`export` replaced another job's input](export-replaced-another-jobs-input.md)
- [The upgrade from format 4 emptied `--unchecked` outputs](the-upgrade-emptied-unchecked-outputs.md)
- [A draft whose writes had failed was published](a-failed-write-was-published.md)
- [A draft that a thread or a child wrote was cut short, or came twice](a-helpers-draft-was-cut-or-doubled.md)
- [A draft that either the loop or its helper may write was doubled or lost](a-draft-that-either-thread-may-write.md)
- [A copy's code after `run()` could destroy the results of an original that had moved far](an-original-that-has-moved-far-is-not-spared.md)
- [Without hard links, what was added through an open log was lost after a rewind](a-rewind-orphans-an-open-log-without-hard-links.md)
- [A log that was cut after its job had finished was not made again](a-finished-jobs-cut-log-was-not-made-again.md)
- [Handing in a helper's draft at once broke three things](a-helpers-draft-was-taken-too-eagerly.md)
- [`select` failed on a draft](select-failed-on-a-draft.md)
- [A rollback left Fortran units open](a-rollback-left-fortran-units-open.md)
- [Kernels on two threads read each other's scratch](kernels-read-each-others-scratch.md)
- [Lines that were gathered in scratch were lost when the loop moved](a-log-was-gathered-in-scratch.md)
- [A mistake with a draft was refused only after its files were lost](a-wrong-draft-was-refused-late.md)
- [`stop_after` dropped an open draft with no word](stop-after-dropped-an-open-draft.md)
- [An inherited descriptor passed the fence](an-inherited-descriptor-passed-the-fence.md)
- [The fence fell with a run that had been refused](the-fence-fell-with-a-refused-run.md)
- [A loop that asked a draft for its length was called impure](a-drafts-length-stopped-a-correct-loop.md)
- [Alone, a command that was spawned with a log was killed](a-spawned-command-with-a-log-was-killed.md)
- [A replay kept a stream's passing format for good](a-replay-kept-a-passing-format.md)
- [A heading's lines after a command's are written twice](a-heading-after-a-command-is-doubled.md)
- [A dump that a kernel leaves open is added to, not replaced](a-kernels-unclosed-dump-counts-as-a-log.md)
- [A leaver's own buffer was dropped](a-leavers-own-buffer-was-dropped.md)
- [A rollback repeats the lines of a program's own log](a-rollback-repeats-a-programs-own-lines.md)
- [A replay put a C++ stream into a failed state](a-replay-failed-an-open-stream.md)
- [A successor wrote to a log that the loop had long closed](a-successor-wrote-to-the-first-log.md)
- [After a handover, `ENDFILE`, `REWIND` and `FLUSH` went wrong](a-units-other-statements-were-not-followed.md)
- [A call that is only repeated can still change files](some-writes-escape-a-repeat.md)
- [A program that runs alone repeats some of a kernel's lines](spot-checks-repeat-a-kernels-lines-alone.md)
- [Alone in check mode, the loop writes its own lines twice](check-mode-repeats-the-loops-lines.md)
- [A launch script's monitor ignored SIGTERM](a-scripts-monitor-ignores-sigterm.md)
- [A second node's launch script deleted the results](a-second-nodes-script-deleted-the-results.md)
- [A launch script ran many times](a-launch-script-runs-many-times.md)
- [Each probe's lines went to another probe's file](sequels-were-mixed-up.md)
- [A replayed command overwrote the result of the last few milliseconds](a-quick-turns-result-was-overwritten.md)
- [A launch script's last line deleted the finished job's log](a-launch-scripts-last-line-deleted-the-log.md)
- [`np.savez` and `np.savetxt` in the loop stopped the job](numpys-writers-stopped-the-job.md)
- [A log that is opened with `"r+"` is written into the job's copy](a-log-spoilt-the-jobs-copy.md)
- [A file that was being replaced could be read cut short](a-file-was-read-cut-short-as-it-was-replaced.md)
- [A Fortran loop's log was taken for an input, and stopped the job](a-fortran-log-stopped-the-job.md)
- [A Fortran file that the loop rewound kept its first line](a-rewound-file-was-appended-to.md)
- [A struct with an empty member could not be written to a file](an-empty-member-stopped-snapshots.md)
- [Every node ran what `main()` starts by `popen` or `exec`](every-node-starts-what-popen-starts.md)
- [A later `main()` destroyed whatever the record did not name](a-later-main-destroyed-outputs.md)
- [A Python wrapper was taken for the program](a-python-wrapper-was-taken-for-the-program.md)
- [The code after `run()` was cut off in silence](the-code-after-run-was-cut-off.md)
- [A log that is seldom written looked like a dump](a-rare-log-looks-like-a-dump.md)
- [Repeated calls wrote twice, and a leaver's buffers came late](repeated-calls-wrote-twice.md)
- [A Fortran unit kept an earlier run's lines](a-unit-kept-an-earlier-runs-lines.md)
- [A handover cut a dump to its heading](a-handover-cut-a-dump.md)
- [A launch script clears the outputs on every node](a-launch-script-clears-outputs-on-every-node.md)
- [A replay ran half of a chain of commands](a-replay-ran-half-a-chain-of-commands.md)
- [A replay undid what its commands had done](a-replay-undid-its-commands.md)
- [A rollback fails a loop that prunes its folders with `shutil.rmtree`](a-rollback-fails-rmtree.md)
- [A program that ends by `exec` after `run()` counts as cut off](exec-after-run-counts-as-cut-off.md)
- [A repeated call does not see its own changes to folders and links, and fails the job](a-repeat-does-not-see-its-own-changes.md)
- [Code after `run()` that was run again lacked the loop's last values](rerun-closing-code-wrote-zeros.md)
- [A kernel's temporary directory stopped the job](a-temporary-directory-stopped-the-job.md)
- [A replayed command read a later version of its input](a-replayed-command-read-a-later-file.md)
- [A resume emptied outputs if the note of `main()`'s files was lost](a-lost-note-lets-a-resume-empty-outputs.md)
- [A handover forgot a stream's format](a-handover-forgot-a-streams-format.md)
- [In Python, a thread's lines overtake the loop's](a-threads-lines-overtake-the-loops.md)
- [After a rollback, a Fortran unit can write into a later file](a-rollback-writes-into-a-units-later-file.md)
- [A rollback can delete a log that the loop has rotated](a-rollback-deletes-a-rotated-log.md)
- [Nodes overwrote each other's lines in a log](nodes-overwrite-each-others-log.md)
- [An extended job renamed a stump over its results](an-extended-job-renamed-a-stump.md)
- [A replay undid what `system()` had done by a wildcard](a-replay-undoes-a-wildcards-work.md)
- [A replayed command overwrote its results](a-replayed-command-overwrote-its-results.md)
- [A resume fails an iteration that begins by renaming the last one's file](a-resume-fails-an-iterations-first-rename.md)
- [A launch script emptied what a command had written](a-launch-script-emptied-a-commands-file.md)
- [A full JOB lost a rotated log](a-full-job-folder-lost-a-rotated-log.md)
- [What a kernel writes only at its first use was lost](a-kernels-first-use-can-be-a-repeat.md)
- [The loop ran ahead of its kernels' files](the-loop-runs-ahead-of-its-kernels-files.md)
- [`BACKSPACE` garbled a log](backspace-garbled-a-log.md)
- [A replay cut a file back to its last command](a-replay-cut-a-file-back.md)
- [A resume doubled a collection's footer](a-resume-doubled-a-footer.md)
- [A replay found the names that it was yet to make](a-replay-found-its-later-names.md)
- [A program that ended by `_exit` counted as cut off](a-bare-exit-counted-as-cut-off.md)
- [A Python job's launch script could not move its results](a-python-jobs-script-stayed-confined.md)
- [An extended job dropped some records, and had others twice](an-extension-dropped-and-doubled-records.md)
- [A leaver appended results that it had made from half a log](a-leaver-appended-false-results.md)
- [Archives that Python held open were spoilt](pythons-open-archives-were-spoilt.md)

### Loading arrays, and Kestrel

- [Kestrel's gradient was wrong, and a cut record spoilt the model](kestrels-gradient-missed-late-waves.md)
- [Kestrel fitted dead channels, a shot out of earshot, and shots of one trace](kestrel-fitted-traces-that-said-nothing.md)
- [The shortest records moved Kestrel's true model, by up to 2%](the-shortest-records-move-the-true-model.md)
- [Kestrel's PML echoed long waves, and its shortest were too slow](kestrels-pml-echoed-long-waves.md)
- [Kestrel ended on a worse model than it began with](kestrel-kept-a-worse-model.md)
- [Kestrel ignored an amended model, offset or fixed depth](kestrel-ignored-amended-options.md)
- [Kestrel's scripts lost a model's place, and failed on a SEG-Y line](kestrels-scripts-lost-the-models-place.md)
- [An ensemble was read as a volume](an-ensemble-was-read-as-a-volume.md)
- [`load` ignored the numbers of a file's members](load-ignored-the-numbers-of-members.md)
- [A SEG-Y model that had lost whole lines could pass for a smaller one](a-segy-model-can-lose-whole-lines.md)
- [`extent_of` spoilt the program's own HDF5 file](extent-of-spoilt-a-programs-file.md)
- [A count of the cells hid a falling latitude, and depths of two dimensions were passed over](a-count-hid-a-falling-latitude.md)
- [The depth of the sea floor turned a map over](a-sea-floor-turned-a-map-over.md)
- [Kestrel, amended to recorded shots, inverted the synthetic ones](kestrel-took-synthetic-traces-for-recorded-ones.md)
- [A stray label transposed a field](a-stray-label-transposed-a-field.md)
- [One kink in a map of latitudes mirrored a field](a-kink-in-a-map-mirrored-a-field.md)
- [Axes named x1, x2 and x3 were read in the file's order](numbered-axes-kept-the-files-order.md)
- [Kestrel, amended with another synthetic survey, inverted the old one](kestrel-misses-another-synthetic-survey.md)
- [A stored Kestrel job took another survey when it was carried over](a-stored-kestrel-took-another-survey.md)
- [Arrays of one file lay mirrored against each other](coordinates-were-passed-over.md)
- [Kestrel stretched its own export, and turned negative depths over](kestrel-guessed-where-a-model-lay.md)
- [The first listed coordinate mirrored a field](the-first-listed-coordinate-mirrored-a-field.md)
- [The axes of an ocean model's T grid were not recognised](axes-of-a-t-grid-were-not-recognised.md)
- [A `missing_value` of a narrower type loaded as data](a-narrow-missing-value-loaded-as-data.md)
- [A variable with the name of a dimension was refused](a-variable-named-like-a-dimension-was-refused.md)
- [Latitudes of two dimensions did not orient a field](coordinates-of-two-dimensions-were-passed-over.md)
- [Common units were not converted](common-units-were-not-converted.md)
- [A valid range replaced good cells](a-valid-range-replaced-good-cells.md)
- [One masked latitude turned a field over](a-masked-latitude-turned-a-field-over.md)
- [Megametres were taken for millimetres](megametres-were-taken-for-millimetres.md)
- [Missing cells passed as data, and good ones as missing](missing-cells-passed-as-data.md)
- [A copied or linked dataset took the wrong scales](scales-of-another-file-were-believed.md)
- [SEG-Y's fields were chosen trace by trace](segy-fields-were-chosen-trace-by-trace.md)
- [A virtual dataset that was named through a link was loaded as zeros](a-link-to-a-virtual-dataset-gave-zeros.md)
- [A passing error of the disk loaded a tile of zeros](a-passing-error-of-the-disk-gave-zeros.md)
- [Kestrel, amended with new shots, inverted the old ones](kestrel-inverted-the-old-shots.md)
- [Kestrel, amended after an edit to a few traces, inverted the old ones](kestrel-misses-an-edit-to-a-few-traces.md)
- [Kestrel inverted zeros for a missing part of its HDF5 shots](kestrel-read-zeros-for-a-missing-source.md)
- [Kestrel computed on a SEG-Y model whose traces were out of order](kestrel-took-a-scrambled-model.md)
- [Kestrel ignored what SEG-Y headers said](kestrel-ignored-what-segy-headers-said.md)
- [A SEG-Y file that was cut between two traces passed as a smaller one](a-cut-segy-file-passed.md)
- [Kestrel died of a thick sponge, and accepted nan](kestrel-took-odd-options-badly.md)
- [`bellows::load` put the field's largest number in place of any that was larger](load-clamped-numbers.md)
- [bellows::load read zeros for a missing part of an HDF5 dataset](load-read-zeros-for-a-missing-source.md)

### Amending, resuming and copying a job

- [A copied job's code after `run()` could overwrite the original's files](a-copy-runs-its-closing-code-in-the-originals-folder.md)
- [A large file from before a program's first superstep could be lost at an amendment](a-file-from-before-the-first-superstep-could-be-lost.md)
- [A restored job kept a later program's snapshots](a-restore-keeps-a-later-programs-snapshots.md)
- [A scratch model was half made](a-scratch-model-was-half-made.md)
- [`amend` skipped the command that reads the new deck](amend-skipped-the-mesher.md)
- [`amend` took another job's snapshots](amend-took-another-jobs-snapshots.md)
- [Snapshots that were away at an amendment stayed among the new program's](snapshots-that-were-away-missed-an-amendment.md)
- [`amend` refused a link to the job's own series](amend-refused-a-link-to-its-own-series.md)
- [A resume added a key that the job's program refused](a-resume-added-a-key-that-the-program-refused.md)
- [Without a final status, the first `run` skipped the closing code](a-first-run-skipped-the-closing-code.md)
- [A cancelled job resumed once its final status was gone](a-cancelled-job-resumed-without-its-status.md)
- [A finished job ran its closing code again once its final status was gone](a-finished-job-finished-again.md)
- [`suspend`, and a refused `amend`, changed a job of an older format](suspend-changed-a-job-of-an-older-format.md)
- [An incremental backup mixed two programs' snapshots](an-incremental-backup-mixed-two-programs-snapshots.md)
- [A backup that was taken across an `amend` gave the earlier program's result](an-amended-backup-gave-the-earlier-end.md)
- [A copy of a job that had been renamed deleted the original's checkpoints](a-copy-of-a-renamed-job-shared-its-checkpoints.md)
- [One failed write locked a restored job for good](a-failed-first-start-took-the-credentials.md)
- [A node pruned the checkpoint that a slow `amend` had chosen](a-node-pruned-the-checkpoint-of-a-slow-amend.md)
- [A mount that could only be read was taken for a copy](a-read-only-mount-was-taken-for-a-copy.md)
- [A copy that had been refused could not be mended as the message advised](a-refused-copy-could-not-be-mended.md)
- [A backup that was restored in place believed the later ledger](a-restored-backup-believed-the-later-ledger.md)
- [A backup that was restored into JOB lost output, or mixed two programs' results](a-restored-backup-mixed-two-moments.md)
- [A job finished without results that a restore had lost](a-resume-was-silent-about-lost-results.md)
- [`amend` dropped the last lines of a job that it ended](amend-dropped-the-last-lines.md)
- [`amend` gave one phase the globals that were meant for another](amend-gave-another-phase-the-old-globals.md)
- [`amend` gave up a checkpoint that it could not see](amend-gave-up-a-checkpoint-that-it-could-not-see.md)
- [An amended job overwrote the last snapshot of its first run](amend-overwrote-the-last-snapshot.md)
- [A finished job that was amended to go on repeated its last line, or lost its next](amend-repeated-the-last-line.md)
- [`amend` rewrote the clock of a finished job](amend-rewrote-the-clock.md)
- [File times do not follow one clock, so `amend` kept a stale model](file-times-do-not-follow-one-clock.md)
- [`amend` skipped the rest of an iteration](amend-skipped-the-rest-of-an-iteration.md)
- [After `amend`, the loop was given one reduction's result for another's](amend-swapped-reductions.md)
- [After an upgrade of Bellows, neither version could resume a job](another-version-spoilt-the-job.md)
- [A running job was taken for a copy, and a copy for the original](copies-and-originals-were-confused.md)
- [A copy of a running job lost output and snapshots](copy-of-a-running-job-lost-output.md)
- [After `amend`, the earlier program's snapshots stood as the new one's](earlier-programs-snapshots-after-amend.md)
- [An `amend` that failed was half done](failed-amend-was-half-done.md)
- [A node that started before `amend` computed with the old arguments](node-computed-with-old-arguments.md)
- [A copy, or an amended job, took another run's end for its own](a-terms-number-was-used-twice.md)
- [`amend` dropped an input, and said that nothing was new](amend-dropped-an-input.md)
- [`amend` inside an iteration could give a wrong clock](amend-split-an-iteration.md)
- [A resume stumbled over a moved folder, missing logs, or a mirror's leftovers](three-ways-a-resume-went-wrong.md)
- [An amendment went on with old files](an-amendment-went-on-with-old-files.md)
- [`amend` ran a script's first lines unwatched](amend-ran-a-scripts-first-lines-unwatched.md)
- [`amend` repeated a line of the program's log](amends-trial-writes-the-real-outputs.md)
- [After `amend`, a result that Fortran writes over stayed the old program's](an-amended-fortran-result-stayed-old.md)
- [After a crash and `amend`, renamed dumps stayed the old program's](an-amended-job-kept-the-old-dumps.md)
- [A refused `amend` emptied a file](a-refused-amend-empties-a-file.md)
- [Amending a job back emptied its log](amending-back-empties-a-log.md)
- [A copy of a job wrote over the original's outputs](a-copy-writes-the-originals-outputs.md)
- [An early copy of a job wrote the original's files](an-early-copy-writes-the-originals-files.md)
- [The checkpoint of a copy that was amended differently passed for the job's own](a-siblings-checkpoint-was-taken.md)
- [The code after `run()` was cut off after an amendment, and skipped after a restore](closing-code-was-cut-or-skipped.md)

### Commands and their reports

- [A coordinator that had just woken passed for one that was gone](a-coordinator-that-had-just-woken-passed-for-gone.md)
- [SIGTERM to `bellows run` threw the save away](a-signal-to-run-dropped-the-save.md)
- [`suspend` vouched for a checkpoint that was gone](suspend-vouched-for-a-checkpoint-that-was-gone.md)
- [`events --follow` never ended without a final status](following-never-ended-without-a-final-status.md)
- [A job on one node was told to wait for its next save](one-node-was-promised-a-second-copy.md)
- [`cancel` in a recovery gave two steps](cancel-in-a-recovery-gave-two-steps.md)
- [`checkpoint` confirmed one that was gone](checkpoint-confirmed-one-that-was-gone.md)
- [`verify` passed a job that lacked its program](verify-passed-a-job-without-its-program.md)
- [`accept-losses` refused a job that had lost its newest events](accept-losses-refuses-a-lost-end-of-the-history.md)
- [`status` failed at the moment that a job was resumed](status-failed-as-a-job-was-resumed.md)
- [`layout` showed a save with no holders once a job had failed](a-failed-job-showed-a-save-with-no-holders.md)
- [`create` called a full disk an input/output error](a-full-disk-was-called-an-io-error.md)
- [A joining node undid `suspend` if the job was already suspending itself](a-joiner-undoes-a-suspension-that-was-under-way.md)
- [An abort named the loss of a newcomer, and not its cause](an-abort-named-the-loss-and-not-its-cause.md)
- [The history said that a node behind a firewall had stopped](a-living-node-was-said-to-have-stopped.md)
- [`cancel` dropped the decisions that only the ledger had](cancel-dropped-what-only-the-ledger-had.md)
- [`cancel` failed, and left the job suspended](cancel-lost-a-race-with-a-suspension.md)
- [With the ledger away, `cancel` stopped the supersteps and let no node go](cancel-without-the-ledger-froze-the-job.md)
- [Commands gave the wrong exit code on a failing disk](commands-gave-the-wrong-exit-code-on-a-failing-disk.md)
- [Commands waited for what would never come](commands-waited-for-ever.md)
- [Commands took a live job for a stopped one](live-job-taken-for-a-stopped-one.md)
- [`bellows run` killed its job when it could not read JOB, or could not print](run-died-of-what-it-only-watched.md)
- [`run` said that no node was left, of a job that had ended well](run-missed-the-end-of-its-job.md)
- [`verify`, `events` and `bellows node` passed a job that `run` refused](verify-passed-what-run-refused.md)
- [`verify` passed damaged credentials and layouts](verify-passed-damaged-credentials.md)
- [With no inodes left, a resumed job passed for suspended](a-resumed-job-passed-for-suspended.md)
- [`status` named a checkpoint that had been found damaged](status-named-a-damaged-checkpoint.md)
- [`suspend` did not hold a job that had stopped already](suspend-did-not-hold-a-job-that-had-stopped.md)
- [`suspend` never returned while a job waited for nodes](suspend-hung-while-waiting-for-nodes.md)
- [Two commands changed one job at once](two-commands-changed-one-job.md)
- [Two complaints named the wrong trouble](two-untrue-complaints.md)
- [A job waited for nodes without a word, and warned of a save that nobody waited for](waits-for-nodes-were-silent.md)
- [`suspend` said that a withdrawn job went on, and `cancel` left no end in the history](suspend-and-cancel-said-what-was-not-so.md)
- [Three reports of a stopped job were untrue](three-untrue-reports-of-a-stopped-job.md)

### Slurm

- [Under Slurm, a core was not asked for again in four cases](four-ways-in-which-no-core-was-asked-for.md)
- [A leader whose node had gone missed Slurm's signal](a-leaving-leader-missed-slurms-signal.md)
- [A leader without a node kept the lease for ten minutes](a-leader-without-a-node-kept-the-lease.md)
- [Under Slurm, a core that was preempted as its ledger started was not replaced](a-core-preempted-at-its-gate-was-not-replaced.md)
- [Under Slurm, a suspension whose last node had died held a machine](a-suspension-without-nodes-held-a-machine.md)
- [Under Slurm, `amend` had the core's machines marked as sick](amend-blamed-the-cores-machines.md)
- [Under Slurm, a requeued leader blocked the next core](a-requeued-leader-blocked-the-next-core.md)
- [Under Slurm, a new job's only node was not replaced if it was killed](a-new-jobs-only-node-was-not-replaced.md)
- [Under Slurm, one core without a checkpoint ended the renewals](one-fruitless-core-ended-the-renewals.md)
- [Under Slurm, a log that could not be made stopped the job for good](a-log-that-could-not-be-made-ended-the-job.md)
- [`accept-losses` ended a job that waited in Slurm's queue](accept-losses-ended-a-queued-job.md)
- [Under Slurm, a core that could not start its ledger was held to its time limit](a-core-without-a-leader-was-held.md)
- [Under Slurm, a hung node was never replaced if another shared its machine](a-neighbour-stood-in-for-a-hung-node.md)
- [A reserve outlived `cancel`](a-reserve-outlived-cancel.md)
- [A moment's failure of Slurm's controller stalled a job, or ended it](busy-slurm-controller-ended-the-job.md)
- [An extra that was preempted as it started kept its machine](preempted-before-its-step.md)
- [Under Slurm, a job stayed stopped that should have gone on](slurm-ended-a-job-that-should-go-on.md)
- [Installing `bellows` again, or an innocent option, ended a job under Slurm](slurm-job-ended-by-a-reinstall-or-an-option.md)
- [Under Slurm, a user's other job was cancelled](slurm-cancelled-the-users-own-job.md)
- [One fault of Slurm's left a job suspended, with its machines idle](slurm-left-a-job-waiting-for-good.md)
- [Under Slurm, deleting `JOB/logs` stopped the renewal](cleared-logs-stopped-the-renewal.md)
- [Under Slurm, a new job waited for a machine that it was to do without](a-new-job-waited-for-a-held-machine.md)
- [Under Slurm, a failed prolog stopped a core of one allocation for good](a-held-core-of-one-allocation-was-not-replaced.md)
- [A core of one node hung, and the job was suspended for good](a-hung-core-of-one-suspended-the-job.md)
- [Waiting extras were started on a sick machine, one after another](slurm-gave-waiting-extras-the-sick-machine.md)
- [Under Slurm, a new job blamed machines for an earlier job at its path](slurm-blamed-machines-for-an-earlier-job.md)
- [`submit --quiet` failed, and the job ran](quiet-submit-failed-but-ran.md)
- [Under Slurm, machines were held with no node at work](slurm-kept-machines-without-a-node.md)
- [Under Slurm, lines were missing from the output file, and `run` ignored the queue](slurm-lost-lines-and-gave-false-warnings.md)
- [Under Slurm, a job that was suspended or cancelled ran on](slurm-undid-suspend-and-cancel.md)
- [`suspend` failed for a new job that still waited in Slurm's queue](suspend-failed-for-a-queued-new-job.md)
- [`submit` was refused just after `suspend`](submit-was-refused-just-after-suspend.md)
- [`submit` was refused just after a job had finished](submit-was-refused-just-after-the-end.md)
- [`submit --wait` never started the job, and a new `submit` skipped some output](submit-with-wait-never-started.md)
- [A `scancel` of the core was undone if the leader was just looking at the queue](the-leader-replaced-a-cancelled-core.md)
- [A core that just fitted was never restored after it lost a machine](tight-core-never-came-back.md)
- [Under Slurm, a core of which no script ran was not replaced](a-core-with-no-script-left-stays-in-the-queue.md)
- [The sentry started a job whose dependency had failed](the-sentry-overrode-a-failed-dependency.md)
- [Under Slurm, a node that was killed as it resumed stopped the job for good](a-node-killed-at-a-renewal-stopped-the-job.md)

### Security

- [Root wrote as root in a user's job](root-wrote-as-root-in-a-users-job.md)
- [A caller's secret went to a job's etcd](a-callers-secret-went-to-a-jobs-etcd.md)
- [`limit` gave away root's environment and terminal](limit-gave-away-roots-environment.md)
- [A job's words steered the operator's terminal](a-jobs-words-steered-the-terminal.md)
- [`top` believed a folder's name](top-believed-a-folders-name.md)
- [Letting others watch opened the checkpoints](watching-opened-the-checkpoints.md)
- [Another user could keep a job from being resumed on a machine](stranger-took-the-tether.md)
- [Whoever may watch a running job may also steer or spoil it](whoever-may-watch-may-steer.md)
- [The password of a site's etcd crossed the network in the clear](the-etcd-password-crossed-in-the-clear.md)
- [A colleague who could swap a job's folder could still have a program started](a-colleague-who-swaps-the-folder-can-still-start-a-program.md)
- [A colleague could still have code run, and files replaced or renamed, as the job's owner](colleague-still-had-three-ways-in.md)
- [A colleague could swap a job's folders, and read its grid or choose its result](colleague-swapped-a-folder.md)
- [A colon in JOB's path let another user run code as the job's owner](colon-in-job-ran-a-strangers-code.md)
- [The copy of a program loaded a library from beside the job](copy-of-a-program-loaded-a-library-beside-the-job.md)
- [Idle connections used up a node's open files](flood-used-up-a-nodes-descriptors.md)
- [Floods untied a node from `run`, and locked the ledger on an old kernel](floods-got-past-two-defences.md)
- [Idle connections to the private ledger stalled a job](idle-connections-locked-the-ledger.md)
- [A link in the `--metrics` folder made a node overwrite any file of its owner's](links-in-shared-folders-overwrote-files.md)
- [With `--no-encryption`, a relay could read the grid and cancel the job](relay-read-unencrypted-connections.md)
- [Another user could swap a node's scratch folder, and read the grid](scratch-was-swapped-by-a-stranger.md)
- [Whoever could write to a site's etcd could forge a job's answer](stranger-forged-the-answer-in-etcd.md)

### The tests and the build

- [The judges passed saves with both copies in one place](the-judges-did-not-see-racks.md)
- [The test builds filled CI's disk](the-test-builds-filled-the-disk.md)
- [A process that was killed during its leak check failed the `asan` stage](a-kill-during-the-leak-check-failed-the-stage.md)
- [One test compiled the Python package under another's `create`](tests-raced-for-pythons-cache.md)
- [A test's flipped bit struck an audit and not a save](a-tests-flipped-bit-struck-an-audit.md)
- [The checker asked to be shown a save whose event was not yet durable](the-checker-asked-for-a-save-before-its-sync.md)
- [A test failed when a killed process left its temporary file](a-killed-process-left-its-temporary-file.md)
- [`./run install` failed on a tree that had not been built](install-failed-on-a-fresh-tree.md)
- [In the simulator, a very slow link was taken for one that loses tiles](slow-link-taken-for-a-broken-one.md)
- [Three fault tests raced the job on a busy machine](three-fault-tests-raced-the-job.md)
