# A node that did not find a deck computed with the defaults

**How it showed.** Found by a test of programs. `main()` looked for its deck beside its own binary, and had defaults for a missing one. One process printed 1500, and the job 500, with no warning.
A deck that was found with `realpath`, and moved away while the job was suspended, gave 646.

**Cause.** Nodes run a copy of the binary, which has no deck beside it. The door compared the job's inputs with its copies of them, and never asked whether `main()` had opened them.
`create` did run [the probe](door-never-compared-a-result.md) in a plain process and in one that was started as a node, but it dropped any result that differed.

**Fix.** There are two rules. The second needs no knowledge of the cause.

- The job notes which files `main()` reads or finds. A node that leaves one of those inputs unread is refused. If it has a reason, such as an `--unchecked` cache, or if the file was only asked for, the probe decides.
- If the process that is started as a node misses such a file at `create`, or gives another result on the probe, the plain one is run again. If that repeats itself, the job runs the binary where it lies,
  and is refused if that does not help either. What the plain one does not repeat, as when its first run has left a cache, binds no node.

The probe now also runs the first 4 to 32 supersteps of the loop on its tile, since a time step that begins as zero hid all that a kernel does. And `realpath` [answers for a kept input](a-link-to-a-virtual-dataset-gave-zeros.md) as it did at `create`.

**Test.** The first six in `tests/e2e/test_like_one_process.py`.

**Cost.** `settings.json` lists the files. `create` probes the loop too, and runs `main()` a third time if it has met a difference.
