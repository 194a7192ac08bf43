# A program's word on its environment outlived it

**Who found it.** An independent tester of the changes since the last release.

**How it showed.** One version called `bellows_unchecked_environment("STEPS")`. The next took its end from that variable, which the job still did not record, and so it ended at the default.

**Cause.** The program's names were stored among the user's words, and nothing took one out.

**Fix.** They are stored as `declared:NAME`, and `amend` asks each program anew.

**Test.** `test_a_programs_word_on_the_environment_holds_for_no_later_one` in `tests/e2e/test_strays.py`.
