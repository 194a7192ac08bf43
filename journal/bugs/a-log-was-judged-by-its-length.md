# A log was judged by its length

**How it showed.** Found by an independent tester of the files. A log that was given a heading was cut in the middle of a row, and a sorted one stayed sorted. One that was cut short during a round came back with zeros for all its lines. Each job finished.

**Cause.** The publisher compared lengths alone, and did so when it planned a round, long before it wrote. A write beyond the end left a hole, and from then on the length was right.

**Fix.** The note has each log's checksum. A log is read against it at each stop, resume and amendment, and whenever its length is not as it was left. One that differs is set aside whole and rebuilt. The length is checked again just before each write. A stop or a handover now reads the logs once.

**Test.** `Published.AStopMendsWhatHasBeenChangedInPlace` and `test_an_edited_log_is_set_aside_whole`.
