# The bugs that were known at 80b94e9f

A reading of the journal, the manual and the tests at 80b94e9f listed 110 bugs of the product. Many had no page then. This is what became of each, in the terms of [the glossary](../docs/glossary.md).
Each open one has a test that is expected to fail, unless its row says otherwise. [The list of bugs](bugs/README.md) also has those found since.

| | What happens | State | Page |
|---|---|---|---|
| K1 | A firewall and a crash sent a job of two nodes back to its start | Mended | [page](bugs/living-holders-were-given-up.md) |
| K2 | A partition hid both copies of a tile, and the save was given up | Mended, for holders that can write to JOB or the ledger | [page](bugs/a-majority-gave-up-the-save.md) |
| K3 | The larger side of a partition gave up a save that the other side had | Mended | [page](bugs/living-holders-were-given-up.md) |
| K4 | A kernel that got its process killed in a resize took both copies | Mended | [page](bugs/a-killed-kernel-took-owner-and-keeper.md) |
| K5 | A save on one host was reported after a grow to three | Mended | [page](bugs/both-copies-lay-in-one-place.md) |
| K6 | A cut-off leaver went just as the other holder died | Mended | [page](bugs/leavers-went-in-mid-repair.md) |
| K7 | A checkpoint with changed bytes pushed out a sound one | Mended | [page](bugs/pruning-trusted-changed-bytes.md) |
| K8 | On NFS, a power cut could take back printed events | Mended for one fault | [page](bugs/a-power-cut-took-back-events-on-nfs.md) |
| K9 | Events that nothing can store die with their nodes | **Open** | [page](bugs/events-that-nothing-can-store-are-lost.md) |
| K10 | A snapshot is given up if its parts are destroyed and an owner dies | **Open** | [page](bugs/snapshot-spoilt-after-a-later-save.md) |
| K11 | Every node ran what `main()` starts by `popen` | Mended | [page](bugs/every-node-starts-what-popen-starts.md) |
| K12 | A new coordinator emptied a log that is seldom written | Mended | [page](bugs/a-rare-log-looks-like-a-dump.md) |
| K13 | The code after `run()` was cut off | Mended | [page](bugs/the-code-after-run-was-cut-off.md) |
| K14 | In a program's own files, a rollback repeats lines and a crash drops them | **Open** | [page](bugs/a-rollback-repeats-a-programs-own-lines.md) |
| K15 | On thin links, resizes stop saves for minutes | **Open** | [page](bugs/no-saves-on-thin-links.md) |
| K16 | A flag that one node's kernel sets for another's is missed | **Open** | [page](bugs/a-latch-that-matters-only-elsewhere.md) |
| K17 | A new coordinator lost the loop's place in a library's buffer | Mended | [page](bugs/a-librarys-buffer-hides-a-position.md) |
| K18 | State on the heap or in a library is lost in a resize | **Open** | [page](bugs/a-kernels-state-can-be-missed.md) |
| K19 | So is state in very many variables | **Open** | [page](bugs/a-kernels-state-can-be-missed.md) |
| K20 | So is state in a Python library's object or cache | **Open** | [page](bugs/a-kernels-state-can-be-missed.md) |
| K21 | A result can depend on the environment, unchecked | **Open** | [page](bugs/a-result-can-depend-on-the-environment.md) |
| K22 | `amend` inside an iteration gave a wrong clock | Mended | [page](bugs/amend-split-an-iteration.md) |
| K23 | Kestrel, amended after a small edit, inverted the old shots | Mended | [page](bugs/kestrel-misses-an-edit-to-a-few-traces.md) |
| K24 | A SEG-Y model that has lost whole lines passes for a smaller one | **Open** | [page](bugs/a-segy-model-can-lose-whole-lines.md) |
| K25 | A dump that is left open is added to, not replaced | Mended for the loop, **open** for kernels | [page](bugs/a-kernels-unclosed-dump-counts-as-a-log.md) |
| K26 | Damage to an export goes unnoticed | Mended | [page](bugs/an-export-has-no-checksum.md) |
| K27 | A kernel rarely writes to a field that it should only read | **Open** | [page](bugs/a-kernel-wrote-a-field-that-it-only-reads.md) |
| K28 | A kernel rarely reads beyond its halo | **Open** | [page](bugs/a-rare-read-beyond-the-halo.md) |
| K29 | A struct's padding changes the digest | **Open** | [page](bugs/padding-in-c-is-hashed.md) |
| K30 | So does that of some classes under clang++ 14 | **Open** | [page](bugs/clang-hashed-a-byte-of-the-stack.md) |
| K31 | A half-written HDF5 chunk loads as zeros | **Open** | [page](bugs/cells-that-were-never-written.md) |
| K32 | A processor errs once | **Open** | [page](bugs/passing-fault-that-nothing-is-compared-with.md) |
| K33 | A node errs where no audit looks | **Open** | [page](bugs/wrong-node-that-no-audit-meets.md) |
| K34 | A wrong node's output stays if all nodes die | **Open** | [page](bugs/a-wrong-line-outlived-its-replay.md) |
| K35 | After a change of coordinator, a hung kernel went unnamed for ten minutes | Mended | [page](bugs/handovers-stopped-saves.md) |
| K36 | Two simulated jobs with short supersteps did not end in time | One mended; the other is **open**, in the simulator | [page](bugs/one-save-was-waited-for-twice.md), [another](bugs/the-simulators-chunks-can-be-too-large.md) |
| K37 | In a simulated job, a save did not come | **Open**, in the simulator | [page](bugs/the-simulators-chunks-can-be-too-large.md) |
| K38 | In two simulated jobs, a healthy node was put out | **Open**, in the simulator | [page](bugs/the-simulators-chunks-can-be-too-large.md) |
| K39 | A fenced node with a hung mount was neither gone nor named | Its exit is mended; its naming is **open** | [page](bugs/a-fenced-node-with-a-hung-mount-stayed.md), [another](bugs/a-sick-node-can-go-unnamed.md) |
| K40 | A node with no memory aborted in libcurl | Mended | [page](bugs/a-node-without-memory-aborted-in-libcurl.md) |
| K41 | On crowded cores, a grow did not settle in time | **Open**: slow, but no hang | [page](bugs/delays-that-are-not-traced.md) |
| K42 | Beside a full disk and a sick mount, a drain's save never ended | **Open**. Its cause was never found. Seed 12008346 passes now, and 92000178 fails in a like scene | [page](bugs/rare-waits-and-rollbacks-beside-many-faults.md) |
| K43 | The ledger never returned after two members lost their disks | Mended | [page](bugs/two-lost-disks-ended-the-ledger.md) |
| K44 | A static timer or count stops a correct program | **Open** | [page](bugs/a-static-timer-stops-a-correct-program.md) |
| K45 | Over 44 MiB of results in one iteration stop the job | **Open** | [page](bugs/an-iteration-can-outgrow-its-record.md) |
| K46 | A resume may be refused as not fitting, after two losses | **Open** | [page](bugs/a-checkpoint-notes-old-sizes-of-lists.md) |
| K47 | Among over 20 nodes, a crawling link may never be found | It is found now, but slowly, which is **open** | [page](bugs/a-link-that-barely-works-is-not-found.md) |
| K48 | Nodes were refused once a link that `main()` follows had changed | Mended | [page](bugs/a-link-to-a-deck-had-changed.md) |
| K49 | A statically linked NetCDF stops a correct program | **Open** | [page](bugs/a-static-netcdf-stops-a-correct-program.md) |
| K50 | Crashes on most nodes are blamed on the program | **Open** | [page](bugs/many-crashes-stop-the-job.md) |
| K51 | On a busy machine, one crash costs extra nodes | **Open** | [page](bugs/a-slow-backtrace-costs-nodes.md) |
| K52 | A dead machine's lock blocks a resume | **Open** | [page](bugs/a-node-elsewhere-cannot-be-told-dead-or-alive.md) |
| K53 | Under Slurm, a hung only node was never replaced | Mended | [page](bugs/a-hung-core-of-one-suspended-the-job.md) |
| K54 | `amend` on a faulty processor gets healthy nodes blamed | **Open** | [page](bugs/amend-cast-doubt-on-sound-nodes.md) |
| K55 | Samples for audits take a checkpoint's room | **Open** | [page](bugs/a-wrong-node-went-without-an-audit.md) |
| K56 | A shell that waits and then becomes a node does not resume the job | **Open** | [page](bugs/a-waiting-shell-counts-as-an-old-node.md) |
| K57 | Beside many faults, a job waits too long or rolls back needlessly | **Open** | [page](bugs/rare-waits-and-rollbacks-beside-many-faults.md) |
| K58 | A command in a snapshot of JOB's volume reaches the original | Mended for `cancel`, **open** for `status` and `release` | [page](bugs/a-volumes-snapshot-was-the-original.md) |
| K59 | A writer to a site's etcd can hold a job up | **Open** | [page](bugs/what-other-users-can-still-do.md) |
| K60 | A writer to a folder above JOB can replace the job | **Open** | [page](bugs/a-colleague-can-replace-an-output.md) |
| K61 | Whoever may watch a job may spoil it | **Open** | [page](bugs/whoever-may-watch-may-steer.md) |
| K62 | Strangers can read the metrics, and crowd out connections | **Open** | [page](bugs/strangers-reach-the-metrics.md) |
| K63 | A silent listener on a dead node's port blocks a resume | **Open** | [page](bugs/a-silent-listener-blocks-a-resume.md) |
| K64 | The etcd password crossed the network in the clear | Mended | [page](bugs/the-etcd-password-crossed-in-the-clear.md) |
| K65 | Taking 200 of Kestrel's 256 nodes needs over 120 s | **Open** | [page](bugs/kestrels-reclaim-is-too-slow.md) |
| K66 | Among 1,000 nodes, resizes stall and a save does not end | The save is mended; the grow's stall is **open** | [page](bugs/a-thousand-nodes-stall-and-miss-a-save.md) |
| K67 | A crash in a deep drain makes leavers late | **Open** | [page](bugs/a-crash-makes-a-deep-drain-late.md) |
| K68 | Leavers stay while the save cannot be written | **Open** | [page](bugs/leavers-stay-if-the-save-cannot-be-written.md) |
| K69 | A leaver that is cut off from everything stays | **Open** | [page](bugs/a-leaver-that-is-cut-off-stays.md) |
| K70 | Several lasting faults make leavers late | **Open** | [page](bugs/several-sick-nodes-make-leavers-late.md) |
| K71 | With no idle core, some drains are late | **Open** | [page](bugs/seeds-that-are-sent-again-wait-behind-a-save.md) |
| K72 | A slow disk under etcd makes leavers late | **Open** | [page](bugs/slow-disk-stopped-the-ledger.md) |
| K73 | One huge tile makes a release cost a rollback | **Open** | [page](bugs/one-huge-seed-is-waited-for-too-late.md) |
| K74 | A waiting newcomer holds a leaver | Mended, by a change that was not aimed at it | [page](bugs/a-waiting-newcomer-holds-a-leaver.md) |
| K75 | A leaver was late because a lost save was waited for twice | Mended | [page](bugs/one-save-was-waited-for-twice.md) |
| K76 | A short notice is missed, or costs a rollback | **Open** | [page](bugs/a-short-notice-does-not-survive-a-fault.md) |
| K77 | A stray connection to srun holds an allocation of several machines | **Open** if its nodes die | [page](bugs/srun-can-hold-a-shared-allocation.md) |
| K78 | Leavers wait for an absent ledger, or for silent holders | **Open** | [page](bugs/nothing-is-released-without-the-ledger.md), [another](bugs/a-short-notice-does-not-survive-a-fault.md) |
| K79 | The checkpoint that guards a deadline outlives it | Mended where it holds a leaver. The rest is **open**, with no test | [page](bugs/leavers-waited-for-a-needless-checkpoint.md), [another](bugs/delays-that-are-not-traced.md) |
| K80 | A grow on full links stalls | **Open** | [page](bugs/a-grow-on-full-links-stalls.md) |
| K81 | A shrink with no idle core stalls | **Open** | [page](bugs/costly-seeds-stall-a-shrink.md) |
| K82 | A deep shrink slows before its commit | **Open** | [page](bugs/a-deep-shrink-slows-before-its-commit.md) |
| K83 | A deadline forces several stalls | **Open** | [page](bugs/a-deadline-can-force-stalls.md) |
| K84 | Releasing the coordinator stalls a slow loop | **Open** | [page](bugs/a-successor-replays-the-loop-in-one-stall.md) |
| K85 | A small stall budget is overshot | **Open** | [page](bugs/a-small-stall-budget-is-overshot.md) |
| K86 | In a regrow with a crash, newcomers wait three minutes | Mended | [page](bugs/a-regrow-with-a-crash-is-slow.md) |
| K87 | The benchmark `regrow` stalls for 2.7 s | **Open** | [page](bugs/delays-that-are-not-traced.md) |
| K88 | With time skewing, no superstep ends for 4 s | **Open** | [page](bugs/a-skewed-stretch-holds-the-job.md) |
| K89 | With particles and little memory, stalls reach 12 s | **Open** | [page](bugs/a-save-can-stall-a-superstep.md) |
| K90 | Beside faulty newcomers, a superstep stalls for 2.7 s | **Open** | [page](bugs/a-drain-beside-faulty-newcomers-stalls.md) |
| K91 | On crowded cores, a heavy job's grow stalls for up to 4 s | **Open** | [page](bugs/delays-that-are-not-traced.md) |
| K92 | On 256 machines, nine supersteps stalled for up to 4 s | **Open**. No test could be made to fail | [page](bugs/delays-that-are-not-traced.md) |
| K93 | With no idle core, a save adds 5 to 10 s | **Open** | [page](bugs/a-save-can-stall-a-superstep.md) |
| K94 | A very slow newcomer sets a drain's pace | **Open** | [page](bugs/a-slow-newcomer-sets-a-drains-pace.md) |
| K95 | Behind thin uplinks, a grow takes minutes with no save | **Open** | [page](bugs/no-saves-on-thin-links.md) |
| K96 | On 256 machines, recoveries took 9 and 4 s | **Open**. A test shows a slower recovery in the release, and none the power cut's | [page](bugs/delays-that-are-not-traced.md) |
| K97 | On NFS 4, snapshots can wait 90 s | **Open** | [page](bugs/snapshots-wait-for-an-nfs-lease.md) |
| K98 | Some allowed uses of variables cost a rollback, or much time | **Open** | [page](bugs/an-allowed-variable-can-cost-a-rollback.md) |
| K99 | An estimate is a third too long | **Open** | [page](bugs/an-estimate-can-be-a-third-too-long.md) |
| K100 | Before a job exists, an estimate is a third too short | **Open** | [page](bugs/sizing-does-not-know-of-costly-tiles.md) |
| K101 | A running job's estimate misses by over 25% | **Open**; its test shows only a smaller miss | [page](bugs/a-running-jobs-estimate-can-be-too-short.md) |
| K102 | A node that is too sick to join is not named | **Open** | [page](bugs/a-node-too-sick-to-join-is-not-named.md) |
| K103 | A sick node exits with 0, or a leaver with 1 | **Open** | [page](bugs/exit-codes-where-promises-collide.md) |
| K104 | SIGTERM kills a node in its first 10 ms | **Open** | [page](bugs/a-signal-before-a-node-has-begun.md) |
| K105 | A leaver was released before a repair had ended | Mended | [page](bugs/leavers-went-in-mid-repair.md) |
| K106 | A stuck coordinator reports saves and releases late | **Open** | [page](bugs/a-stuck-coordinator-reports-late.md) |
| K107 | One check flagged nine more rounds, and did not note their seeds | **Open**, with no test: it cannot be replayed | [page](bugs/delays-that-are-not-traced.md), [another](bugs/a-sick-node-can-go-unnamed.md) |
| K108 | A living node is lost as soon as a firewall refuses it | **Open** | [page](bugs/a-refused-node-is-lost-at-once.md) |
| K109 | A sick node is named late, as lost, or never | **Open** | [page](bugs/a-sick-node-can-go-unnamed.md) |
| K110 | A job of one node is promised a second copy | Mended | [page](bugs/one-node-was-promised-a-second-copy.md) |
