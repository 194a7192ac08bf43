# Orders piled up for a newcomer that hung, until working nodes ran out of memory

**How it showed.** A test of the core paused a newcomer for 9 s, in a job with 60 KB of globals and supersteps of 2 ms. The node that passed orders on to it grew from 28 MiB to 1.2 GiB.
Under a memory limit both working nodes died in turn, and the job went back to a checkpoint.

**Cause.** No superstep waits for a newcomer. Every order for it was sent, and kept until it was counted. A new one took the place of the last only once the link had failed, a whole failure timeout later.

**Fix.** An order waits while 2 MiB are on their way to that node, and the next takes its place.

The globals also piled up by a second way, if the newcomer hung while it was following tiles: their owners grew by 240 MB in 9 s. A newcomer that falls too far behind must start again, but only its halos counted towards that. Now the globals do too.

**Test.** `Post.PilesUpNoOrdersForAPeerThatHangs` in `tests/unit/protocol/post_test.cpp`, and `test_a_newcomer_that_hangs_in_a_move_does_not_fill_the_owners_memory`.
