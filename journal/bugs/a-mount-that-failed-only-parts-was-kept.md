# A node whose mount took small files, but no part, was never named

**How it showed.** Other nodes wrote its part of every checkpoint, each time with a warning. It was never retired.

**Cause.** A node is blamed for the shared disk only after a trial, in which it and another each write a small file. It passed that.

**Fix.** A node is retired once others have had to write three of its parts in a row, over a minute or more. A part that was only slow, or that found no room, does not count. Nor does one that failed together with most others: at first it did, and a fault of the site that kept coming back retired the nodes for which it ended last. A new coordinator counts afresh.

**Test.** `Checkpoints.SoIsOneThatTakesSmallFilesButNoPart` and `Snapshots.AFaultOfTheSiteThatKeepsComingBackRetiresNobody`.
