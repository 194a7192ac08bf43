# During an audit, the coordinator's traffic grew with the number of nodes

**How it showed.** In a simulated job of 1,000 nodes, the coordinator's control traffic passed its bound by a tenth to a quarter.

**Cause.** Each node repeated its opinion with every heartbeat, until the slowest judge had answered.

**Fix.** An opinion is sent once, and again only if the way to the coordinator changes.

**Test.** `Scale.NoCostOfASuperstepGrowsFasterThanTheLogarithmOfTheNodeCount`.
