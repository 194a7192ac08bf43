# Alone in check mode, the loop writes its own lines twice

Found by the developer of [the fix for streams' formats](a-replay-kept-a-passing-format.md).

**How it shows.** `BELLOWS_CHECK=1 squirrel precise-log 10` leaves 20 lines in its log.

**Cause.** Check mode runs each iteration a second time. Only a process of a job follows its files, which [a repeat](repeated-calls-wrote-twice.md) needs in order to hold writes back. [A kernel's lines](spot-checks-repeat-a-kernels-lines-alone.md) are repeated for the same reason.

**Fix.** The second run of each decision is made in a copy without files, and so are the rehearsals of each superstep's tiles. The fresh process that check mode asks has no files either, unless it disagrees. A loop that makes a folder, which used to fail at the second try, now passes.

**Wrong guess.** That each tile could have a copy of its own. `heat 64 10` then took 4.7 s in check mode. And that the copy could decide after the real run: an independent tester found that its replay then wrote to a log which the last iteration had closed. And then that it could go first, which [missed the loop's state](check-mode-missed-the-loops-state.md).

**Cost.** Three copies for each superstep. These figures are of two: that run went from 0.27 to 0.63 s. Each copy replays the iteration from its top, so long iterations of short supersteps pay far more. On a busy machine an independent tester measured 56 s for 1,500 supersteps that had taken 1.2 s, and 50 s in place of 2.3 s for 100 supersteps after 0.3 s of the loop's own work.

**It stayed open** for a program that fails in a copy, and so is checked as before. That is one which reads an open file or a command's output. So is a loop whose replay fails amid what its real run has done. An independent tester saw correct ones stop, crash or leave other files: with a Fortran unit or an HDF5 file that is open across a superstep, a log that is closed between two, the removal of old dumps, and `chdir`. A loop that emits whether its log has closed well, or whether a dump was there, is called impure: the second run finds what the first has left. That came back with [the later copy](check-mode-missed-the-loops-state.md), and is less harmful than the state that was missed. And where only the copy after the real run fails, check mode does not see state that this turn keeps.

**The end of it.** [The fence](../fence.md) refuses every such write before it has effect, and the code that is described here is gone. A program writes through `append()` and `replace()`, also when it runs alone. No command starts.

**Tests.** `test_it_is_refused_alone_and_at_create`, in `tests/e2e/test_fence.py`, and `test_alone_they_go_to_the_current_folder_and_begin_anew`, in `tests/e2e/test_door.py`.
