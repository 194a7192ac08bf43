# Files that every process has open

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

Reads from a buffer reach no stand-in. So a stream's position is looked at after each call, at the cost of up to one system call for each open input. A C++ stream's buffer is found through stand-ins for `std::__basic_file`.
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

## What remains

- Reads through a `dup` pass, and so does any read once a thread of the program's own has sought in that file.
- A C++ stream that is moved with bytes in its buffer is not followed until its next read from the file. With a static libstdc++, only those reads are seen.
- `ftell` on a log that had lines at `create` gives its present size, and `stat` its first, even after `main()` has added to it.
- A static NetCDF can be stopped though it is correct.
- Two kernels that both begin one log with `"w"`, at the same moment, can lose their first lines. `O_APPEND` is not atomic between NFS clients.
- What a command does, as in `system("rm -r out")`, is done on every node. So is all that `main()` does after `run()`.
- A program that seeks once and then writes on, in the middle of a file, is not stopped.
- A crash in a node's `main()` loses its draft.
