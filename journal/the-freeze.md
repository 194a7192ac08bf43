# The freeze

After `run()`, no call may leave a change in the program's memory. [The manual](../docs/variables.md) has the rule.

## The problem

[The earlier guard](hidden-state.md) let a program change its variables, and tried to tell a table from a latch by repeating calls in copies of the process. Each case that it missed brought another mechanism:
[traces, setters, marks and disparities](values-set-once.md), [landmarks](loops-witness.md#landmarks), and [the formats of streams](bugs/a-replay-kept-a-passing-format.md). They had grown to 5,800 lines, with messages of their own in the protocol.
Four open pages still gave a wrong answer in silence, and a correct flag cost a rollback and a tenfold slowdown.

The cause is that a table and a latch do the same to memory. Only the one call that depends on the difference shows it, and that may be on another node, days later. "No change at all" had lost
[the first comparison of rules](hidden-state.md#the-rivals) because it stopped 14 of 17 correct programs. That price is now paid on purpose: such a program is refused at `create`, and one line in `main()` mends most of them.

## What is the program's memory

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which blocks of the heap? | Those that the program's code has allocated, and that its variables, `main()`'s frame or its captures lead to. One conservative scan finds them, as a garbage collector would | By the caller alone: the C++ library allocates both the program's strings and the buffer of `std::cout`. By pointers alone: a Fortran `PRINT` leaves the address of its unit in the frame of `main()` |
| And what libgfortran allocates? | It counts unless only a frame points to it. That keeps the units out, and takes in an array that `spread` or `pack` has allocated in an assignment | Leaving all of it out, as at first: a kernel could then change such an array unseen. That is still so under a sanitizer |
| Where do they lie? | In zones of addresses, one for each size, so that whole pages can be protected and a block is found by a division | Where `malloc` puts them: the runtime's blocks would share those pages, so all would have to be compared in every call |
| And under a sanitizer? | Its hooks list the blocks. Large ones are protected in place, and small ones are compared | Taking `malloc` from it would blind it to overruns of the program's own tables |
| Which variables, in a stripped file? | All of `.data`, `.bss` and the thread-local sections. A linker script moves those of the runtime and of the system's static libraries out of them | An attribute on each: it cannot reach the compiler's guards. Markers before and after the runtime's objects: CMake may put the program's own static library between them, which would then go unwatched |
| What is a variable of `main()` called? | What the debugging information says, which is read only for a refusal or for `--unchecked` | |

The scan also gives each block a name, that of the variable which leads to it, and lets one name vouch for a whole `std::vector`. The linker script costs the use of gold and mold, which do not know `INSERT`.

## How a change is seen

Whole pages are write-protected once. The others, and any that a call writes to, are compared with a copy after every call, under a mask of the frozen bytes.
A difference may be a running call's, which it will put back. So new calls wait until either the difference has gone or no call is running. Only then is it a refusal.

Other calls may have computed with that difference, so [a call that writes now takes turns](calls-take-turns.md) with them.

That standstill is slow, and a lock or a count of references would bring it about in every call. So those two are masked out by their addresses: a mutex when it is locked, and a count when the virtual table before it names `_Sp_counted_`.
A count needed that in any case, since the loop may hold a `shared_ptr` across a superstep. It was not enough to learn the words that had once gone back: a latch that is first set and cleared within one call would then pass.

A system call cannot write to a protected page, and fails with `EFAULT`, which a program may swallow. `read`, `pread` and `fread` open their pages first. For the others, a call that ends with that `errno` is refused.

## What it costs

A small program called the watch's end and beginning 1,000 times in a row, and took the best of 200 such runs. Each row gives the range of three processes. The machine, a Xeon with 32 cores, had a load of 75, so these are upper bounds.
The start is the time from `run()` to the loop's first statement.

| The program has | A call takes | The start takes |
|---|--:|--:|
| A static array of 8 MiB | 0.18 to 0.27 µs | 0.01 s |
| Also a vector of 1 GiB | 0.17 to 0.25 µs | 0.5 s |
| Or three million small vectors | 0.18 to 0.23 µs | 1.1 s |
| Or a mutex that kernels take | 0.17 to 0.23 µs | 0.01 s |
| Or 16 KiB of thread-local variables | 0.31 to 0.48 µs | 0.02 s |

So a call's cost does not grow with the program's memory. It goes to the partial pages at the ends of the variables and of `main()`'s frame. The scan at the start is the only pass over memory.
A first prototype compared all thread-local variables in every call, which took 0.9 µs for those 16 KiB. It had no exemption for mutexes, and kernels that fought for one took 1.7 times as long.

## Wrong guesses

- **That the thread-local values of `main()` could be copied to each thread.** They are frozen, so it seemed to give just what one process has. It passed every test of constants. Then a program in the tests kept its thread's number there, so each thread would have taken itself for the first, and computed something else with no change to see. Another kept a flag that a library had been set up for the thread.
  So `main()` may not set one. That also ended the second thread on which a node used to run, so that the loop could have the first.
- **That two sections of thread-local zeros could follow each other.** GNU ld gave both the same addresses, and the runtime wrote into the program's variables. The freeze itself reported that, as a change in a generator that nothing had used. The runtime's section now begins with a value that is not zero.
- **That a function's `static` is only its value.** One that is first computed as zero changes nothing but its guard. The guard is now frozen under the variable's name.
- **That the probe's plain sandbox would do at `create`.** It ends at any opening of a file, and most real loops open one in their first iteration. It missed 4 of 17 programs for that or for a sleep, and none once it had the witness's view of files.
- **That a stand-in may look up the real call at its first use.** `dlsym` frees the message of an earlier failure, so the first `free` could call itself without end. That showed only with the bundled libraries of the packages.
- **That only programs are linked with a program's flags.** A user's shared library may be too, and then gets the stand-ins for `malloc`. They now refer to the runtime only weakly.
- **That all of a library's Python state could be left out.** `pyplot` keeps open figures, so a loop that never closed one drew other pictures after a resume, and kernels drew into each other's. Both are refused now.
- **That the runtime keeps the rule.** Its reader of classic NetCDF files held an `ifstream`, which a program's `InputArray` led to. It now uses `pread`.

## What became of the old tests

Every program that they ran is refused, or still runs and is held to the same result. The tables are in `tests/e2e/test_hidden_state.py`, unless another file is named.

| Old test | Now |
|---|---|
| `test_hidden_state`: `WRONG`, alone, in a job and stripped | `EARLY`, `LATE` and `LATCHES`. All are run alone. Those of `LATE` are also run in a job, and those of `EARLY` through `create`. `random-course` has its own test |
| `WRONG_IN_A_JOB`, `late-constant-of-main` | `test_main_may_not_set_a_thread_local_variable` |
| `CORRECT`: `plain`, `mutex`, `output`, `text` | `CORRECT`, with further locks, counts of references and printing |
| `CORRECT`: tables, scratch, flags, streams, indices and lines of text | Refused, in `EARLY` and `LATE`. Six have a port in `PORTED`, which must give the digest of the original with its variables vouched for |
| `CORRECT`: `scratch-file`, `last-report` | They write files, so the fence refuses them |
| The ways of `host` | `internal` is in `CORRECT`, and the others in `LATCHES` or at the fence. All had used the main program's `i` as an index, which is now the way `index` |
| Through a grow, a crash and a release | The same, with the ports |
| A count may be excused; a latch may be amended away | `test_a_name_vouches_…`; `test_a_job_that_was_stopped_may_be_amended_…` |
| `test_latches` and `test_relays`: `latcher`, `tripper`, `relay`, `beacon` and `tenant`, wrong or correct | `LATCHES`. They are refused in the call that sets the variable, so the scenes of resumes and handovers that followed it cannot arise |
| `test_loop_state`: `WRONG` | Refused by the freeze. With `--unchecked store` they still try the witness, as before |
| `test_loop_state`: a cache, a static string or timer | Refused. The last two run when vouched for |
| `test_loop_state`: streams' formats, commands, and files of the loop's own | `WITH_FILES`, there: refused, with no file changed. `beside-a-log`, `beside-a-dump` and `log-and-timing` now use `append` and `replace` |
| `test_loop_state`: the Python loop | Refused by the freeze, whatever else it does. With its cache vouched for, the witness sees it beside [dumps](bugs/a-dump-hid-a-librarys-state.md), threads and `/proc` |
| `test_missed_mistakes`: three expected failures | `flag-on-heap` and `many-flags` in `LATCHES`; the Python loop; `static-timer` |
| `test_like_one_process`: thread-local scratch and constants | Refused at `create`, there |
| `test_slips`: variables of the loop | The same programs, with the freeze's words. The count that nothing watches now lies outside the freeze |
| `test_python`, `test_python_values`: caches | Refused, and ported by filling them in `main()` |
| `test_open_files`, `test_file_detours`: streams and threads of `main()` | The same, with that variable vouched for. One more test shows the refusal without that |

Test programs that play a faulty machine or a library, such as `frail`, `recipe` and `gauntlet`, keep that state among the runtime's own variables.
