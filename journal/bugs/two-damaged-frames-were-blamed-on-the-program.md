# Two damaged copies of a frame were blamed on the program

**How it showed.** An independent tester of the saves flipped a bit in both spilled copies of a frame, just before it was loaded. The owner failed, and then the keeper. The job ended as `failed`, with "so the program is at fault", though it had a sound checkpoint.
On one node it failed for want of a node to spare.

**Cause.** A damaged frame was reported like any kernel that throws, and the same call failing on two nodes is the program's fault.

**Fix.** It is a fault of its own kind, `DAMAGE`, which says nothing of the program. The first node with one is put out as before. For any further one, or if no node can be spared, the job rolls back, and the recovery finds out which copies are left.
After four such rollbacks that get it no further, the job stops and names the scratch disks.

**Test.** `test_a_frame_with_no_sound_copy_leads_back_to_the_checkpoint`, in `tests/e2e/test_damaged_frames.py`.
