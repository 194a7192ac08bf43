# Hidden state: a change in memory is the trigger, and a copy of the process is the judge

The rule on this page has since been replaced by [the freeze](the-freeze.md). Commit e699a4ad has the code.

## The problem

A kernel or a loop that carries a value from call to call in a variable of its process is right alone, and wrong as a job. Three samplers looked for that: a kept input that was run again,
a second run of each iteration after a takeover, and runs on the thread of `main()`. Each had an expected failure that finished with a wrong answer: a count that moves in one superstep,
a count that matters once, and a thread-local constant that is read in one superstep.

But correct programs write to the same memory. They build tables at first use, take locks, fill thread-local scratch and write logs through streams. They must run with no option.

## The rivals

`tests/programs/keeper.cpp` and `saver.f90` held 17 correct programs and 24 that are wrong even in one process. They were written together with the chosen rule, and are model-labelled, so its clean score
says less than the others' failures. The four losers are in commit 75d8c0d5. All five use the same list of variables, and ran on one thread, which spares the losers every race.

| Rule | Correct ones stopped or spoilt | Wrong ones missed | What defeats it |
|---|--:|--:|---|
| Protect the pages, except while a C++ static is initialised | 9 | 5 | Every mutex, `call_once` and `if (first)`. Thread-local variables share pages with `errno` |
| Compare after each call: no change at all | 14 | 1 | Every table and all scratch |
| Compare: each word may change once | 7 | 7 | Scratch changes often. A first residual, or a flag that the loop sets, changes once |
| Restore after each call | 4 | 24 | It reports nothing, and a count that stays at zero is a wrong answer too. It cannot work with two threads |
| **Compare, and after a change repeat the call in a copy** | 0 | 0 | See below |

No rule that looks only at memory can do it. A table and a remembered first residual are both written once. Thread-local scratch and a thread-local last value both change in every call.
What differs is whether a result depends on the old contents, and only a run without them shows that.

## What was built

`run()` forks a process that stays as `main()` left it, and makes confined copies of itself on request. The variables come from the symbol tables, so no link line matters. Small ones are compared
after every call, and large ones by hash within a hundredth of the time. While nothing has changed, no call can depend on another, and that is all. `src/node/state/guard.hpp` has the rest.

## Wrong guesses

**"Only other results should stop a job."** That can never stop a correct program, and it is complete in one process. It fails in a job. If the loop sets a time that only the source's tile reads, and another node
owns that tile, then no call on any node differs from its copy. A gauge that one kernel sets for the loop is the same. Those are the commonest slips in a port.
So a shared variable that calls keep changing stops the job, whether or not a result is seen to depend on it. That also stops static timers and call counts, and a variable of `main()` that the loop uses as scratch.
The porting guide always said to remove such statics, the message names the variable within a few supersteps, and `--unchecked statics` lifts the rule.
It does not apply to the private variables of a library that knows nothing of Bellows, since nobody can remove those.

**"Count the changes in the node."** A lock, a signal handler's flag, a map with a plan for each tile and a table that is filled entry by entry all change often. So the node only picks suspects: bytes that have changed twice.
A copy then makes the call four times over, with no other thread. A byte is state if every call changes it, or if two calls on one tile leave different values. Addresses, the insides of output streams and lines of text are exempt.

**"A new copy for every comparison."** A loop with a table would then build it at every decision. A copy is kept while it has written nothing, and otherwise replaced after 1, 2, 4... calls, and for the last decision.

**"Lines of output must match."** A loop may report processor time, which is nearly zero in any copy. A difference in lines alone now needs two copies that agree, of which the second may not ask for that time, or for its place in a file.
So a loop that appends to a log is not stopped for its lines alone.
A call that throws only in a copy proves nothing either: a loop that checked its report was stopped so, at its last decision.

**"A failed decision stops the job."** One that is made ahead of its time is dropped and made again, and by then the variable no longer changes. A Fortran loop finished so, in five runs of five. The verdict is now kept.

**"The first kilobyte of `main()`'s frame holds its small variables."** One more `ifstream` moved a count out of it. And a ration of wall time for the large variables ran out whenever the thread lost its core.

**"Any input serves to repeat a call."** After an update in place only the output is left, and a kernel that asserts what its input holds would crash the node on that. The copy now tries it first.

**"The guard replaces the loop's second run."** That run also caught a loop that called `drand48()`, whose state is the C library's. A decision that draws is now repeated in a new copy.

**Keeping every copy from opening files** left no verdict on any loop with a log. A copy now seems to write, and may read.

## Cost

`BELLOWS_TILE=4,4 heat 64 4000` makes a million kernel calls. It took 1.13 s of processor time, against 1.04 s at 7a1920bd (medians of three): at most 90 ns a call, of which 30 ns are the look itself.
The look grows with the small variables, up to 8 KiB. It is needed once for a tile's superstep, not for each box of it. A look once a superstep would be free, but would not know which tile's call to repeat.

A program with a table also pays a round trip to a copy for each decision: about 0.1 ms alone. In jobs of 4,000 supersteps of 0.2 ms on a crowded machine, tables and scratch were lost in the noise
(0.85 to 1.2 s, against 0.97 s). A library with a private count of calls took 6.7 s, all of the excess in the first half. With a thread-local variable that only `main()` sets, a superstep took about three times as long, and 8 to 17 times for `heat` on tiles of 512².
For a while a plain value was copied to each thread instead. [That broke correct programs](bugs/the-guard-broke-correct-programs.md).
None of this has been measured with many threads, or on a quiet machine.

## What it misses

[The manual](../docs/variables.md) lists it. The main gap was a variable that is set once and first matters much later, or only on another node's tiles: see [what closed most of it](values-set-once.md).
The spot checks now use a copy too, in place of their kept input, and sample for that and for state on the heap.
At their own pace that was too slow: a kernel that kept its first time step had two sound newcomers retired first. So once a variable has changed, one call is repeated in each superstep that they look at, within 0.2% of the time.
