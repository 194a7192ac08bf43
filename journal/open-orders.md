# Open orders

## The problem

A superstep with a reduction took 7 to 10 times as long as MPI's over TCP. It had six handovers between threads and two crossings of the tree, and no part was much over a fifth of it.

## The choice

An order may leave the decisions to the owners. The last thread to finish sends its node's faces and vote, polls, merges, and runs the loop.

| Question | Chosen | Instead of |
|---|---|---|
| How do votes travel? | As faces for a side that no tile has, so channels, messages and resending need not know of them | A kind of message of their own |
| Do supersteps without a reduction vote? | Yes. Owners that have gone different ways then always meet in the very next vote | Skipping it. One that had stopped would leave the others waiting for ever, and nothing would say why |
| How does a stretch end early? | A bit in the vote. For output, one more vote that only says "stopped" | The two rounds of a closed stretch's brake |
| An owner that is busy with a resize or an audit? | It sends all its rounds at once, as "withheld", which no other vote can alter | Making the protocol's thread take part in rounds |
| Who runs the witness? | Each owner, for its share of the stretch, before its tally | The coordinator, beside the job. On a node whose cores all compute, that costs every superstep the whole check, and saves and lines would need a second gate |
| The last decision? | Owners make it too, and the coordinator's engine remembers it | Leaving it out. Every node would then replay its iteration, and abandon a body, in each stretch |
| A loop that looks at the world? | Anything `--unchecked` keeps orders closed. Otherwise a difference is a rollback, and the witness then finds the slip | Watching the loop's system calls |
| When does it pay? | By trial, with a rest that doubles | A model of output, replay and latency |

## Figures

`bench/run_limits.py small-messages`, on a quiet EPYC of 32 cores, with encryption and saves on. Mean µs of a reducing superstep, three runs.

| | 8 nodes | 32 nodes |
|---|---|---|
| MPI over TCP | 67-84 | 151-196 |
| Closed orders | 608-696 | 1,170-1,640 |
| Open orders, as first built | 127-138 | 299-334 |
| With the changes below, deciding on the compute thread | 101-145 | 262-267 |
| **The same, on the thread that decides** | 105-130 | 258-283 |

That is 1.5 to 1.8 times the time of MPI in the same run on 8 nodes, and 1.6 to 1.7 on 32. The target was 1.25.

The rest is from 8 nodes on a busy machine, one run each.

- A `sendmsg()` over loopback takes 11 µs, and is most of a superstep. Pairing owners by mirror image makes neighbours in rank meet in some round, so their faces can wait for that vote: three sends for four.
  With that, a thread that polls and seldom yields, and no timer every 2 ms, the median went from 76 to 54 µs. The three were not timed apart.
- The witness took 80 µs for a decision, much of it in looking up symbols that each rewinding forgot. A loop of our own now runs before the copies are made, and it takes 50.
- A boundary took 7.5 ms in each stretch of 530 supersteps: about half for the witness, and half for the coordinator's `step` events.

Supersteps without a reduction took 119-132 µs on 8 nodes as first built, from 351-452. MPI needs no barrier there, and takes 26-33.

## Bodies come to their end

An owner that missed the decisions of closed orders had to abandon its body, and replay the iteration.

| Way | |
|---|---|
| Park such bodies for good | It leaks their stacks too |
| Only the coordinator decides, and tells the owners | Twice the rounds. The spike took 78 µs on 8 nodes and 335 on 32, against 43 and 111 |
| Owners decide in a sandboxed copy, and the coordinator runs the real loop afterwards | Prints would stay in one log. But each decision crosses to another process, and a loop that no copy can run gets nothing. Not built |
| Every node follows every order, once one has been open | A dear loop would cost every node a core for the rest of the job |
| **Orders carry their total until that iteration has ended** | Chosen |

An open order now also encloses its cursor's chapters, and the first owner's tally those that were sealed in the stretch. So a solver inside a time step has open orders.

`tests/programs/solver.*` on 8 nodes of one core, on a busy machine. Mean µs of a reducing superstep, one run each.

| | Closed | Open | 500 reductions an iteration: closed | Open |
|---|---|---|---|---|
| C | 298 | 75 | 272 | 77 |
| Fortran | 295 | 78 | 273 | 78 |
| Python with NumPy | 1,831 | 1,142 | 1,151 | 1,589 |
| The same, with generators pickled only when they have changed | | 206, 493 | | 376 |

Python was the worst gap, and not for the reason that was guessed, the interpreter's lock. Its watch pickled two Mersenne twisters before each superstep and after each iteration. It now compares their bytes first.

