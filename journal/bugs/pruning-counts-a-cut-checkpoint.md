# Pruning counts a checkpoint with a cut part as one of the two

**Still open.**

**How it shows.** A part of the newer checkpoint is cut short, and nothing has marked it as damaged yet. The next checkpoint keeps that one, and deletes the older, sound one. The job has one usable checkpoint until it writes another.

**Cause.** `Checkpoints::prune` asks `is_whole`, which goes by the names of the parts.

**What to do.** After trouble with the disk, run `bellows verify`, which marks the damage.

**Why it stands.** `looks_usable` would find the cut, but it has the coordinator read the end of every part. A coordinator that misreads must then neither delete a sound checkpoint nor keep them all.

**Test.** `test_a_checkpoint_with_a_cut_part_does_not_push_out_a_sound_one`, in `tests/e2e/test_damage.py`, is expected to fail.
