# Tests that failed by chance

**The problem.** CI turned away three batches of work in a row, each for one test of about 9,000. A study of 2ff7653a put the chance of that at one run in four, and named seven causes.

| Cause | At fault | Mend |
|---|---|---|
| The report's test demanded a gain from a grow that may have none | The test | It checks the card against the history. `test_a_grow_that_gains_is_told_so` waits for a gain. A second reader found that this demand had been dropped there too, and it is back |
| That test clicked on a resize that may have been aborted | The test | It clicks on the first that committed |
| [A folder that was still there counted as removed](bugs/a-folder-that-was-still-there-counted-as-removed.md) | **The product** | `remove` goes over it again |
| A shot had to end within the 10 s for which `suspend` waits | The test | It vouches for the iteration if the suspension took that long. `test_snapshots.py` covers the wait itself |
| Another test took the port of a node that had been killed | The rig | Each worker has a network of its own |
| Under `nohup`, children ignored SIGHUP | The harness | It restores the default |
| A listed seed began to pass, and only the full run looked | `run` | The quick stage runs the known seeds |

Property tests now have a fixed seed in `./run test`. That explores less, so draw fresh ones when you hunt.

**A worker's network needs a card.** With loopback alone, the tests of `--listen` would have had no outward address to choose. It has one end of a veth pair, and a default route that leads nowhere.

**What was measured,** on a machine whose load was 60 to 180.

| | Rounds | Failures |
|---|--:|--:|
| All of `e2e` and `faults`, 2,878 tests, with the new networks | 1 | 0 |
| The 501 tests of `e2e` that were new or changed since 2ff7653a, at d299f5fb | 8 | 0 |
| The 142 that came with the fixes of files, drafts, the freeze and Kestrel | 3 | 0 |

Eight good rounds show only that such a test fails less than once in three. They were not repeated under a sanitizer.

**Suspects that stand.** None has been seen to fail. `test_strangers.py` gives an added node 2 s to end with `run`, and `test_lost_racks.py` gives a recovery 10 s. Three tests aim at a moment, and fail if four to ten aims all miss.
