# An inherited descriptor passed the fence

**Found by** an independent tester of the files.

**How it showed.** Nodes were started with `7>>log.txt`, and the loop wrote to descriptor 7. After a crash, the lines since the last save were there twice.

**Cause.** The fence judged only calls that name a file.

**Fix.** Before any library is set up, the process notes which descriptors it was given that can write a file. A write through one is judged as an opening of that file would be. Where the program prints is exempt.

**Test.** `test_an_inherited_descriptor_meets_the_fence`, in `tests/e2e/test_watched_drafts.py`.
