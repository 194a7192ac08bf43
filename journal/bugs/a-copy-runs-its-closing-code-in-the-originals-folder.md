# A copied job's code after `run()` can overwrite the original's files

**Still open,** and it has no test here yet.

A copy of a job keeps the original's working folder. When it finishes, its code after `run()` runs there with no fence, and writes over whatever the original's has made under the same names. Format 4 refused that, by the guessing that is now gone. `JOB/files` is not affected.

**Way out.** Let that code write under `BELLOWS_FILES`, or amend the copy from another folder.

**Not tried.** To refuse the closing code of a copy that has not been amended.
