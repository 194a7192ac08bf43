# With short supersteps, a C++ loop leaked what it held across them without a destructor

**How it showed.** A loop kept a draft open as a `FILE*` across supersteps. On the nodes that did not coordinate, open files went from 63 to 83 in 30 s, with no fault. With closed orders they stayed at 41.
A loop that calls `run()` inside a `noexcept` function, which the manual forbids, aborts at once, where it used to need a rollback.

**Cause.** Under [an open order](../open-orders.md) every owner runs the loop. It misses the decisions of the closed orders in between, as after each save. So it ends its waiting body by an exception, and replays the iteration.
That used to happen only in a recovery. C and Fortran cannot unwind at all, and leaked 8 MB a second, so their orders were never open.

There was a second way. The coordinator forgot its early decisions when it opened an order, though its loop had gone past them.

**Fix.** After an open order, each order carries the total that its cursor was decided from, until that iteration has ended. An owner feeds those to its waiting body, and begins no other when it returns.
The coordinator opens an order only when it has used its early decisions, and only if it owns a tile. So all languages now have open orders. [The journal](../open-orders.md#bodies-come-to-their-end) has the other designs.

A body can still be abandoned by a rollback, on a node that has been without tiles for a while, and once in a job by a result of over 1 MiB, which no order carries.

**Test.** `test_every_owner_runs_the_loop_and_abandons_no_body` in `tests/e2e/test_open_orders.py`, in four languages, and `OpenOrders.NoBodyIsAbandonedAtRest`.
