# A save lay only on preemptible nodes, and nothing said so

**How it showed.** The stable nodes had little memory, so both copies of many tiles lay on preemptible nodes. `status` showed `exposed` as false, and there was no warning. Twice, one preemption then suspended the job at step 0.

**Cause.** `exposed` asked only whether the members would allow a better layout. When they did not, the layout's own mark, `is_preemptible`, was read by nobody who reports.

**Fix.** While the job has a stable node and some tile of the kept save has no copy on one, `status` says `exposed`, and the history has a warning with the remedy. No placement can do better: the stable nodes lack the room.
A job that has only preemptible nodes is not called exposed, since its user chose that, and nothing could end it.

That was only a warning. Such a save is now [written to disk before it is reported](a-save-was-reported-that-one-fault-could-take.md).

**Test.** `NearCopies.ASaveThatAPreemptionCouldTakeIsExposed` and `OneWithACopyOnAStableNodeIsNot`.
