# A leaver that nobody could release stayed for ever

**How it showed.** A node that had been sent SIGTERM was still there long after its deadline if it was cut off, or the ledger was away,
though every tile of its had a copy elsewhere.

**Cause.** Only the coordinator could let a node go, and only through the ledger.

**Fix.** Each node holds its deadline on its own clock. At the deadline it exits with 1 if each saved copy that it holds is on disk, or on a
second node that stays. It asks those nodes itself for the last 3 s, because without a ledger two leavers would each count on the other. If
it hears nobody at all, not even the ledger, in a job of three or more, it goes by the last order that it heard. Otherwise it stays, and says why.

**Test.** `tests/scripted/exits_test.cpp`. The simulator checks that no node leaves so before its deadline, nor in calm weather when its
drain could have been on time.

**Cost.** One new message, `Farewell`. A drain that is too slow now ends in a rollback at the deadline, where the node used to be late. A
leaver that is cut off from all cannot learn that its partner has died or left since.
