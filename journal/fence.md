# The fence

**The problem.** A job runs a program's code many times, and Bellows tried to make that look like once. It guessed what each write meant: whether a file was a log or a dump, which `main()` was the first, whether a command's answer was needed. [One rule for files](files.md), [open files](open-files.md) and [the detours](file-detours.md) tell how that grew. It came to over 6,000 lines that did nothing else, and fourteen open bugs lost or doubled a user's lines or gave a stale model. Each batch of fixes brought new ones, because a log and a dump make the same system calls.

**The decision.** Stop guessing. A program writes through `append()` and `replace()`, which say what is meant. Any other change to a file, and any command, stops it before the call has effect. Nothing is reported as a success that was none. Commit e699a4ad has the design that lost.

## How it works

A seccomp filter goes up before the constructors of the program and its libraries. It traps the 36 system calls that can change a file, an opening only if it may write, and `execve`. The handler runs on the calling thread. It makes the call itself, with a mark in the unused sixth argument, if that is the runtime's or is allowed. Otherwise it stops the program. In a node the thread stays where it is, as after a crash, while the others report a breach and write the save.

| Option | Why not |
|---|---|
| Stand-ins for the C library's calls | They miss what the library calls inside itself, and all of an interpreter that loads Bellows late. The old layer had some forty of them for writes, and still leaked |
| Landlock, or read-only mounts | They need Linux 5.13 or user namespaces. And they give only an error, which an `ofstream` swallows |
| A supervisor by seccomp's notifications | It needs Linux 5.7, a thread, and memory of its own. Only commands would gain by it, and there are none |
| Fail the call, and report when the kernel returns | Fortran exits on that error, and Python raises, so the user would see those in place of the remedy |

The same trap has replaced the supervisor that watched kernels' bare reads. That had been built on notifications only because a command inherits a filter but no handler. It saved 400 lines, and no longer needs Linux 5.7.

## What it costs

The best of 15 rounds of 2,000 calls, in three runs each, on a machine that was busy with builds:

| Call | With the fence | Without |
|---|--:|--:|
| `getppid` | 114 to 148 ns | 104 to 122 ns |
| Open to read, and close | 0.8 to 1.3 µs | 0.7 to 1.2 µs |
| Open scratch to write, and close | 15 to 18 µs | 0.8 to 1.3 µs |

Most of the last is the walk along the path, to find where its links lead. The runtime's own openings skip that.

A Numba function with `cache=True` is now compiled by each process, since its cache is private. A shared cache in JOB would spare that, but would be a file that nodes write and read at once.

## Decisions on the way

**A program that runs alone is fenced too,** or it would pass at the desk and be refused at `create`. But a filter cannot be taken down, and the code after `run()` may start commands, which would inherit it and die at their first write.

- To start the program again, as a job does, would break pipes, notebooks and scripts that call `run()` twice.
- To fence only a thread that `run()` starts would let `main()` pass.
- So alone, the filter traps only calls that come from this process's own C library, by their address. A command has its library elsewhere. Where addresses are not random, as under gdb, commands are given the old layout of memory, which is far away. With random ones, about one command in 300,000 has its library in that range, and dies of `SIGSYS`. A job's closing process has no filter at all.

**Fortran opens a deck for writing too,** unless told otherwise, and tries again for reading if that fails with `EROFS`. The first idea was to give that error for any such opening, and to refuse later if no second try came. It needs state, and a place at which to look. Now only an `OPEN` statement with no `ACTION` gets the error. A `WRITE` to that unit is then refused by name, since with `iostat=` it would fail in silence.

**Libraries start commands.** matplotlib runs `fc-list`, and `platform` runs `uname`, and both go on without. An audit hook in Python could raise an error for all commands, but a script that catches it would then carry on, and a hook comes too late for what is imported before Bellows. So eight known inquiries fail with `EACCES`, in any language, and all else stops the program.

**A child of `fork` or `vfork`** leaves its refusal in a shared page. Its parent is signalled, or in a node looks there as each call ends, so that no result counts before.

**Scratch could be hidden state.** A counter in `$TMPDIR` is lost when the loop moves. So a call may read only what it has made, or what `main()` has left unchanged, and may leave none open for writing.

**`/dev/shm`** is allowed only as `shm_open` and `sem_open` use it. To allow all of it would have taken the fence away from any job that works there.

