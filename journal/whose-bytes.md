# Whose bytes are these?

**The problem.** [The door](the-door.md) kept its promise through crashes, but not against people and disks. Testers wrote over twenty scripts in which a file was cut, overwritten or left out, nearly all with exit code 0.
They had one cause: the publisher judged a file by its name, its size and its own note, though the history has the bytes or their checksum.

**The choice.** Two rules, and no case for any one scene.

1. No byte is changed unless the history's checksum shows it to be the job's. Any other is first given a durable second home, by one function that never overwrites.
2. A job does not finish while a file differs from the history. What the history carries is made again. A large version with no sound copy is *owed*.

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When a log is read | At each stop, handover and amendment, and when its length has changed | In every round, the cost would grow with the log. A round writes only at the end, so it destroys nothing by not reading |
| How a log is appended to | At its offset, after a last look at its length | `O_APPEND` could never overwrite a remark that is added in the microseconds between. But a deposed coordinator's write would then double a line, perhaps after the job's end |
| How a rewind cuts a log | By a new file | A truncation changes hard-linked copies, and cannot be fenced: the caller may be paused just before it |
| How a user's remark is cut off | In place, if the log has one name | A new file leaves `monitor >> log` writing to one that has no name |
| Large files at a stop | Read, unless written once and still of the size and date that publishing gave them | To read terabytes of dumps would hold every node for hours. The date only spares that reading: `verify` reads all, and nothing is overwritten on its word. A comparison with the record's time would depend on the file server's clock |
| A replay's staged file | Found by step, size and checksum | A new record for it would change what the history promises, that each output is there once |
| A file that is absent | Removed by the user, unless the job may have been restored | Nothing in a copy tells the two apart. A list of removals would itself be copied at another moment |
| Unknown files in a restored job | Set aside if they are newer than the history, and named like its files but for their numbers | To move all unknown files would empty a working folder that `JOB/files` links to. A list of the job's files within the folder would break `diff -r` against a run alone |
| A damaged history | Files that are there are left as they are | They may be of the very records that cannot be read |
| A suspension on a failing disk | Goes ahead, and `suspend` and `verify` fail | To refuse it would keep nodes past their deadlines, for bytes that the history has |
| Whose an export is | A hash of the job's identity, in its seal | An HDF5 attribute would survive the user's edits, which are then lost. A list in JOB needs the right to write there |
| A program that runs alone | Still begins its logs anew, except in a job's folder | It has no history, and each run would leave a copy of all its files |

## What failed

`publishing_property_test.cpp` mixes edits, links, torn copies, disk faults, amendments and power cuts, with and without hard links. It found five mistakes that the tests of single scenes had passed.

- **A log that two rewinds had touched stayed behind.** It was compared only with the first record that had ever been taken back.
- **So did one that was published but not noted.** The rewind left it for the next append to set aside, and a second rewind took that append back.
- **A file that a rewind had removed came back after a power cut.** The try that removed it failed before its sync. The next found nothing to do, and noted the rewind. Whatever a retry finds already done, it now syncs.
- **So could an older note,** and `verify` then took a rewind for pending. That took over 13,000 seeds. The first guess was a note that had been removed and not written again, which was possible too, and is mended.
- **And so could an edited file that had been mended.** It is now noted as owed before it is mended.

An independent tester of these fixes found three more.

- [Remarks through a descriptor that stayed open were lost](bugs/the-rules-for-files-had-three-gaps.md), since every cut made a new file.
- `chmod -R` made a job count as restored, and so its removed files as missing.
- A copy could replace its original's export.

**A wrong guess.** The temporary for a folder on another disk first had one name for all terms, so that a successor would replace it. But a deposed coordinator could then put its own bytes under the successor's rename. Each term has its own.

## Costs

Not timed. A large replacement is read twice more, once staged and once when it is replaced, and is copied where there are no hard links. A stop opens every replaced file, and reads the logs, the small files and those with several versions.
A rewind copies each log that it cuts. The coordinator remembers each replaced file's name, about 200 bytes for each.
