# A mistake with a draft was refused only after its files were lost

**Found by** an independent tester of the rules for programs.

**How it showed.** `np.save` added a suffix at step 20 of an iteration of 200. The job stopped at step 199, and once it was amended it lacked nine files.

**Cause.** What lies beside a draft, or on a path that had been handed in, was looked for only at the iteration's end. The supersteps before that had been saved.

**Fix.** A closed file beside a draft is refused at the next superstep. A draft's folder goes as it is handed in, and the fence refuses a write to its path. So folders no longer pile up in a long iteration.

**Test.** `test_a_mistake_is_refused_before_the_next_superstep`, in `tests/e2e/test_watched_drafts.py`.
