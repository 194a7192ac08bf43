# Did any old bug come back?

Much of the runtime was rewritten after e699a4ad. So at f892834e we ran all 315 reproductions of old bugs again, and the stages `nfs` and `known`, which CI leaves out.
None lost data or gave a wrong answer. The machine's 32 cores mostly had a load of 60 to 600, so what failed by the clock was run again when it was calmer. Both results are given.

The reproductions are scripts that testers wrote to show one bug each on real processes. They are not in this repository, and none was edited.

## A first count misled

Of the 308 that do not time supersteps on idle cores, 263 said that their bug was gone, 2 that it was there, and 43 could not set their scene.

But many make one node faulty by a variable in its environment, and a job now gives every node [the environment that it was created in](../docs/operating.md#the-environment). Their faults never happened.
Some noticed that, and others passed: one for a wrong node reported the right digest and no aborted resize.

We picked the 61 whose source reads the environment, preloads a library or changes a static variable, and ran them again with `--unchecked` for those names added to the command that creates the job.
Then 60 said that their bug was gone, one of them at its second try: in the first, a renewal under Slurm had not come after 200 s, which we did not trace. The other is `old_programs_snapshot_after_amend`, below.
The picking was by patterns in the source, and by reading each script's last line, so it may have missed one.

## The 45 that did not pass at first

| Scripts | Why | What shows the scene now |
|---|---|---|
| 23 on a program's own files | The fence refuses the program, or its launch script is refused | `test_fence.py` and `test_admission.py` for the refusals, and `test_door.py` for the same outputs through the door |
| `unchecked_output_is_emptied_by_every_node` | It still loses its samples. It names its output with `--unchecked`, which now means that every node and repeat changes the file | Nothing: the manual says that no result may depend on such a file |
| Ten whose fault needs a node's environment, or a static variable | As above | They pass with `--unchecked`. One is the scene that put zeros in snapshots on NFS |
| Three on SEG-Y models | Kestrel asks for `--grid` if a file does not count its traces | They pass with `--grid`. `test_segy_inputs.py` has such files |
| Two on an iteration's results, and one on the room for frames | At a load of about 180, a handover stalled for 5.7 s, and the others ran out of time | At 60 to 130 all three passed. The stall was 1.6 s |
| `empty_deck_is_not_held` | The fence refuses to open the deck for writing | `test_a_deck_that_was_empty_stays_so`, and the habit `fopen-r+` in `test_fence.py` |
| `edited_tiles_scramble_state` | The settings' checksum refuses even its first, harmless edit | `test_tile_counts_cannot_be_edited_by_hand` |
| `old_programs_snapshot_after_amend` | An interrupted job now leaves a checkpoint, so it does not start afresh | Three tests of amendments in `test_snapshots.py`, one for each scene |
| `resumed_without_inodes_passes_for_suspended` | The fence refuses its log | `test_a_job_that_could_leave_no_sign_is_not_resumed` |
| `program_of_other_version` | The release that it builds needs libsegyio, which is no longer installed | `test_only_an_amendment_changes_a_stored_job`, and the new `test_a_program_of_another_release_is_refused`, in which a script answers as such a program would |

Six of the seven that time supersteps passed. One shows [an open bug](bugs/a-grow-on-full-links-stalls.md), with stalls of 2.7 and 3.3 s. `grow_stalls` needs idle cores: it twice failed to set its scene, and passed at a load of 25.

At 30ce291a, after the last changes to the election, we ran 58 again: those on saves, last copies, slow or cut-off nodes, and wrong nodes. All passed, one at its second try, since at a load of 900 its job had not started in time.

## NFS

All three tests passed unchanged, in 10, 24 and 3 minutes. It took up to three tries.
In the first, nine guests had about one core between them, and etcd did not answer in time. We stopped that run.
In the second, `status` under NFS 3 named no coordinator while the job ran on. It gives up within 5 s, and the emulated machines were starved.

Linux shares cores by session. Each node of other tests had a session of its own, and all the guests had one between them. With a session and a higher priority for each test, they passed.

## The open bugs

Of 44 tests in `tests/known`, 14 passed and 23 failed as expected. The test of 1,000 nodes was left out.

- Two rounds that fail only at times passed: saves on thin links, and a release's estimate. One pass mends neither.
- A recovery took 11.3 s where 8 are allowed, and a grow behind a short queue stalled for 2.5 s. Both passed when the load was lower.
- The round of `test_a_resume_waits_for_no_node_that_has_exited` stood for 135 s, and passed when it was played again. All nodes and the ledger had been killed, and a new node started before `amend`, which was refused.
  The job then waited for the holders of its last save, [as promised](../docs/promises.md). That is not the bug which the test is for, but the test cannot tell them apart.
- The two tests that a grow or a shrink leaves the kernels their core failed twice each on busy cores. Twice they found that the cores were not idle. Once the shrink stalled for 4.4 s, and once the grow had not ended after 300 s, while another job was bound to the same core.
  At a load of 25, each on four cores of its own, the shrink passed and the grow failed as expected.

## Stored jobs

All 62 tests of `test_old_formats.py` passed. Jobs of formats 0 to 4 export the bytes that their own release exported, and finish with the digest and output of a run in one process.
Those of format 4 have frames, particles, C, Fortran, Python and a log of their own. `tools/store_jobs.py` could not make the last kind, and now stores a job that writes through the door.

## A bare Debian 12

In a minimal root of 88 packages, a fresh clone of f07fa66c passed `./run demo`, and `tools/install_packages.sh` installed the tests' packages.
That root has glibc 2.36-9+deb12u15, whose `pthread_cond_t` has another layout than the one that we develop on, so no compiled file could be reused.
We ran 15 files of end-to-end tests there, among them those of Grid Engine, Slurm's operator, the fence, the door and hidden state. 664 tests passed, 2 failed as expected, and 1 needs ThreadSanitizer.
