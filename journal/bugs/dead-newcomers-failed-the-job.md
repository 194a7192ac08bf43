# Newcomers that had crashed long ago made one later loss stop the job

**How it showed.** Four granted nodes crashed before they had tiles, which did no harm. Later one working node died, and the job ended as `failed`.

**Cause.** The recovery read what every crashed node had left behind, and put each on trial as a working node. That used up the number of nodes that may be retired.

**Fix.** The record notes that a node left as a newcomer, and a recovery passes those over.

**Test.** `Trial.NewcomersThatCrashedLongAgoDoNotMakeALossStopTheJob`.
