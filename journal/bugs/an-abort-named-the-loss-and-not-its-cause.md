# An abort named the loss of a newcomer, and not its cause

**How it showed.** `test_a_shadow_that_differs_in_any_result_aborts_the_resize` failed once on a loaded machine. The reason in `resize_abort` was "a node that was to receive tiles has gone".

**Cause.** Resizes are reviewed only while the ledger has every change, and audits do not wait for the ledger. If the write of a dispute was slow, the audit convicted the newcomer and removed it first.
The review then looked for disputes of members only. The resize was aborted all the same, so only its reason and a warning were wrong.

**Fix.** The review also looks for the dispute of a receiver that has gone.

**Test.** `AResizeIsAbortedForItsDifferenceThoughTheVerdictOvertakesTheLedger`, in `tests/scripted/disputes_test.cpp`.
A ledger that took 0.5 s for each call did not show it, since the audit of a script's long supersteps takes longer still. It has to be away for 3 s.
