# A large input that was edited while nodes had it mapped gave a wrong answer

**How it showed.** `main()` mapped a table of 65 MiB, which was edited while the job ran. The job finished with an answer that
belonged to neither table.

**Cause.** The size and time of a file that is too large to copy were looked at only when a node or a tile started.

**Fix.** While a process has such a file open or mapped, they are looked at after every kernel, before its result is used. If they
have changed the kernel fails, so nothing computed since is saved.

**Still open.** An edit that also puts the time back is seen only if it touches the sample. To see all would mean reading the whole file on every node, and after every kernel. The time of the inode's last change
cannot be put back, but it also differs after `chmod`, and between nodes' own copies, so it would refuse right jobs. `test_a_large_input_is_held_though_its_time_is_put_back` is expected to fail.

**Test.** `test_a_large_input_that_is_edited_while_it_is_mapped_stops_the_job`, in `tests/e2e/test_one_computation.py`.

**Cost.** One `stat` under a lock for each kernel and each such file, about a microsecond on a local disk. Merely touching such a
file stops the job, which `bellows amend` reopens.
