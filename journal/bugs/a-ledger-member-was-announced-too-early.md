# A member of the ledger was announced before it had caught up

**How it showed.** In checks of the promises, a second of three members was wiped a few seconds after `bellows ledger` had said where the first was, and the ledger never came back.

**Cause.** The command waited until the ledger answered, and any member would do. The other two answered at once, even if this one's etcd had not begun.

**Fix.** It asks its own member, which can answer only once it has all that the others have. So when the line is printed, another member may be taken down.

**Test.** `test_a_member_is_not_announced_before_it_has_caught_up`, in `tests/e2e/test_ledger_data.py`.
