# One unreadable file on a scratch disk cost the whole save

**How it showed.** A node died. On a survivor one spilled copy was missing, as after a cleaner of /tmp, though that tile had a sound
copy on another node. The job went back to its start.

**Cause.** Only a file with wrong bytes counted as a damaged copy. A file that could not be read counted as a fault of the node, which
was then dropped with all its other copies, and some of those were the only ones.

**Fix.** A copy that cannot be read is never held against its node. A file that is gone is damage. After any other error the tile's other holder
is used. If there is none, the node tries again every 2 s for a minute, since the disk may come back.
A job that must stop writes its save from the other holders in the same way.

**Test.** `UnreadableCopy` in `tests/scripted/copies_test.cpp`, and `Shelf.AFileThatIsGoneIsDamage`.

**Cost.** A recovery can wait a minute for a sole copy. A node's inventory has a new field.
