# Python

## The problem

A port of NPBench's `heat_3d` had to link CPython into a launcher. [A rollback crashed it](foreign-frames.md), Numba's cache was taken for a changed input, and one node with four threads was 4 to 7 times slower than four with one.

## Holding the script fixed

The stand-ins for `open` and the like work only if they come before the C library, and by `import bellows` the script has been read.

| Option | Verdict |
|---|---|
| A launcher with the interpreter linked in | It ties the wheel to one build of Python, and `-- python3 heat.py` would not work |
| Each node starts itself again at `import bellows` | The first start reads the edited script, which need not even parse |
| A rule of its own, in Python | It would miss all that a C library opens, and be a second design |
| **`LD_PRELOAD`** | Chosen. `create`'s first run starts itself again with it, and nodes get it from the start |

That first run goes on as far as `run()` before it starts again. So it has written all bytecode and Numba's caches, the second only reads them, and they become inputs like any other. Nothing is exempt.
An exempt cache would be unsound: Numba bakes global constants into its code and checks only the source's time, so another job with other arguments could change what a newcomer loads.

Hash randomisation is off in jobs, or a sum over a set of strings would differ between nodes.

A preloaded runtime loads the system's libstdc++, which was too old for conda's LLVM. So the one that the first run used is preloaded as well.

The layers are now compiled with `-fPIC`, so that one set of objects serves both libraries.

## The loop

The body waits on a fiber, and several may wait in one thread, as when a decision is repeated. CPython has one stack of frames for a thread.

| Option | Verdict |
|---|---|
| Make the body a generator | Every helper would need `yield from` |
| A thread for each body | A copy of the process may start none |
| A thread state for each body, made by a C extension | Before 3.12, `PyGILState_Ensure` would find the thread's own and wait for the lock that it holds. NumPy calls that for any floating-point error |
| **Swap the pthread key under which that is found** | Chosen. ctypes then makes a state for each body by itself, and the module needs no C of its own |

No public call gives that key, so it is sought among the 1,024 by its value. Only the last option was built.

## State

[The guard](hidden-state.md) compares static variables, and all of Python's are on the heap. Its rule, too, exists to spare old programs with tables, and [misses some latches](bugs/a-latch-that-matters-only-elsewhere.md) for that.
There are no old programs in Python, and `functools.cache` marks a table. So here nothing may change at all.

At `run()` one walk finds the program's containers. After each call one `gc.get_referents` gives all that they hold, which is compared by identity. Arrays are made read-only instead, which costs nothing.
Libraries' objects are not entered, since a `Path` or a logger caches freely.

## Speed

At first every kernel was Python, and called a function with `nogil`. The guess was that 15 µs under the lock would not matter for tiles of 2 MiB. On one thread it did not. But each call waits for the lock twice, and a thread that waits
goes to sleep. Milliseconds a superstep at c7562589, in three runs on a quiet 32-core EPYC:

| Grid, nodes × threads | C++ | Python that calls Numba | NumPy |
|---|--:|--:|--:|
| 2,048², 1 × 1 | 3.8 to 4.2 | 6.6 to 7.0 | 25 to 27 |
| 8,192², 1 × 1 | 55 to 67 | 65 to 68 | 294 to 320 |
| 8,192², 1 × 8 | 15 to 19 | 55 to 59 | 209 to 282 |
| 8,192², 8 × 1 | 13 to 15 | 14 to 20 | 56 to 73 |
| 16,384², 1 × 24 | 65 to 84 | 122 to 133 | 596 to 624 |

So the kernel itself can now be compiled, as a `cfunc` with a Numba type for the tile. Compiled code cannot say what it has raised, so the interpreter repeats a call that fails, for its traceback.
In three runs on a busy machine it took 5.6, 5.1 and 4.5 ms for 2,048² on one thread, where C++ took 4.8, 5.5 and 5.5. For 4,096² on two threads it took 9.1, 9.3 and 7.7, against 10.6, 9.9 and 8.8.
It has not been timed on a quiet machine, or with more threads.

The first example was 2.2 times slower than C++, and the guess was that its views had gaps. Contiguous arrays changed nothing. Numba 0.56 does not vectorise a loop whose index might be negative, and it cannot see that `i - 1` is not.
In nanoseconds a cell, on 64 rows of 1,024 in the cache, on a busy machine:

| The loop | |
|---|--:|
| `old[j, i - 1]`, from 1 | 1.5 to 1.8 |
| `old[j + 1, i]`, from 0 | 1.9 to 2.4 |
| Slices of rows, in the same function | 0.8 to 1.2 |
| **Slices of rows, passed to a second function** | 0.29 |

Those slices must be known to be contiguous, which is why `read_whole` exists.
