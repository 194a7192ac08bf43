# A scratch model was half made

Found by an independent tester of the clients.

**How it showed.** `main()` builds a model in two steps, such as `cat a > m` and `cat b >> m`, reads it and removes it. On one node and with no fault, the job finished with half of the model.
Two of the five ways were new with 77c475e7, since which a command that appends is run only once.

**Cause.** A later `main()` leaves a command out if all that it made is there. The first command was run, since `m` was missing, and that made the second seem done. The job had no copy of `m` to compare with, since it was gone by `run()`.

**Wrong guess.** That running the second command too would mend it. It does on one node. But all nodes share the name: with four, even a model of one command failed in four runs of four, with a message about a file that is read and changed.
A node can also read another's half-written file, and nothing tells: the tester then got an empty model in 10 of 30 runs on three nodes. A lock would make 256 nodes run the mesher in turn.

**Fix.**

- `create` and `amend` refuse a file that a command makes, that `main()` reads and removes, and whose name is the same in the next `main()`. The message says to leave it in place or give it a private name.
- A command is run if this `main()` has itself begun a file that it makes. That is needed for a deck that only the next command reads, from which `amend` made a wrong mesh, and for `--unchecked` files.
- The same tester showed the reverse: after `remove("m"); system("mesher > m")`, a later `main()` did not find `m`, so no job could be made. An input is now back once its command has been left out.

**The first fix was too wide,** as another independent tester found. A temporary log that `main()` began and the mesher added to made every node mesh again, and `amend` overwrite a model that the user had edited.
So a command is still left out if an input that it made is there, unless a later command reads the begun file.
That last condition came from a third tester, who showed that the narrower rule meshed a raw deck, and took a log that `amend` had written afresh for a deck. That fix in turn ran a mesher past all of `amend`'s checks whenever `grep` looked at its log, which overwrote an edit or doubled a part.
Such a command now goes through the same checks as any that is stale, and a later command counts only if it may lead to a file.
The note of an edit never ended either, and froze the model in silence: `amend` now asks the user to choose once a lasting source changes. Each of the first three versions had a regression. The second tester showed three older bugs, now mended:

- An edit was kept by one `amend` and overwritten by the next, if the deck was temporary and so always new. JOB now notes the edit.
- `amend` wrote a deck afresh, left out its filter, and meshed the raw deck. The filter is now run, or `amend` refused.
- `mv w/model .` seemed to succeed in its first attempt, which is to replace `.` itself, so the old model stayed.

**What that left open.** A scratch file that `main()` reads only through another command, as by `popen("sort m")`, is not refused. Four nodes finished with half a model in 3 runs of 8. No fix was tried: `create` does not watch what commands read.
`test_a_scratch_file_that_main_reads_through_a_pipe_is_refused` is expected to fail.

**Cost.** Such a program is refused even where it worked: on one node, or with the file in `/tmp` and one node to a machine. So is one that opens the file and then renames it. The changelog has the step.

**The end of it.** [The fence](../fence.md) refuses every command before `run()` has returned, and the code that is described here is gone. Scratch lies in a folder that each process has to itself.

**Test.** `test_it_is_refused_alone_and_at_create`, in `tests/e2e/test_fence.py`.
