# A contract for what no runtime can see

**Problem.** Fourteen open bugs about wrong answers or lost work were thought to be beyond a runtime's reach, or to lose nothing that had been confirmed. Earlier attempts at
them had each added a sampler, which caught one more scene and bred new bugs.

**Choice.** Eleven are closed as limits, under [six lines of contract](../docs/limits.md#the-contract). None of them is mended: the product behaves as before. Three stay open.

**Method.** For each of the eleven we ran its test, which still showed the bug, and looked for a fix by construction: one that holds for every program, and takes no samples.

## What was tried

| Bug | Best idea | Evidence | Line |
|---|---|---|--:|
| [A passing error of the processor](bugs/passing-fault-that-nothing-is-compared-with.md) | Run every kernel twice on its node | Argued: up to twice the time, and blind to a lasting fault | 1 |
| [A lasting one that no audit meets](bugs/wrong-node-that-no-audit-meets.md) | Trust a state only once its nodes have passed a later audit | Argued: closes the cases of a node that dies, if every save waits for an audit. Not a job's only machine, nor a fault on a few tiles | 1 |
| [Its lines of output stay](bugs/a-wrong-line-outlived-its-replay.md) | Log a hash of the globals with each line | Argued: finds this scene afterwards, but no line of a kernel's | 1 |
| [A rare read beyond the halo](bugs/a-rare-read-beyond-the-halo.md) | Check every access; or give undeclared corners a fixed value | Measured earlier: 2.9 s against 0.46 s. The second makes all nodes agree on the wrong number | 2 |
| [A rare write to an input](bugs/a-kernel-wrote-a-field-that-it-only-reads.md) | `mprotect` around each kernel; or hash before and after | Measured earlier: Kestrel's superstep 18.9 ms against 10.1; a stencil 15 to 28% slower | 2 |
| [Padding in C](bugs/padding-in-c-is-hashed.md) | `-ftrivial-auto-var-init=zero` for all programs | Run: with gcc 12 and clang 19, a padding byte from the stack went from 0x55 to 0. One from the heap stayed 0x55 | 2 |
| [Padding under clang++ 14](bugs/clang-hashed-a-byte-of-the-stack.md) | The same flag; or refuse that compiler | Run: it rejects the flag. It is Debian 12's default | 2 |
| [A long partition](bugs/a-majority-gave-up-the-save.md) | Jump forward to the save when its holders return | Argued: shortens the replay, and cannot prevent the rollback | 3 |
| [A chunk written in part](bugs/cells-that-were-never-written.md) | Find a trace of it in the file | Run: the file equals one with true zeros, byte for byte | 5 |
| [A snapshot's parts destroyed as a node dies](bugs/snapshot-spoilt-after-a-later-save.md) | A second copy in memory until it is published | Argued: works, at up to a save's traffic for each snapshot. The same disk could destroy the finished file | 5 |
| [A snapshot of the volume](bugs/a-volumes-snapshot-was-the-original.md) | Know the volume by another number | Run on ext4: id, inode, generation and time of birth are all equal | 6 |

## Where "no runtime can" is too strong

Three scenes could be closed at a price: the wrong node that dies just after a save, its lines of output, and the destroyed snapshot. Each needs wrong hardware *and* a loss.
The first two would only make a sampling audit miss less. They are worth another look if audits or copies are redesigned, and are no reason for a mechanism of their own.

An unwritten cell can be told if the file declares a fill value that data never takes. That is a matter of honouring a file's labels, and line 5 does not excuse it.

## Wrong guesses

- A const pointer from `bellows_read` looked free. But reading and writing share `bellows_view`, so it needs a second type and a change to every C kernel. The test's kernel casts const away in any case.
- The compiler's flag looked like a complete cure for padding, since the reported scene copied from the stack. It would have mended that scene and not the cause.

## The three that stay open

[An old save that beats a newer checkpoint](bugs/an-old-save-beat-a-newer-checkpoint.md) and [saves that stop on thin links](bugs/no-saves-on-thin-links.md) lose nothing that was reported, by line 4.
But they follow from how saves and checkpoints are scheduled, which can change. [A slow backtrace](bugs/a-slow-backtrace-costs-nodes.md) costs nodes, and in seven stagings lost no save.

## The tests

An expected failure asks for what is now not promised. Each has become a plain test of the same scene, which asks for what is: check mode names the superstep, a second run shows another digest,
the wait is bounded, the lost snapshot is named, and a copy out of a volume's snapshot is known for one. The test of the half-written chunk is gone, as equal bytes leave nothing to assert.
