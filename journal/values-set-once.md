# Values that are set once: two tests where they are set, and one where they are read

All of this has since been replaced by [the freeze](the-freeze.md). Commit e699a4ad has the code.

## The problem

[The guard](hidden-state.md) let a variable change once, since a table does. It stopped the job only when a result in the same process depended on it.
So [a first residual was lost](bugs/a-value-that-the-loop-set-once-was-lost.md) with the process that ran the loop, and a switch or an alarm was never seen by another node.

## The options

The table was worked out on paper, from the programs in `tests/programs/keeper.cpp` and `saver.f90`, which are model-labelled. Only the last column was built and run.

| Program | Stored again when repeated | A later call in a new copy lacks it | The decision travels | As built |
|---|---|---|---|---|
| `if (it == 0) first = sum`, read by the loop | caught | caught | caught when it matters | caught |
| `if (first == 0) first = sum`, read once by a kernel | missed | caught | missed | caught |
| `on = step >= 20`, read once by a kernel | caught | missed | missed | caught |
| `if (!on && ...) on = true`, read by the loop or steadily by a tile | missed | only if the condition passes | caught | caught |
| A kernel's `alarm = true`, read by the loop | caught | missed | missed | caught |
| Correct: a module's loop index, `first = .false.` outside its `if`, a table's key | **stopped** | runs | runs | runs |
| Correct: a table for reports, a warning that is given once | runs | **stopped** | runs | runs |

Each of the first two stops correct programs, and none catches all. So the first two were narrowed until they stop none of these, and all three were built.

**A blind store** (`blind_stores.cpp`). A copy repeats the call with the page protected, and steps through each access. It counts only a store with no read before or after: a flag or a key is read first, and scratch is read back.
An atomic store and an exchange are the same instruction, so the next 24 instructions are followed with the old value and the new. If they differ, the value was looked at.
Fortran's I/O stores blindly, into an `iostat=` that nobody reads. That is excused if the variable's address lies on the stack nearby, as it does in the statement's parameters.
An optimised loop stores its index blindly too. That is excused if the function's first calls stored it, and later ones in new copies store the same.

**Another build** (`set_once.cpp`). Two calls in new copies both set a byte, to different values. One that does not set it proves nothing. Both inputs are then tried twice more, which excuses a clock or a process's id.

**Setters** (`setters.cpp`). The input of a decision that has set a variable rides in every cursor, and so in saves and checkpoints. Other nodes repeat it in a copy, and compare with that.
It cannot stop a correct program. A program that sets nothing pays nothing.

## What was rejected

**Repeating the decision in the node itself** would give the right answer and need no comparison. But every node would then open the loop's log again, and empty it.

**Sending the bytes** with no proof would set a table's flag on a node whose heap lacks the table.

**Scrambling the variable** to see whether a call restores it needs no page protection. But any third value of a Fortran flag is true, so the table is built again, and looks like a blind store.

**Hardware watchpoints** would show every read at no cost. There are four, and Debian forbids them to users by default.

## Wrong guesses

"The handler touches nothing that is protected." Its record of the byte lay on the stack, at times in one page with the variables of `main()`. The copy then died, which gives no verdict: 25 of 152 jobs finished, and none of 100 runs alone.

"A data page needs no right to execute." gfortran calls a contained procedure through code on the stack, so those programs had no verdict either.

"Two supersteps of comparisons cover every tile." They stop after half a second, so on a large node the source's tile would mostly be passed over. After a setter they now go on until each tile has had two.

## What it costs and misses

A scratch variable that threads share, that only some calls store, and that none reads back now stops the job. Under ThreadSanitizer so does a flag that is set by an exchange, whose branch comes too late. `--unchecked statics` lifts the first two tests.

## Latches

This section and the next tell of writes to live processes: flags that were given to nodes, and breakpoints. [They broke correct programs](bugs/the-guard-broke-correct-programs.md), and are gone. The fallback now serves in every case.

