# A resume doubled a collection's footer

Found by an independent tester of programs.

**How it showed.** `main()` wrote an empty XML collection, and the loop went back over its closing tag for each entry. After a resume, one such tag stayed in the middle.

**Cause.** A later `main()` adds the lines of its heading that a log lacks, unless the loop chooses places in that file. A seek from the end did not count as that.

**Fix.** It does.

**Test.** `test_a_resume_does_not_repeat_a_footer_that_the_loop_moves`, in `tests/e2e/test_output_habits.py`.
