# A signal can interrupt a file call of a copied job's code after `run()`

**How it showed.** An independent tester of the files found it. That code had a timer of 10 ms, and `os.replace` failed with `InterruptedError`. With a timer of 0.1 s it passed. No file was lost.

**Cause.** Such calls wait while [the overseer](an-original-that-has-moved-far-is-not-spared.md) sets the original's file aside. Linux keeps signals from that wait only once the overseer has taken the call.

**Still open.** Install the handler with `SA_RESTART`, or stop the timer.

**Test.** None.
