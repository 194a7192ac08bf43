# A call that is only repeated can still change files

Found by the developer of the rules for a program's files. It was first listed as a limit.

**How it shows.** It ran all that it started by `popen` or `subprocess`, so a line that a kernel's command appended was there several times, with no fault. It also wrote through a mapping, to a file that `--unchecked` names (unless HDF5 or NetCDF opens it), and to an HDF5 or NetCDF file of over 256 MiB.

**Cause.** A repeat writes to drafts in its own process (`src/node/computation/repeat.cpp`). A child process and a mapping go past them, and an exempt file or one too large to copy gets none. "Let only the call that counts write a program's files" left these cases.

**Fix.** A repeat leaves out a command unless it may need the answer (`repeated_commands.cpp`). An `--unchecked` file gets a draft like any other, unless the process opens it for both reading and writing.

The same rule mends two harms of skipping every `system()`, which the same developer found. A repeat now hears that a command has failed, as in `test -e stop`. And if it reads a scratch file, its commands are run first.

**Cost.** Each `system()` of a kernel or the loop touches a note in JOB.

**Option.** To confine the command, as a later `main()`'s is, would make `mv`, `mkdir` and `gzip` fail on what their first run has done. And a kernel's thread has a seccomp listener already, so it can have no second.

**What that left open.** A repeat runs a command that has a pipe or a folder of its own, or comes from a plain `fork()`. So it does any but `system()` in a kernel that has written files, or once the job has seen such a command, or one that fails, or has read a scratch or `--unchecked` file. A chain that mixes `system()` with those is run only in part, and a kernel's first repeat can lack a folder that one command makes for the next to run in. It still changes an `--unchecked` file that is open both ways or mapped, and a large HDF5 file. A thread that it starts writes in earnest. Where file times are whole seconds, [a replay can misjudge the files of one second](a-quick-turns-result-was-overwritten.md). Use `emit` for lines, and snapshots for fields.

**The end of it.** [The fence](../fence.md) refuses every such write before it has effect, and the code that is described here is gone. A program writes through `append()` and `replace()`, where a repeat really writes, and its record is dropped. No command starts.

**Tests.** `test_it_is_refused_alone_and_at_create`, in `tests/e2e/test_fence.py`, and `test_through_a_join_a_handover_crashes_a_resume_and_an_amendment`, in `tests/e2e/test_door.py`.
