# A dump, a thread or a look at /proc hid the loop's state

An independent tester of the fixes for wrong answers found it with `/proc`, and suspected it of NumPy and h5py.

**How it showed.** A loop kept a flag on the heap, and in each iteration also reported its memory, started a thread or a command, or wrote a dump. It was not stopped, and a takeover changed its answer.

**Cause.** [The witness](../loops-witness.md) ended at any such call, and so acquitted. It also ended at any question about a folder that had changed, which each dump's folder has. In a job, the runtime's own records of outputs were enough for that.

**Fix.** `computation/faked_world.cpp`. A copy runs threads, reads `/proc` and lists folders, and seems to start commands. Where it cannot know what the real process was told, it guesses, and the job is stopped only if no set of guesses explains the difference.

**Wrong guesses.** That `/dev/null` would do for every output: `np.savez` needs a position, so such a file is now in memory. And `np.savetxt` asks for four packed files that it never makes.

**Cost.** What a loop's threads compute is now computed twice, like the rest of it.

**Tests.** The ways `beside-*` and `test_a_python_loop_is_stopped_whatever_else_it_does`, in `tests/e2e/test_loop_state.py`.

**A new folder still acquitted.** If the dumps' folder was under 20 ms old, the copy could not tell it from one that the iteration had made. `test_one_process_is_stopped[beside-a-dump]` so failed in 4 runs of 40, and in 26 once spot checks ran in copies. Now the guess whether it was there is enough.

**That left it open** for an iteration that waits for a thread of `main()`, forks, uses the network, or reads a command's output or a file that has just changed. A copy could only make up what those give.

**The last fix.** Under [the freeze](../the-freeze.md), the iteration that sets the flag is refused, whatever else it does, and no copy is needed to see that. The tests above now vouch for the flag, so that they still try the witness.
