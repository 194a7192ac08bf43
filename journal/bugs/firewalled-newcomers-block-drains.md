# Newcomers behind a firewall blocked drains and recoveries

**How it showed.** Three granted machines could call out, but dropped every connection that came in. They joined, were put out, and joined again.
Each drain was planned onto one of them, and given up. After two losses the job enlisted them for its recovery, which then never ended.

**Cause.** A node was admitted on its own word, before it had answered anything. What was known against it was forgotten when it joined again.

**Fix.** The coordinator calls every node that asks to join, and admits it only once it has answered. If it has not after a failure timeout, a warning names it and its address.
It goes on asking, and so joins as soon as the firewall is opened. To call only names that had been lost before was not enough, since such nodes may keep coming under new ones.

**Test.** `DeafNewcomers`, in `tests/scripted/admission_test.cpp`.

**Cost.** A join takes one more round trip, and one more of the coordinator's connections.
