# `amend` dropped the variables that its shell lacked

**Who found it.** It was a known limit. An independent tester of the known leads showed it.

**How it showed.** `main()` read `MODEL_RATE`. The job was extended from a shell without that, and went on at the default rate.

**Cause.** The whole environment was recorded anew.

**Fix.** The record keeps what the shell lacks, and the program is described and tried with that too. To set one empty drops it, since a program may ask only whether it is there. Variables of the loader, of Python and of Bellows are not kept: an old path would undo an upgrade, and what they load is compared anyway. Noting which variables the program reads was not chosen. A kernel may read one days later, and Python reads them all at once.

**Test.** `test_amend_names_what_differs_and_keeps_what_its_shell_lacks` in `tests/e2e/test_environment.py`. Its forerunner demanded the loss.
