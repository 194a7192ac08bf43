# Calls take turns

No result may count that was computed while another call could disturb it.

## The problem

[The freeze](the-freeze.md) lets a call change shared memory and put it back. It compared memory only as calls ended, so calls on other threads computed with the changed value: [seven jobs of eight were wrong](bugs/a-change-that-was-put-back-reached-other-threads.md). gfortran does the same [behind the program's back](bugs/kernels-raced-for-the-length-of-a-text.md).

## The options

| Option | Why not |
|---|---|
| Refuse a change that an ending call sees | That is a sample. A change that comes and goes within another's call passes, and a correct program is stopped |
| Compute the disturbed calls again | A kernel that updates in place has lost its input, and the sample is the same |
| After the first such change, run one call at a time for good | The first is already wrong, and a source that fires once would cost a node all but one thread |
| Stop the other threads by a signal | One may hold the allocator's lock, which the writer then needs |
| **Protect the pages, and make the writer wait in its fault** | Chosen. The write has not happened yet, so nothing needs repeating, and a program that never writes pays nothing |

## How it works

The first write faults. The handler waits until every other call has ended, or waits in a fault of its own, and then opens the page. As the call ends, the page is compared and protected again.

That needs small variables to be protected too, which used to share their pages with the loader's tables, `std::cout` and the runtime. The linker script now gives them pages of their own, and `run()` leaves a gap below the frame of `main()`. So a call that keeps the rule compares fewer pages than before.

[A few pages must stay open](bugs/a-change-that-was-put-back-reached-other-threads.md). There the old sample is all that is left. A change that it sees is refused, unless one of the program's locks is held: the looking thread takes them all, and looks again.

## Writes beside frozen memory

A mutex, a count of references and a vouched counter on the heap may change, but share their pages with what may not. Those pages were first left open, so a brief change on them passed.

| Option | Why not |
|---|---|
| Let each such write take the turn | A timer in every call would cost a node all but one thread |
| Open the page for one instruction, with the trap flag | It took 34 µs. And the page is open to all threads meanwhile, for as long as this one is preempted |
| Let all threads make such writes together, while none computes | Calls would go in lockstep, at the pace of the slowest tile |
| Give each mutex a twin on another page | It needs stand-ins for twenty calls, and does nothing for counts and counters, whose writes are inlined |
| Protection keys | They would be just right, but many virtual machines have none |
| **Work the instruction out in the handler, and write through `/proc/self/mem`** | Chosen. It took 5.9 µs, and the page is never open |

Both times are of 50,000 writes in a small program, on a busy virtual machine. The handler knows the dozen kinds of instruction that locks and counters use (`store_instruction.cpp`), and a test compares each with the processor.
It goes ahead only if the address that it has worked out is that of the fault. One lock makes these writes atomic among themselves, and no page opens while that is held.

Whatever is not known takes the turn, which is slow but right: another instruction, or a Linux that refuses the file. So does a call after 500 such writes within 10 ms, and then its thread's next 100 calls at their first.

## Python

No write to an object faults, and the interpreter may change threads after any instruction.

| Option | Why not |
|---|---|
| Look whenever a thread gets the interpreter's lock | Nothing tells of that. NumPy lets it go within an operator |
| Ask each dictionary for its version | It tells only afterwards, lists have none, and Python 3.14 has dropped it |
| Run all interpreted calls one at a time | A script that drives a Fortran library would lose all its threads |
| **Do so with those that could write, by their bytecode** | Chosen |

`writers.py` follows the names that a function loads, through the functions that it calls. If they lead only to numbers, tuples, read-only arrays, packages and compiled code, it cannot write, and runs beside others of its kind.
`options.rate` and `table["rate"]` count as the number that they pick. At first a dataclass with defaults and a named tuple did not, which cost an independent tester seven threads of eight. Anything else that it does not recognise makes it a writer, so a newer Python can only make it more careful. The loop gives up its turn while it waits for a superstep.

## What it costs

Kestrel ran 600 steps on 128³ cells, with one node of four threads. Of 16,000 samples by `perf`, the functions of the freeze and the turns had under 0.1%. That was one run, on a busy machine.
A program whose every kernel writes computes on one thread of each node. After 1,000 turns the node says so, and names the variable.

## Wrong guesses

That all locks are pthread's. An independent tester had a correct program stopped for the word of an `omp_lock_t`. A program that imports such calls is now taken to hold one.

That only writes mind a protected page. `std::atomic::wait` uses a futex that is not private, which Linux refuses there, and a thread of `main()` ended the program. Such a wait now opens its page.

That a writer can simply wait for the others. One may be waiting for a lock that the writer holds, as in `print *, str(i)`, where the unit is locked before the length is stored. No stand-in sees all locks, but all wait in `futex`.
So the waiting thread asks `/proc` which calls are there, and nudges them by a signal, whose handler queues for the turn. If the holder of the turn is the one that waits, it stands aside, but only if it has put everything back. It takes gfortran's lengths with it.
Nor do all locks sleep, as an independent tester showed with `OMP_WAIT_POLICY=active`. So a running call is nudged now and then too. It stands aside if it has just run `pause`, or if its registers have stayed the same over a millisecond of its time.
A time limit in place of that would have let the woken thread run beside the writer.