**Listings are served from a record,** as small inputs are. To compare them would refuse nearly every job, since Python lists the script's folder, in which JOB is then made. A trap on `getdents64` was written first, and covered `ftw` too. But the closing process has no filter, and would have seen another listing than the nodes. So `readdir` serves the record, and `ftw` and `nftw` are only compared with it.

**Shared libraries' constructors** ran before the fence at first. It now [goes up before them](bugs/a-librarys-constructor-runs-before-the-fence.md).

**What stays in `src/node/computation` watches reads,** which neither the fence nor the freeze sees. Only the following of C++ streams' buffers could go once the freeze refused such streams. The positions of a `FILE`, a descriptor, a Fortran unit and a `gzFile` lie in the system's libraries or the kernel, and are not frozen. The sandbox and its faked files serve the probe and the loop's witness.

## Wrong guesses

- That a copy of the process might go on faking `mkdir` and `rename`. A kernel that heard "made" there and `EEXIST` here was called impure. Now a copy ends at any write but to a draft, and proves nothing. That also ended its guesses at what the original had been told.
- That a missing file could get `EROFS` as well. gfortran then tries a third time, for writing only, and that was refused.
- That only reads of data need watching in `/dev/shm`. `sem_open` asks whether its temporary name exists.
- That a program with a shared sanitizer stands for the sanitizer builds. Ours link AddressSanitizer statically, its `pthread_sigmask` displaced the weak stand-in, and every node died of a trap on a thread that had blocked all signals. The stand-ins for masks and commands are now strong.

## What is left of `src/node`

The three rules were to bring it under 16,000 lines, and it has about 17,100. A search for logic that was written twice found 200: two tables of open inputs, two readers of ELF files, two kinds of draft, and two passes of the probe's trials. The rest of `computation/` and `state/` guards reads and libraries' state, which neither the fence nor the freeze sees. These would go further, by estimate:

| Cut | Lines | Price |
|---|--:|---|
| Freeze the position of a file that `main()` left open, and stop following seeks | 550 | A program that seeks and reads in an open `FILE`, unit or `gzFile` is refused, though it is correct |
| Watch reads only by the filter, with no stand-ins for `open`, `stat` and listings | 270 | Every opening of the runtime's costs 15 µs, and the closing process needs a filter |
| Let the witness's copies write real drafts, with no faked files | 100 | Each system call of a library has to be allowed by name |
| Drop check mode's second process, and the probe's second thread | 150 | State in a library is caught less often |

Together they would barely reach the figure, so none was made.

## The old tests

Each test of the guessing was run once more with the fence up, as far as its first start of a program, with its own arguments and files. That program was then given to `bellows run` on two nodes, and the folder was compared before and after.

Of the 545 jobs, the fence refused 405 at `create` and stopped 29 later. The rules for inputs stopped most of 60 more, and 51 that only read or had innocent habits finished.
None changed a file before `run()` had returned, other than one that `--unchecked` named. Eleven cases of `test_stopped_jobs` did not get as far as the count, ten of them since their fixture's program was refused.

| Old tests | What holds their ground |
|---|---|
| `test_own_files`: commands and removals in `main()`, meshers at `amend` | `test_fence`: `test_it_is_refused_alone_and_at_create`. The unchecked database, Python's cache, the wrapper and the main thread have tests of their own there |
| `test_output_habits`, `test_repeats`: rotations, staged folders, chains of commands, buffers after `run()` | The same table, and `test_a_later_attempt_stops_the_job_and_keeps_its_work`. Scratch in kernels is in `test_an_innocent_habit_goes_on_working`, and closing code in `test_after_run` |
| `test_file_idioms`, `test_next_process`, `test_check_mode_lines`: logs, tables and dumps in four languages | The same table. Through the door, `test_door` holds all four to the same bytes, also in check mode. The test of threads is now `test_check_mode_threads` |
| `test_open_files`, `test_file_detours`, `test_files`, `test_file_gaps`: their writers, and their readers of pipes | The same table. Their other readers stay |
| `test_one_computation`, `test_like_one_process`: logs, and decks that are opened both ways | The same table, and `test_a_deck_may_not_be_opened_for_writing_too`. A listing that has changed is now served: `test_listings` |
| `test_stopped_jobs`: a log through `amend`, and a copy's outputs | `minutes` writes through the door, with the same assertions. Copies are in `test_door` |
| `test_python`: pools that start interpreters, and children by `subprocess` | Refused. Pools by `fork` stay |
| `test_python_values`: NumPy's writers | Through the door, with the same assertions |
