# A large input that was edited while nodes had it mapped gave a wrong answer

**How it showed.** `main()` mapped a table of 65 MiB, which was edited while the job ran. The job finished with an answer that
belonged to neither table.

It did the same if the file was edited at any time and its time of modification put back, as `cp -p` or `rsync -t` can do.

**Cause.** A file that is too large to copy was known by its size, its time and a sample, and those were looked at only when a node or a tile started.

**Fix.** `create` hashes the whole file, and notes in JOB which inode it was, and when that last changed: a time that nobody can put back. A node that finds the same trusts the hash.
Any other reads the whole file, and adds its own note. So a `chmod`, or a node's own copy, costs one reading and refuses nobody.
While a process has such a file open or mapped, all this is looked at after every kernel, before its result is used. If the bytes have changed the kernel fails, so nothing computed since is saved.
`amend` goes by the same hashes when it says what is new.

**Test.** `test_a_large_input_that_is_edited_while_it_is_mapped_stops_the_job`, `test_a_large_input_is_held_though_its_time_is_put_back` and `test_a_mapped_input_may_change_its_mode_but_not_a_byte`,
in `tests/e2e/test_one_computation.py`.

**Cost.** `create` and `amend` read every large input once, less its holes, unless it is named with `--unchecked`. If only a kernel opens it, or its mode changes while it is open, the nodes read it, and that superstep waits.
One `stat` under a lock for each kernel and each such file, about a microsecond on a local disk. Merely touching such a file stops the job, which `bellows amend` reopens.
