# A history that was replaced by a copy swallowed all later output

**How it showed.** Found by an independent tester of the operator's tools. The open file in `JOB/events` was replaced by a copy, as in a migration. All later events were lost, and `verify` found no damage.

**Cause.** The writer asked only whether its name was still there.

**Fix.** Before each write it also asks whether that name is still its own file. If not, it puts its own back, and begins a new segment.

**Not checked.** A replacement from another client of a file server.

**Test.** `test_a_history_that_is_replaced_under_its_writer_goes_on`. It was seen to fail without the fix.
