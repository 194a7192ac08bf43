# One node's damaged copies held up every leaver

Found by an independent tester of the fixes to saves.

**How it showed.** One node's scratch files were damaged, and three nodes were then released onto one. All three stayed past their deadline, though every tile had a sound copy.

**Cause.** A job that ends on one node first writes its save to disk. Each attempt asked the damaged node, failed on its first bad tile, and struck off only that one. Attempts are 10 s apart.

**Fix.** Once a node has a bad copy of the save, it writes only the tiles that no other working node has.

**Test.** `DamagedCopy.ManyOnOneNodeDoNotHoldUpAReleaseOntoOneNode`, which fails without the fix.
