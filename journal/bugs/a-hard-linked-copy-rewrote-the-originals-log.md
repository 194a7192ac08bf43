# A copy made of hard links rewrote the original's log

**How it showed.** Found by an independent tester of the files. A job was copied by `cp -al`, and the copy amended. The finished original's log was cut back, and went on with the copy's lines.

**Cause.** Logs were cut and extended in place, whatever their count of links.

**Fix.** A rewind always makes a new file, and so does any change to a log that has another name. Each costs a copy of the log, and `tail -f` then needs to be `tail -F`.

**Test.** `Published.ALogsOtherNameKeepsWhatItHas` and `test_a_copy_of_hard_links_leaves_the_original_alone`.
