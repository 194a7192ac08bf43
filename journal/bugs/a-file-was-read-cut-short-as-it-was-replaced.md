# A file that was being replaced could be read cut short

**How it showed.** `status` failed once with "settings.json is not valid", just as the job was resumed.

**Cause.** A file's size was asked first, and that many bytes were then read. If a longer file took its place in between, only its beginning was read.

**Fix.** A file is read until a read comes short, which shows that it has reached the end.

**Test.** `PosixDisk.AFileThatIsReplacedMeanwhileIsReadWhole`.
