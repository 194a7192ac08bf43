# A replayed command overwrote its results

Found by an independent tester of programs.

**How it showed.** A loop ran `tail -n 1 log > lastN` after each superstep. Once any command had had a pipe, a release of the coordinator gave all those files the latest line. And a command whose output went to a file that the loop had opened emptied it.

**Cause.** Such a job [runs its commands again](a-replay-ran-half-a-chain-of-commands.md), and they meet the log as it is by then. The second was taken to have a pipe, only because a draft has no name.

**Fix.** A replay keeps the files that its commands name, and those that it shows them, and puts them back as it ends (`finished_files.cpp`). One that a later turn has changed stays as the replay has left it, since the next command may need it so.

**Cost.** Each turn of a loop that starts commands adds its time to a note in JOB. A replay holds up to 256 MiB. [Files beyond that, and those that a command does not name,](some-writes-escape-a-repeat.md) are not put back.

**Option.** To confine those commands would miss no file. But one that hands its work to the next through a file would then give a wrong answer.

**Tests.** `test_a_replayed_command_leaves_its_result_as_it_was` and the habit `chain-to-file`, in `tests/e2e/test_output_habits.py`.
