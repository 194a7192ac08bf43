# A reduction for each member costs the square of their number

**Still open.** An independent tester of the core found it.

**How it shows.** Three supersteps on members of 8 x 8 cells took 0.07 s with 1,024 members, and 2.8 s with 8,192. Without `per_member()` those took 0.08 s.

**Cause.** `Column` spreads each tile's partial result over all members, and each merge walks them all.

**Not tried.** A sparse column.

**Test.** None yet.