All three tests missed [a latch whose only reader is on another node, and late](bugs/a-latch-that-matters-only-elsewhere.md). Kernel calls are too many to repeat, and decisions are few. So the two directions have different cures.
None of the three could go: they catch what a kernel leaves for a kernel, and what the loop leaves on the heap.

| For a latch of the loop | Why not. Only the last was built |
|---|---|
| Make its page unreadable in the node | A Fortran module's flag shares a page with the handles that every call reads. So nearly every program that warns once would fall back to comparing each call, at ten times the cost |
| Give nodes the bytes, if the decision changed nothing else | A table that is built in the same decision would hide the latch |
| **Give nodes a flag, if it guards nothing else** | |

**The proof** (`latch_search.cpp`). A word is a flag if the decision sets it again when it alone is taken back. One copy then makes the decision as it is. Another is first given the flag, and the plain words that it guards.
If both end with the same old memory and the same descriptors (`footprint.cpp`), the flag stands for nothing that a node would lack. Variables alone do not show that: a table may lie in a vector that `main()` allocated.
A branch that prints leaves a line in a buffer, so printing is turned off in both copies (`muting.cpp`). Each node works this out from the setter, so no byte of it travels, and an amended program gets its own.
A latch is also taken back for an earlier superstep. The loop runs ahead of the kernels, and so even a job of one node saw it too soon.

**A kernel's latch** (`marks.cpp`) has no such proof, since an update in place has destroyed the call's input. Its words go up with the tally, stay in the cursor, and are given only to a copy.
A word is cleared if the decision sets it too, as it would a table's flag, or if the copy gets stuck on it, as on a lock. Decisions that were made ahead of their time are kept, and are repeated when a word arrives.

**Wrong guesses.** "A difference in lines needs a copy that may not ask for its place in a file." A Fortran loop with a log then had no verdict. Sixteen pairs of copies must now agree instead.
"Only the call changes a copy's memory." Linux writes a thread's core into its thread-local block, so a copy that was moved spoilt the proof: in 8 of 80 jobs on crowded cores, and none of 150 runs alone.
"Marking a Fortran statement as failed mutes it." Its items look at the unit first, and the copy crashed. It is now given a unit that does not exist.

**What each gains.** Of the 32 cases in `tests/e2e/test_latches.py` that should pass, 25 failed before: 14 for want of the first cure, and 11 of the second. The programs are model-labelled, and were written with the code.

**Cost.** Three runs each, before and after, on four cores of a crowded machine. `BELLOWS_TILE=4,4 heat 64 4000` took 1.06 to 1.13 s, and then 1.08 to 1.16 s.
Jobs of `keeper` with 10,000 tiny supersteps on two nodes took 4.3 to 4.7 s both times with no variable. With a `static` table they took 5.7 to 7.2 s, and then 5.7 to 6.4 s; with a table in the loop 7.4 to 8.0 s, and then 7.6 to 9.1 s.
A kernel's plain flag costs each decision a second copy, or about 0.15 ms: 6.4 to 7.5 s became 8.1 to 8.6 s. The two copies work at the same time, which gained nothing that could be measured there.
For each setter a node builds the loop's tables about three times more, in copies, and hashes what `main()` has allocated twice in each trial.

## Readers on other nodes

Two programs still finished with a wrong digest. In one a kernel sets a flag for another node's kernel. In the other the loop allocates as it sets the flag, so that it cannot travel.
"Only a watch on every read would tell them from correct programs" was the verdict then. But only the reads of one word matter, and only in a process that differs in it.

**The rule** (`disparities.cpp`). While a process lacks a word that a plain loop would have at that superstep, or has it too soon, every kernel call that may read the word is repeated in a copy that does not differ.
Correct programs differ for good: only one node opens the loop's log, or builds the source's table. So the question was how to know cheaply that a call has *not* read a word.

| Way. Only the last was built | Why not |
|---|---|
| Repeat every call | Ten times the cost or more, for any loop that opens its log at first use. It remains the fallback |
| Make the page unreadable | The word shares its page with handles and the table of library calls. Letting one thread through lets all, and a lock there fails in the kernel |
| Hardware watchpoints | Four words, where one Fortran array has eight. Debian forbids them to users |
| Repeat the setter in the node itself | Each node would open the loop's files. A kernel's input does not fit in a cursor |
| **Breakpoints on the instructions that name the word** | It cannot see a read through a pointer |

