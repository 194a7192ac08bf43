# Files that every process has open

All that this page says of writes and commands has since given way to [the fence](fence.md).

## The problem

[The rule for files](files.md) left three gaps, each with a test that failed: a loop that sought once and read on, an output that served as a switch, and logs that lost lines.
All come from one fact. Every process runs `main()`, and has positions of its own. The standard is now the file, and the answer, that one process gives.
The options below were weighed by argument and against the tests. None was timed.

## Reading: a seek lasts for one iteration

| Option | Verdict |
|---|---|
| Save each position with the globals | It would be right, but needs a way to set the buffers of stdio, libstdc++ and libgfortran. A flag such as `has_sought` would still be lost |
| Put the file back at each iteration, or give a false position | A wrong program then goes wrong in silence. NetCDF is said to assert its position |
| A seek for each pause of the loop | It stops a correct loop that seeks, runs a phase and reads. A replay begins at the iteration's top |
| **A seek for each iteration, or each call of a kernel** | Chosen |

Reads from a buffer reach no stand-in. So a stream's position is looked at after each call, at the cost of up to one system call for each open input. A C++ stream's buffer was found through stand-ins for `std::__basic_file`, until [the freeze](the-freeze.md) refused any use of such a stream.
A read from the start that is followed by a rewind passes. To ask for the position before any seek, and end up elsewhere, is to read on: the first form of the rule missed `seekg(tellg())`. HDF5, NetCDF and CFITSIO may skip a seek that they do not need, and offer no position to count on, so files that they open are not followed.

## `main()` repeats the first one

| Option | Verdict |
|---|---|
| Refuse a question about an output | It stops every program that gives a new log a heading |
| Run `main()` both ways at `create`, and compare | The probe does not reach late supersteps |
| Give every `main()` the first answer | Each then writes the heading again, empties the log, or fails in `mkdir` |
| **That, with a draft in memory for what it begins** | Chosen |

`FirstMain` has each name's first answer. A later `main()` that begins, removes or replaces such a file does so to its draft. At `run()`, buffers are flushed, and descriptors are moved to the real file.
Lines of a log's draft that the log does not begin with are added to it, such as a node's name. A file that `main()` wrote afresh and closed stays as `create` left it. `amend` writes it again, unless the job has changed it.
The price: a cache that `create` did not find is worked out by every node, and a program cannot tell a resume by its own log. One test asked for just that, and was replaced.

## Writing: the end is the true end

`Logs` sets `O_APPEND` while a descriptor is at the end that it knows of, and clears it for a place that the program names. That serves stdio too, whose writes are not seen.
libgfortran seeks to its own idea of the end, skips the seek to a first record, and truncates after a sequential write. So `WRITE` has a stand-in, and only the job's first record truncates, under a lock and a mark in JOB.
A log that the loop or a kernel opens once gets the same mark, and the next process does not empty it. This replaced the special case for logs in `KeptInputs`.

A job is stopped if it seeks back into what it has appended, or writes on in the middle of a binary file with no seek.

## Wrong guesses

- That `"r+"` with no seek could always be refused. An old test writes its log so. If the file begins as text, the lines now follow the earlier run's, which one process would write over.
- That a buffer's place in a `filebuf` could be found from an example. Its destructor is a stand-in, and took the lock that its caller held.

## One rule for positions

The first form left a list of gaps. All but the last three below have a test that failed.

| Gap | What closed it |
|---|---|
| A read through a `dup`, or through `stdin` after `dup2` | A place belongs to the opening, which copies of a descriptor share |
| A thread's seek let all later reads pass. A seek for writing lasted for ever | `Placing`: a place lasts for one iteration, kernel or thread, for reads and writes alike. A relative seek names no place |
| A C++ stream that was moved with bytes in its buffer, or a static libstdc++ | Stand-ins for `filebuf`'s moves, and `--wrap` |
| Python's buffer hid reads, which only a spot check then caught, and seeks, which stopped a correct script | At `run()` its open files stop reading ahead |
| `ftell` and `stat` in `main()`, on a log that had lines at `create` | It gets a draft too, of its first size. That deleted a special case of `stat` |
| `ftell`, rewrite the heading, and seek back | A seek to the end that the program was told of appends again |
| Two kernels begin one log with `"w"` at once | The second waits for the first to close it or return, under a lock in JOB, for up to 20 s |
| `system("rm -rf out; mkdir out")` in a later `main()` | `Commands` gives it the first status, and runs nothing |
| A static NetCDF is stopped though it is correct | Left. The stop names the file, and loses nothing |
| A crash in a node's `main()` loses its draft | Left. The first `main()` has written those lines, but for such as a node's name |
| A script's doings, and `main()` after `run()` | [Closed later](file-detours.md) |

Options that were weighed and not built:

- **Poll each descriptor's offset, and have no stand-ins for `dup`.** It costs a system call for each deck after each kernel, and a number that has been closed may be the runtime's by then.
- **A draft for the second kernel, in place of a wait.** A dump would be lost if the first had been paused.
- **Skip every command that the first `main()` ran.** A script that stages data on each machine's own disk would stop working.

A write may come long after its turn, as a buffer is emptied. So stdio is judged by its position, a C++ stream by its buffer, Fortran by its statements, and anything else by its second late write.

## What remains

[The limits](../docs/limits.md#files) list it.
