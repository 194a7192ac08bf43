# A heading's lines after a command's are written twice

An independent tester of programs found it.

**How it shows.** `main()` writes its log's title, has a command add to it (`date >> log`), and then writes the columns' names. With no fault, the log has those names twice.

**Cause.** A later `main()` writes to a draft, which lacks the lines of the command, since that is left out. `new_lines` in `first_main.cpp` compares draft and log by position, and takes the rest for a new heading.

**Not tried.** To pass over the lines that only the log has. That could drop an amended program's heading. Run the command last.

**The end of it.** [The fence](../fence.md) refuses every command before `run()` has returned, and the code that is described here is gone. `main()` writes no heading either: iteration 0 does, through `append()`.

**Test.** `test_it_is_refused_alone_and_at_create`, in `tests/e2e/test_fence.py`.
