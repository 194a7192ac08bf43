# Newcomers behind a firewall blocked drains and recoveries

**How it showed.** Three granted machines could call out, but dropped every connection that came in. They joined, were put out, and joined again.
Each drain was planned onto one of them, and given up. After two losses the job enlisted them for its recovery, which then never ended.

**Cause.** A node was admitted on its own word, before it had answered anything. What was known against it was forgotten when it joined again.

**Fix.** The coordinator calls a node whose name it has lost before, and admits it only once it has answered. If it has not after a failure timeout, a warning names it and its address.
It goes on asking, and so joins as soon as the firewall is opened.

**Still open.** Such nodes that keep coming under new names still block a drain, which then ends in a rollback. To call every newcomer mended that too. It was undone, since it changed the order of joins,
and two tests of release estimates then failed by their 25%. Those estimates have to be mended first.

**Test.** `DeafNewcomers`, in `tests/scripted/admission_test.cpp`. `ADrainGoesAroundAStreamOfThemWithNewNames` there is expected to fail.

**Cost.** Each such node can still hold up a drain or a recovery once, for about a failure timeout.