`mentions.cpp` searches the code for four bytes that could name the variable, and decodes the functions that have them. `pointers.cpp` looks once, at `run()`, for addresses of statics that `main()` has stored. Such a variable, one of `main()`, and one that no instruction names get the fallback.
A breakpoint costs nothing until it trips. If the call then sets the word itself, as for a table, the doubt is over. Otherwise calls are compared from then on.

The decoder tells only lengths and one operand, in 130 lines, so every program is spared a disassembler. It agreed with `objdump` on all 2,466,213 instructions of Kestrel, glibc and libgfortran.

**Going back.** A reader may run before any word of the setter can come, and an update in place destroys its input. So a stretch does not count if nodes set different words in it, or if a breakpoint tripped in a call whose input was not kept.
The job goes back to its save, and the cursor now names the words. No line, save or checkpoint of that stretch has been confirmed. Each word can cause that once in a job, and once in each process that trips on it.

**Addresses and arrays** that a kernel sets cannot be told as they are. But the question is only whether a result depends on them, so the copy is given made-up values. A call that sets them itself is cleared as before.

**A flag that guards nothing** is read by every call of `if (!warned && bad)`, which would then be compared for ever. The second run has the setter's input intact, so it gets the proof that the loop's latches get, and all nodes are given the flag. An amendment voids the proof.

**C++ initialisers** are exempt (`local_statics.cpp`): no call can read a function's `static` before its own process has initialised it. Before that, a `static` that held `getenv()` sent three tests' jobs back to their start.
Excusing changes that no repeated call makes did not help, since an update in place cannot be repeated.

**What cannot be decided.** `if (built) x = table[i]; else x = f(i);` is right if the table holds `f`, and only the process that built it can know. A copy that is given the flag alone differs or crashes, and the job is stopped.

**Cost.** Seconds for a job on two nodes, in three runs each, on five cores of a machine with a load of over 100. So only large differences would show. All but Kestrel ran 5,000 tiny supersteps.

| Program | At 63e18ef5 | With the rule |
|---|---|---|
| `kestrel --grid 64,64,64 --steps 3000`, which sets no variable | 5.9 to 7.0 | 5.5 to 8.1 |
| `keeper plain` | 4.6 to 4.9 | 2.8 to 4.4 |
| `keeper static-table` | 5.6 to 7.2 | 5.2 to 7.1 |
| `keeper if-first` | 5.3 to 6.5 | 5.6 to 7.6 |
| `keeper table-in-loop` | 7.0 to 8.7 | 7.6 to 9.1 |
| `relay common-table`, which all nodes build | | 2.5 to 3.6 |
| `relay rare-vector`, `warns-once` and `loops-log`, in which they differ | | 3.1 to 4.2 |
| `relay plans`, where every call is compared | | 5.2 to 5.7 |

On real tiles the last costs far more: [8 to 17 times](hidden-state.md#cost) was measured for the same comparison on one thread. At most eight copies work at once, so it is worse with many threads.

**Wrong guesses.** "A replay is just more calls." The test of a second build took the replay's first call for the next one, and let a remembered superstep pass.
"Go back whenever the cursor lacks a word." A restore has no cursor, so a start kernel's table sent a job back 7,000 times. Only a word that is new to the coordinator counts now.
"What a call sets in a copy is the program's." The runtime looks up library functions at first use. That spoilt the proof for a Fortran warning, and put stripped programs on the fallback. Those variables now have a section of their own.
"A copy can repeat a decision that writes a file." In a job the rule for logs calls `dup3`, which ended the copy, so such a latch was never heard of. The tests had written to `/dev/null`, and an independent check found it.
Copies may now do that. And what any decision that cannot be repeated leaves in a static is told of as a kernel's words are.
"A word that a decision would store anyway may be given alone." Nodes got the code addresses of a `std::function` without its heap part, and crashed on it. An address within a larger variable is no longer a flag.
