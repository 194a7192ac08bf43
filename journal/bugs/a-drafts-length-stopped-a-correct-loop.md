# A loop that asked a draft for its length was called impure

**Found by** an independent tester of the rules for programs.

**How it showed.** It added `tellp()` to a count in the globals, and was stopped after one superstep.

**Cause.** In the loop's witness a draft was `/dev/null`, whose position is always zero. The copy that is to prove a difference got the same zero.

**Fix.** A copy that may measure writes its drafts into memory, and so has their true lengths.

**Test.** `test_a_loop_may_ask_a_draft_for_its_length`, in `tests/e2e/test_watched_drafts.py`.
