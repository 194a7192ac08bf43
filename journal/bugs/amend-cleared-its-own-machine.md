# `amend` on a machine that computed wrongly approved that machine's work

**How it showed.** A one-node job was suspended on a wrong machine, and amended there. Sound nodes resumed it, and finished with a wrong digest. Found by a test of the fixes to audits.

**Cause.** Only the earlier program can repeat a sample of its work, so `amend` has it do that, and then deleted the sample. On the same machine it errs in the same way, and agrees.

**Fix.** Agreement now shows only that the two machines compute alike. If all samples are of one host, `amend` leaves a sample for the new program, which the next machine judges as any other.
That is the old one if the new program gets the same result from it. Otherwise `amend` computes one tile of the job's next superstep. The old samples stay until the amendment has been made.
[Narrower cases stand](wrong-node-that-no-audit-meets.md).

**Test.** `test_amend_on_a_wrong_machine_does_not_clear_its_own_specimen` and `test_nor_if_it_changes_the_kernel`.

**Cost.** Such an `amend` runs the new program's `main()` once more, and one or two of its kernels, for five minutes at most. If that fails, it warns and goes on. The job computes one more kernel at its end.
With kernels of 6 s, an `amend` that changed the kernel took 25 s, against 7 s before for one that did not. A wrong machine that only runs `amend` can [cast doubt on sound nodes](amend-cast-doubt-on-sound-nodes.md).
