# An amended job overwrote the last snapshot of its first run

**How it showed.** Found by a test of the clients. A job finished with a snapshot of all its cells, and was amended to go on with coarser ones. That file was replaced by a coarse one, with no word.

**Cause.** The last iteration is run again by the new program. Where that asked for something else in the same series, its request won, and the file has the same name.

**Fix.** The earlier program's request stands, as its lines of output do. A warning says so. To have the new program's at that step too, give it a series of its own.

**Test.** `test_nor_does_another_request_replace_the_snapshot_of_that_step`, in `tests/e2e/test_snapshots.py`.
