# Plain names, and a stage for the job

**The problem.** The protocol was as large as TigerBeetle's, and harder to enter. Its parts had private names, one file held 293 constants for 250 objects, and no type said where a job was.
**The choice.** Move and rename, delete no logic, and prove it by the simulator. **The number.** 0 of 3,700 seeded runs changed, in twelve mixes of faults (`./run compare 46a839b0`, at a3a180db). It still stands.

| Step | What it gave by itself |
|---|---|
| `./run compare BASE` | A hash of the times of all events in each run. Both sides take about a minute on 16 cores |
| Folders and names | `office/` became `state/`, `record/`, `history/` and `costs/`, and audits left `failure/`. The checks that a node makes of itself left `Work` |
| A `tuning.hpp` for each folder | 78 constants stay in `core/`. The others lie in the lowest folder that has all their users, so a change rebuilds that folder alone |
| `kTrials` | It stood for 16 limits, which now have a name and a sentence each. All are still 3 |
| `stage_of()` and `stopping_of()` | Five stages and three reasons to stop, with nothing stored. Four assertions on the transitions held in every run |

| Was | Is |
|---|---|
| Office, Desk, Scribe, Chronicle | CoordinatorState, ClientRequests, RecordWriter, EventLog |
| Duty, Duties | CopyTask, ComputeState |
| Snapshot (of a tile), Specimen | PinnedTile, AuditSample |
| Debts, Vigil, Summons | PendingAudits, BeaconWatch, WriteRequest |
| Parting, Tryout | KeeperPlacement, LinkTest |
| `packed`, `is_running()` | `write_only`, `has_cursor()` |

Older pages use the old names. `JOB/summons`, events and field numbers are unchanged.

**What was not done.** `review()` is a switch only in its last part. Each earlier part can begin a recovery or end the job, so the stage has to be read again after each, and one switch at the top would have changed the runs.
Most uses of `is_running()` meant "running, or writing the save", so they became `has_cursor()` and not a test of one stage. Only five were compound tests that a stage could replace.

**A near miss.** Replacing `snapshot` by `pinned` in `shelving.cpp` would have compiled, with a local of that name hiding the parameter. A search for each new name before the replacement found it.
