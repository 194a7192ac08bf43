# One rule for files

All that this page says of writes and commands has since given way to [the fence](fence.md).

## The problem

Six bugs were open, and five of them could change an answer or lose a log in silence. Each had been narrowed several times.
A kernel that asked for a file was forked, so that a *twin* could hear the job's first answer. Later runs were rehearsed with that answer, and `main()` was told it too.
A probe decided whether a folder or a changed deck mattered. All of these tried to find out by experiment whether a file bears on the result.
An experiment sees only the supersteps that it runs, and one of them wrote a dump that the user had turned off.

## The rule

A file is an input that is fixed at `create`, or an output, or it is declared with `--unchecked`. Any other use stops the job. [The manual](../docs/one-computation.md#input-files) has the table.
One recorder notes what the program does with each name. That is judged when `main()` reaches `run()`, and then after each call of a kernel and each time that the loop pauses.
The old check came only at the end of an iteration, by when supersteps that rested on the file could have been saved.

### Questions about files

| Option | Verdict |
|---|---|
| Refuse every question about an undeclared name | It stops `create_directories`, and a header that is written if the log is new |
| Allow it while the answer is "absent" | All nodes agree, but on the wrong thing if a table is on the login node's disk alone, or a mount hides it from all |
| **Allow it while the answer is what it was at `create`** | Chosen |

For that, `create` lists the working folder, the home folder (where NetCDF looks for settings), and those of the arguments, inputs and outputs: up to 5,000 names each, and about 20,000 in all. Elsewhere the only answer allowed is "a folder".
So each name has one allowed answer at most, and no two calls can go on from different ones. Outputs are the exception, since a correct program asks for its own log.
A program that uses its own output as a switch makes the same calls, so `main()` [gets the first answer](open-files.md).

The verdict waits for the call's end. So a question may be excused by a write that follows it, a scratch file may be read if it is then removed, and a kernel that crashes or hangs is judged for that.

### Decks and logs that are opened both ways

| What `main()` did at `create` | What it is |
|---|---|
| Read it | An input. A node opens a private copy in memory, so the job's copy cannot be spoilt |
| Read it and changed it | Refused, unless its bytes are as before, as when HDF5 sets and clears its mark |
| Only wrote it | An output |
| Neither, from Fortran or a C++ stream | An input, whose original takes the copy's place at the first write |
| Neither, otherwise | An output. To read it later stops the job |

The plan was to delete that swap. But `open(10, file='deck'); close(10)` is how the manual told users to declare a deck, and the same two statements begin a log. The reverse swap, at the first read,
is unsound, since libgfortran has by then taken the original's size. So it stays, for the two libraries whose writes all reach a stand-in. Any other write to a private copy shows in its time of modification, and stops the job.

Two entries in glibc's tables of stream functions used to be patched, to see errors inside `fread`. A stream's error flag, its position and `__fwriting` tell as much, and also whether it was read.
They are looked at before each call that resets them, and at each verdict.

### A file's position

A loop that reads the next record of a file that `main()` left open gets the first record again when another node takes over. Such a job finished with a wrong answer.
So to read on in such a file stops the job, unless the program has moved to a place of its own choice in it since `run()`. gfortran serves `READ` and `REWIND` from a buffer, and skips a seek that it does not need, so those two statements have stand-ins.
One seek then let all later reads pass. [Open files](open-files.md) has the rule that replaced this.

## Trap or notify

Stand-ins for the C library's calls are still needed, to lead the program to the job's copies. A seccomp filter catches what passes by them. Both kinds were built, in ce09beef, and run three times on four busy cores:

| Filter | `open` and `close` | Another call | `system("cat /dev/null")` | With signals blocked |
|---|--:|--:|---|---|
| None | 0.85 to 0.98 µs | 88 to 93 ns | works | works |
| `SECCOMP_RET_TRAP`, and a handler | 2.5 to 3.4 µs | 97 to 226 ns | the shell dies of SIGSYS | the process dies |
| **`SECCOMP_RET_USER_NOTIF`, and a thread** | 3.6 to 7.2 µs | 95 to 107 ns | works | works |

A trap is cheaper and works on older kernels, but it kills correct programs. The thread only takes note, and lets each call go on. It may use no heap and no shared lock, since `malloc` opens files in `/proc` while it holds its own.
Without the filter, as before Linux 5.7 or in a container that has a listener already, the stand-ins enforce the same rule on all but bare calls.

**The loop's thread has no filter,** nor has `main()`'s. A child inherits one, with `no_new_privs`, and its calls fail once the node has exited. That would break `system("mail ...")`, and a script that is left to run in the background.
A loop that makes bare system calls seemed much rarer than either. The protocol's, the lanes' and the disk's threads have none either.

## Wrong guesses

- That a thread's scratch file could be judged like a kernel's. Another kernel's verdict came between its reading and its removal. What a thread has made afresh is now scratch from the start.
- That a folder is made by `mkdir`. Fortran has only `execute_command_line`, so a folder that is missed before `system()` and there after it counts as an output.
- That any change excuses a question. `if (exists("STOP")) remove("STOP")` then steered the job unseen.
- That weak stand-ins always win. A sanitizer that is linked statically has weak ones too, which come first. So `create` saw no `fopen`, and the filter then stopped a kernel that read a true input. `fopen` and `fclose` are now strong.
- That a log which `main()` has written has changed by `run()`. Its first line may still be in a buffer, so `create` looks again once the program has ended.
- That Fortran's `OPEN` always asks with `stat` first. With `status='old'` the opening is the only question, and a stop file came unnoticed.
- That the code would shrink. Twins, cues and first answers went, but the filter, the index and the streams take more. What is gone is the guessing.

## What remains

- A library that is loaded late from the system's folders, or from beside one of the job's, is held to the first version that any node met. MKL and HDF5 load parts of themselves so. The same goes for files in `/usr/lib` and `/usr/share`.
- The loader's search is not judged, so a `dlopen` that fails on every node goes unnoticed.
- Beside such a sanitizer the other stand-ins are still lost, such as `stat`, `read` and `pthread_create`. And a Bellows that is itself built with one does not see `mmap`.
- An interpreter that writes a cache of its modules at `create`, and reads it on a node, is refused. It must be told not to, or the cache declared.
