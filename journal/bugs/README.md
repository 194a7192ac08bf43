# Bugs

One page for each bug: how it showed, what caused it, how it was fixed, and which test shows it.
[The known issues](../../README.md#known-issues) sort the open ones by their harm.

## Open, wholly or in part

- [A SEG-Y file that was cut between two traces passed as a smaller one](a-cut-segy-file-passed.md)
- [On links that halos fill, a grow stalls a superstep for over 2 s](a-grow-on-full-links-stalls.md)
- [A node whose mount or memory fails before it joins never exits by itself](a-joiner-with-a-hung-mount-never-exits.md)
- [A kernel changed a field that it only reads, and saves missed the change](a-kernel-wrote-a-field-that-it-only-reads.md)
- [In a shrink, a light phase is held for as long as a heavy one](a-light-phase-stalls-in-a-shrink.md)
- [A silent node on another machine cannot be told dead or alive](a-node-elsewhere-cannot-be-told-dead-or-alive.md)
- [A read beyond the halo that is made only now and then was not caught](a-rare-read-beyond-the-halo.md)
- [In a shrink, a save that spills stalls a superstep for as long as the disk takes](a-save-that-spills-stalls-a-shrink.md)
- [After one long kernel, a switch stood still for as long again](a-standstill-after-a-long-kernel.md)
- [After amend, the loop was given one reduction's result for another's](amend-swapped-reductions.md)
- [A kernel that called `rand()` finished, if no tile moved](an-impure-kernel-finished.md)
- [Built by clang++, a program without globals hashed a byte of the stack](clang-hashed-a-byte-of-the-stack.md)
- [A leaver that heard nobody left with the last copy of a save](cut-off-leaver-took-the-last-copy.md)
- [Newcomers behind a firewall block drains and recoveries](firewalled-newcomers-block-drains.md)
- [At the rates measured, 200 of Kestrel's 256 nodes cannot be drained in 120 s](kestrels-reclaim-is-too-slow.md)
- [A large input that was edited while nodes had it mapped gave a wrong answer](large-input-edited-in-place.md)
- [A node that is lost during `suspend` can resume the job by itself](lost-node-undoes-suspend.md)
- [Moving tiles takes the kernels' processor time, and nothing bounds that](moving-bytes-stalls-supersteps.md)
- [On thin links, a job that grew and shrank made no save for minutes](no-saves-on-thin-links.md)
- [After a few sick nodes, one more fails the job](one-more-sick-node-fails-the-job.md)
- [A file or library that only a kernel opened could change unnoticed](opened-only-inside-a-kernel.md)
- [On a full disk, a program that prints makes no saves, and its leavers were held](output-on-a-full-disk-stops-saves.md)
- [A fault that passes before anything is compared gives a wrong answer](passing-fault-that-nothing-is-compared-with.md)
- [Every rollback restarted the checkpoint, so none ever ended](rollbacks-restarted-the-checkpoint.md)
- [A sick node was put out with a save that the history did not have](save-missing-from-the-history.md)
- [A coordinator with a failing disk holds a suspension if all other nodes are leaving](sick-coordinator-among-leavers.md)
- [With long supersteps a drain ends in a rollback, where standing still would do](slow-drain-ends-in-a-rollback.md)
- [In the simulator, a very slow link was taken for one that loses tiles](slow-link-taken-for-a-broken-one.md)
- [A snapshot whose parts are spoilt after a later save is given up](snapshot-spoilt-after-a-later-save.md)
- [A snapshot was written, but never reported](snapshot-was-never-reported.md)
- [Without saves, or without the ledger, a release can be late](some-releases-have-no-last-resort.md)
- [The loop kept its time in a variable of `main()`, and ran past its end](the-loop-kept-its-own-time.md)
- [A kernel's plain and AVX2 builds gave different sums](two-builds-of-a-kernel-differed.md)
- [Two nodes that fall sick together fail the job](two-sick-nodes-fail-the-job.md)
- [What other users can still do to a job](what-other-users-can-still-do.md)
- [A node that computes wrongly for good still gives a wrong answer, if no audit meets its fault](wrong-node-that-no-audit-meets.md)

## Fixed

- [A check of the loop changed the answer](a-check-of-the-loop-changed-the-answer.md)
- [A kernel that only compared undeclared corners passed every check](a-compared-corner-passed-every-check.md)
- [One costly tile made its node seem three times as fast](a-cooling-tile-made-its-node-seem-fast.md)
- [A Fortran loop's log was taken for an input, and stopped the job](a-fortran-log-stopped-the-job.md)
- [`create` called a full disk an input/output error](a-full-disk-was-called-an-io-error.md)
- [A node was evicted with the last copy, on the word of a holder that had fallen silent since](a-holder-was-counted-on-after-it-fell-silent.md)
- [A coordinator whose mount had healed never finished its checkpoint](a-manifest-was-never-tried-again.md)
- [A node that could reach nobody gave up everybody's save](a-minority-gave-up-the-save.md)
- [A newcomer's first spot check stalled a superstep](a-newcomers-spot-check-stalled-a-superstep.md)
- [A node was called sick and lost, and worked on](a-node-was-called-sick-and-worked-on.md)
- [A pause of the whole job disarmed the kernel timeout](a-pause-disarmed-the-kernel-timeout.md)
- [A release had no last resort](a-release-needed-supersteps.md)
- [`status` showed a save that the history never mentioned](a-save-was-shown-but-never-logged.md)
- [A spot check caught a slip, a healthy node was blamed, and the job finished](a-spot-check-blamed-a-healthy-node.md)
- [A spot check took fifty times a flat tile's memory](a-spot-check-outgrew-the-memory.md)
- [After an upgrade of Bellows, neither version could resume a job](another-version-spoilt-the-job.md)
- [Audits took a node with large tiles over its memory](audits-took-nodes-over-their-memory.md)
- [Both copies of a tile could be in one rack, or on one host, unannounced](both-copies-in-one-place.md)
- [A moment's failure of Slurm's controller stalled a job, or ended it](busy-slurm-controller-ended-the-job.md)
- [A checkpoint was restored into another tiling](checkpoint-of-another-tiling-was-restored.md)
- [A checkpoint waited for as long as resizes held up a save](checkpoint-waited-behind-a-slow-save.md)
- [A network that lost only large packets stopped saves and releases](chunks-lost-for-ever.md)
- [A colon in JOB's path let another user run code as the job's owner](colon-in-job-ran-a-strangers-code.md)
- [Commands gave the wrong exit code on a failing disk](commands-gave-the-wrong-exit-code-on-a-failing-disk.md)
- [Commands waited for what would never come](commands-waited-for-ever.md)
- [A running job was taken for a copy, and a copy for the original](copies-and-originals-were-confused.md)
- [The copy of a program loaded a library from beside the job](copy-of-a-program-loaded-a-library-beside-the-job.md)
- [A copy of a running job lost output and snapshots](copy-of-a-running-job-lost-output.md)
- [Damage to the history was silent, and damage to the final status locked the job](damage-to-the-history-was-silent.md)
- [Newcomers that had crashed long ago made one later loss stop the job](dead-newcomers-failed-the-job.md)
- [A snapshot was given up because a deputy and its owner both wrote a part](deputy-and-owner-wrote-different-files.md)
- [The door did not compare edge rules, halos, reductions or tile counts](door-ignored-edge-rules.md)
- [The door compared ingredients, and never a result](door-never-compared-a-result.md)
- [Drains in a row, or a leaver while etcd was away, stopped all saves](drains-starved-saves.md)
- [After `amend`, the earlier program's snapshots stood as the new one's](earlier-programs-snapshots-after-amend.md)
- [An empty deck was taken for an output, and not held fixed](empty-deck-was-not-held.md)
- [A job whose ledger was empty waited for ever for its first size](empty-ledger-waited-for-the-first-size.md)
- [An eviction that had waited for the ledger took the last copy](eviction-outwaited-the-other-copy.md)
- [`export` broke its word in three ways](export-broke-its-word.md)
- [A very large halo killed the node that had to send it](face-too-large-to-send.md)
- [An `amend` that failed was half done](failed-amend-was-half-done.md)
- [Idle connections used up a node's open files](flood-used-up-a-nodes-descriptors.md)
- [A full disk left gaps in the history](full-disk-left-gaps-in-the-history.md)
- [A full disk made a job exit with the only copies of its work](full-disk-threw-the-save-away.md)
- [A store that was almost full, or slow for all, got healthy nodes retired](full-or-slow-store-retired-healthy-nodes.md)
- [To make room, the job deleted its only good checkpoint](good-checkpoint-was-deleted-for-room.md)
- [After a power cut, the history had the coordinator as lost](history-loses-a-living-node.md)
- [The history trusted a second fsync, and output was lost](history-trusted-a-second-fsync.md)
- [One hung thread ended all saves, and nobody was named](hung-copy-thread.md)
- [A disk that hung took the nodes down one by one, through their own log](hung-disk-stopped-nodes-through-their-log.md)
- [A newcomer whose kernel hung held the whole job still](hung-newcomer-stalled-a-drain.md)
- [Idle connections to the private ledger stalled a job](idle-connections-locked-the-ledger.md)
- [An integer sum that wrapped was undefined within a tile](integer-sums-overflowed.md)
- [With every checkpoint damaged, the job started again by itself](job-started-again-by-itself.md)
- [Kernels read a variable that the loop had set, and only one node saw it](kernels-read-a-variable-that-the-loop-sets.md)
- [Kestrel died of a thick sponge, and accepted nan](kestrel-took-odd-options-badly.md)
- [A coordinator that woke late cut the movie](late-coordinator-cut-the-movie.md)
- [A writer that woke late could spoil a published snapshot or export](late-writer-spoils-a-published-file.md)
- [A leaver that nobody could release stayed for ever](leaver-outlived-its-deadline.md)
- [Leavers took the last copy of a save](leavers-took-the-last-copy.md)
- [A library called libcurl3d was neither kept nor compared](library-named-like-the-runtimes.md)
- [A link in the `--metrics` folder made a node overwrite any file of its owner's](links-in-shared-folders-overwrote-files.md)
- [Commands took a live job for a stopped one](live-job-taken-for-a-stopped-one.md)
- [bellows::load read zeros for a missing part of an HDF5 dataset](load-read-zeros-for-a-missing-source.md)
- [No connection was made over a round trip of 0.9 s](long-round-trip-never-connected.md)
- [A loop that waited inside an OpenMP region crashed the coordinator in a rollback](loop-waited-in-a-parallel-region.md)
- [Fortran's MATMUL gave other bits on another make of processor](matmul-differs-by-processor.md)
- [A node that was added from outside a container died at once](node-added-from-outside-a-container-died.md)
- [A node that started before `amend` computed with the old arguments](node-computed-with-old-arguments.md)
- [A node's process stayed after its release, or ignored SIGTERM](node-outlived-its-release.md)
- [A stop that all nodes had died in ended the next run](old-stop-ended-the-next-run.md)
- [When all nodes were reclaimed, one bad mount blocked the last checkpoint](one-bad-mount-blocked-the-last-checkpoint.md)
- [After a deadline, one loss took a superstep that was still called saved](one-loss-after-a-deadline-dropped-the-save.md)
- [In a job of two nodes, one whose kernel fails was put out with no checkpoint](one-of-two-is-put-out-with-no-checkpoint.md)
- [One of two snapshots of a superstep went missing](one-series-of-a-superstep-went-missing.md)
- [A difference that had been seen could be forgotten, and the job then finished with a wrong digest](open-dispute-could-be-forgotten.md)
- [OpenMP in main() or in a plug-in made the answer depend on a node's cores](openmp-teams-outside-kernels.md)
- [A 64-bit integer beyond an edge went through a double](outside-value-lost-its-digits.md)
- [A spot check's poison sprang a correct program's floating-point traps](poison-sprang-a-trap.md)
- [An extra that was preempted as it started kept its machine](preempted-before-its-step.md)
- [One node whose connections were refused evicted the whole job](refused-connections-evicted-the-job.md)
- [With `--no-encryption`, a relay could read the grid and cancel the job](relay-read-unencrypted-connections.md)
- [`bellows run` killed its job when it could not read JOB, or could not print](run-died-of-what-it-only-watched.md)
- [Another user could swap a node's scratch folder, and read the grid](scratch-was-swapped-by-a-stranger.md)
- [A newcomer that had just been caught was given the same tiles unchecked](seed-was-committed-unchecked.md)
- [A job saw two nodes differ, and finished with a wrong digest all the same](seen-difference-was-only-a-warning.md)
- [A shrink took the survivors over their memory](shrink-overran-memory.md)
- [A disk whose syncs took 2 s stopped every release](slow-disk-stopped-the-ledger.md)
- [Installing `bellows` again, or an innocent option, ended a job under Slurm](slurm-job-ended-by-a-reinstall-or-an-option.md)
- [Under Slurm, machines were held with no node at work](slurm-kept-machines-without-a-node.md)
- [Under Slurm, a job that was suspended or cancelled ran on](slurm-undid-suspend-and-cancel.md)
- [The snapshot at the step of an amendment could vanish without a word](snapshot-lost-at-the-step-of-an-amendment.md)
- [Snapshots were given up for a leaver, some without a word](snapshots-given-up-for-a-leaver.md)
- [Snapshots starved the checkpoint](snapshots-starved-the-checkpoint.md)
- [A full /dev/shm, or moving the snapshots away, stopped the job](snapshots-stopped-the-job.md)
- [Copies that a file server had refused counted as saved](spill-refused-at-close.md)
- [Two tiles differed on a staggered point between two comparisons](staggered-points-differed-between-two-checks.md)
- [Start kernels could emit only 4 MiB](start-output-over-4-mib.md)
- [A stopping job trusted a checkpoint that it had condemned](stop-trusted-a-condemned-checkpoint.md)
- [Whoever could write to a site's etcd could forge a job's answer](stranger-forged-the-answer-in-etcd.md)
- [Another user could keep a job from being resumed on a machine](stranger-took-the-tether.md)
- [A new coordinator took a written part for lost, and rolled back](successor-took-a-written-part-for-lost.md)
- [`suspend` never returned while a job waited for nodes](suspend-hung-while-waiting-for-nodes.md)
- [The job's end was written only once](the-end-was-written-only-once.md)
- [A newcomer whose kernel threw held up releases, and had the job suspended](throwing-newcomer-held-up-releases.md)
- [A core that just fitted was never restored after it lost a machine](tight-core-never-came-back.md)
- [Floating-point traps that main() set killed the runtime's own threads](traps-crashed-the-runtime.md)
- [Living nodes were put out together, and the save with them](trials-evicted-both-copies.md)
- [Two commands changed one job at once](two-commands-changed-one-job.md)
- [With no limit on the stack, kernels had only 2 MiB of it](unlimited-stack-shrank-kernels.md)
- [One unreadable file on a scratch disk cost the whole save](unreadable-spill-file.md)
- [A wrapper script without `exec` kept signals from the node](wrapper-kept-signals-from-the-node.md)
- [A node that computed wrongly was never caught, unless one of its tiles moved](wrong-node-was-caught-only-in-a-move.md)
- [On NFS, snapshots were published with zeros in them](zeros-in-snapshots-on-nfs.md)
