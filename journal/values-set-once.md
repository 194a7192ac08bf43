# Values that are set once: two tests where they are set, and one where they are read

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

**Sending the bytes** would set a table's flag on a node whose heap lacks the table.

**Scrambling the variable** to see whether a call restores it needs no page protection. But any third value of a Fortran flag is true, so the table is built again, and looks like a blind store.

**Hardware watchpoints** would show every read at no cost. There are four, and Debian forbids them to users by default.

## Wrong guesses

"The handler touches nothing that is protected." Its record of the byte lay on the stack, at times in one page with the variables of `main()`. The copy then died, which gives no verdict: 25 of 152 jobs finished, and none of 100 runs alone.

"A data page needs no right to execute." gfortran calls a contained procedure through code on the stack, so those programs had no verdict either.

"Two supersteps of comparisons cover every tile." They stop after half a second, so on a large node the source's tile would mostly be passed over. After a setter they now go on until each tile has had two.

## What it costs and misses

A scratch variable that threads share, that only some calls store, and that none reads back now stops the job. Under ThreadSanitizer so does a flag that is set by an exchange, whose branch comes too late. `--unchecked statics` lifts the first two tests.
[Two kinds of latch](bugs/a-latch-that-matters-only-elsewhere.md) are still missed.
