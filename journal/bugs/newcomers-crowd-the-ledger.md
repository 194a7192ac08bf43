# Hundreds of newcomers crowded the coordinator out of the ledger

It cost time, and no data.

**How it showed.** 500 processes [joined 500](../a-thousand-joins.md) on an overloaded machine. For 28 s in one run, and 58 s in another, no join was recorded, and calls to etcd timed out, the coordinator's writes too.

**Cause.** A newcomer that was not admitted within 1.2 s read the whole record in every round of `Election::look_up`, although the coordinator answered it. That was 5,090 reads in one grow. After a timeout each began with a new handshake. So the write that would admit them all waited behind them.

**Fix.** A newcomer leaves the ledger alone while its coordinator answers or the history grows, apart from one look in every 3 to 6 failure timeouts. Its rounds grow longer too. The same grow then made about 110 reads, and its joins never paused. [The journal](../a-thousand-joins.md#newcomers-leave-the-ledger-alone) has the rules and the figures.

A job of 1,600 [still fails, for another reason](handshakes-choke-the-coordinator.md).

**Test.** `Crowds.*` in `tests/scripted/crowds_test.cpp`. Three count the newcomers' calls to the ledger, and failed before. The other three show that a newcomer still notices a successor, a suspension and the death of all members.