## The boundary

Eight cores of a Xeon whose other cores were busy, so a median moves between 34 and 57 µs within minutes. `bench/run_limits.py small-messages`, mean µs of a reducing superstep on 8 nodes, three runs.

| | Bellows | MPI |
|---|---|---|
| Over TCP | 74, 83, 78 | 49, 47, 57 |
| `--one-host`, both through shared memory | 47, 48, 54 | 5.1, 4.9, 5.5 |

Over TCP that is 1.4 to 1.8 times MPI's time, so **the target of 1.25 is still missed.** 32 nodes were not timed again.
The roofline is three rounds of about 10 µs and a kernel of 2, and the spike is there. The median superstep is about MPI's, and with rings it is 18 µs. The rest comes between supersteps:

| µs for each superstep, from a profile | |
|---|---|
| The witness: 22 to 28 µs for a decision, shared by eight | 3 |
| The coordinator builds `step` events, and writes them, on a core that all wait for | 4 |
| Saves, the closed orders after them, and the first audits, in a run of 0.7 s | 3 to 8 |
| Within the median: handing each decision to its thread, and back | 6 |

On one node the witness is half of a superstep, so these were timed there, as the mean's excess over the median.

| Tried | µs |
|---|---|
| As it was | 31.6 |
| The witness is asked for 64 decisions in one message | 26.7. The guess was half: most of its time is rewinding, and symbols that it looks up again |
| Its warm-up has reductions | 22.5 and 24.1, beside 26.2 and 26.7 |
| `LD_BIND_NOW`, without that warm-up | 19.5, beside 23 to 24. Not taken, since it changes how a user's libraries are loaded |
| The compute thread yields, and does not sleep, while the decision is made | No gain on 1 x 1 or 2 x 4, and none beyond the noise on 8 x 1. Taken out |

## Wrong guesses

- **That a body may change threads,** since its fiber can. A `std::recursive_mutex` held across `run()` then hung for good, and Fortran's generator gave other numbers. Each decision is now handed to the one thread that decides.
- **That abandoning a body is harmless,** since rollbacks do it. [It leaks](bugs/an-open-order-abandons-bodies.md), so at first only C++ had open orders.
- **That 844 passing tests of real jobs said something.** Their harness gives every job something `--unchecked`, so none had an open order. `test_open_orders.py` has.
  For the same reason Kestrel has none: it vouches for a variable of its environment. The rule should spare such variables, once the suites have passed with it.
- **That short supersteps would make the simulator open orders.** Its jobs were hardly ever at rest. `--open-orders` has cheap moves, opens regardless of gain, and aims faults at open orders: 300 seeds had 20,000 of them, and lost an era in 67.

## What stands in the way

- The boundary. The witness could run beside the job where a core is free. `step` events could be written without being built one by one.
- Anything `--unchecked` keeps orders closed, since the settings do not say whether a name is of a file or a variable that the loop changes, or only of the environment. Kestrel would gain nothing from a finer rule: its supersteps are too long for open orders, and are skewed.
- A vote in every superstep, also where nothing is reduced: 72 to 79 µs on 8 nodes, where MPI takes 17 to 25.

## Fresh seeds

About 14,000 were run, of the 100,000 that were asked for: 9,200 with `--channels`, 3,900 with `--open-orders` and 600 with `--skewing`. Outside `--wrong-node`, none gave a wrong answer or lost saved work. Seven broke a check, as below. With `--wrong-node`, 13 of seeds 1 to 200 ended wrong unnoticed with `--open-orders`, and 25 without; the two mixes differ in their workloads too.

| Seeds | What was seen |
|---|---|
| Two | All owners were lost, and a second coordinator began the wait of 120 s for them again |
| Two, with `--skewing` | A stall of 2.0 to 2.1 s. In the one that was read, a long sweep held back the history. The simulator prices a box as a whole tile |
| Two, with `--channels` | A missed deadline. In the one that was read, the drain was planned anew three times |
| One, with `--channels` | After a power cut and a damaged checkpoint, the saved step came from an earlier checkpoint and not from memory |

Another 27,870 were run once bodies came to their end: 19,500 of the default mix with channels, 7,650 with `--open-orders`, of which about half had long iterations or snapshots and sick nodes, and 720 with `--skewing`.
None gave a wrong answer or lost saved work. [Nine broke a check](bugs/stalls-and-waits-in-fresh-seeds.md). A seed takes 0.08, 0.3 and 0.7 s of a core, so 100,000 in that proportion need four core-hours.
