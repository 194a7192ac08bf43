# After a power cut, the history had the coordinator as lost

**How it showed.** Every node was killed and started again under its name. For the one that became coordinator, the history said `joined` and then `lost`.
A script that follows the events had a working node as lost, for good.

**Cause.** A newcomer is let in only once its name is free. But one that finds no coordinator takes that role and lets itself in, before it has found its old self dead.

**Fix.** While a member of the same name is left, the newcomer's `joined` waits. It is written straight after that member's `lost`, so the two always alternate.

**Test.** `PowerOff.ANodeThatIsBackUnderItsNameIsLostBeforeItJoins`.
