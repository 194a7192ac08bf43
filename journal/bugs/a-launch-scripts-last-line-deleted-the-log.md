# A launch script's last line deleted the finished job's log

**How it showed.** With the script `rm -rf out; mkdir out; model; echo done >> out/log`, the log held only that line. Found by an independent tester of users' programs. No release had it.

**Cause.** [The guard](a-launch-script-clears-outputs-on-every-node.md) put the `rm` off until the script next wrote the name, and carried it out then, though the program had filled the file since.

**Fix.** A removal that was put off lapses once the file has been written again, or the job has finished.

**Test.** `test_nor_does_its_last_line_carry_out_the_removal`, in `tests/e2e/test_own_files.py`.
