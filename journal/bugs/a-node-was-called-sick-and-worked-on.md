# A node was called sick and lost, and worked on

**How it showed.** One kernel just outlasted `--kernel-timeout`. Its node was set aside, came back and was given tiles. The history then said `sick` and `lost` of it.

**Cause.** The verdict on its former self was given when another node passed that superstep, whatever had happened since.

**Fix.** A node comes back only once its kernel has returned, and that acquits it.

**Test.** `Trial.ANodeWhoseLongKernelReturnsIsNotCalledSickAsItWorksOn`.
