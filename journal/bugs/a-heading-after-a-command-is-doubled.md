# A heading's lines after a command's are written twice

**Still open.** An independent tester of programs found it.

**How it shows.** `main()` writes its log's title, has a command add to it (`date >> log`), and then writes the columns' names. With no fault, the log has those names twice.

**Cause.** A later `main()` writes to a draft, which lacks the lines of the command, since that is left out. `new_lines` in `first_main.cpp` compares draft and log by position, and takes the rest for a new heading.

**Not tried.** To pass over the lines that only the log has. That could drop an amended program's heading. Run the command last.

**Test.** `test_a_heading_that_a_command_adds_to_is_written_once`, in `tests/e2e/test_next_process.py`.
