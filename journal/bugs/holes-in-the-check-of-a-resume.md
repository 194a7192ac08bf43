# A resume overlooked a snapshot that was cut short or lost

**How it showed.** [The check for missing results](a-resume-was-silent-about-lost-results.md) had holes. In each, the job finished with 0, though a snapshot that it had reported was of no use. Something other than Bellows had spoilt that first.

| Cause | Fix |
|---|---|
| The history had no sizes, so a file that was cut short passed | Each `snapshot` event has [a size and a CRC](../event-numbers.md). A resume compares the size, and `bellows verify` both. Of older formats' snapshots, only an empty one is noticed |
| `bellows node` left the file `do-without` for a later resume, where it covered a later loss | `bellows accept-losses` names each loss in the history at once |
| If the disk failed as `node` or `amend` asked for the time of the job's key, a restore in place was not noticed: 2 of 824 injected faults | A job whose key cannot be looked at counts as restored |
| `status` could fail in the instant in which a copy got its own keys | A command reads no keys of a copy |

**Test.** `test_a_snapshot_that_has_been_cut_short_counts_as_missing` and the test after it, in `tests/e2e/test_job_folder.py`, and `tests/e2e/test_damage.py`. The third has none.
