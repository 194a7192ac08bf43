# The journal

Each entry is about one decision or one investigation. It opens with the problem, the choice, the number that decided it, and
whether it still stands. The options, the failures and the wrong guesses follow, in the words of their day. Figures are of the commit
and the machine that the entry names; the current ones are on [the page of benchmarks](../docs/benchmarks.md).

Each bug has [a page of its own](bugs/README.md), and [one table](known-bugs-at-80b94e9f.md) says what became of those that were known at 80b94e9f. What the fixes cost was measured [before that commit](cost-of-the-fixes.md) and [after it](against-80b94e9f.md).

The developers, testers and readers whom these pages mention were language models. An *independent* one had not written the code in question.

## Start with these ten

1. [Four ways to move tiles](moving-tiles.md): why a new owner computes along with the old one, and what the alternatives cost.
2. [The shape of the protocol](protocol-shape.md): why messages carry state, and a recovery asks instead of remembering.
3. [The deep shrink](deep-shrink.md): the case that we lose, and why.
4. [One rule for debt](debt.md): how mending each failure by itself grew two dozen mechanisms.
5. [A second opinion](second-opinion.md): telling a sick node from a faulty program.
6. [The same bits on every node](same-bits.md): four ways in which correct C++ gives different answers.
7. [The simulator](simulator.md): what a million simulated clusters found.
8. [Auditing the checks](audit.md): how tests grow lenient, and how to count it.
9. [Real machines](real-machines.md): what one machine had hidden.
10. [At rest](at-rest.md): a long list of optimisations that did not help, because the design was the bottleneck.

## Resizing

- [The shape of the protocol](protocol-shape.md): messages that carry state, one record, and no leases.
- [One controller](one-controller.md): two dozen mechanisms replaced by one rule, and the three that had to come back.
- [Plain names](plain-names.md): folders, names and a stage for the job, with no simulated run changed.
- [Fewer ideas](fewer-ideas.md): 58 mechanisms switched off in turn, the six that went, and why the protocol is larger all the same.
- [Four ways to move tiles](moving-tiles.md): shadows against stopping, a storm, and a handover.
- [Pacing the bulk lane](pacing.md): filling a link without delaying halos, and who goes first.
- [A doubling, second by second](doubling.md): where its 6 s go, a head start that has since been removed, and costly tiles.
- [Thin uplinks](uplinks.md): a grow in many small waves, onto racks whose tiles adjoin, and a stall that was BBR's.
- [One rule for debt](debt.md): what the shadows that fell behind had in common, and what replaced the special cases.
- [Catching up](catching-up.md): why a newcomer with no time to spare fell behind, and how it no longer does.
- [The deep shrink](deep-shrink.md): taking 50 nodes of 64, and what stays out of reach.
- [Streams of reclaims](streams-of-reclaims.md): drains side by side, copies that move apart from any layout, and what still misses the target.
- [Where a stream's time goes](where-a-streams-time-goes.md): the tables, why leavers were killed, and why the simulator was kind.
- [Preemptible nodes own few bytes](light-preemptible-nodes.md): costly tiles in exchange for cheap ones, and what that costs.
- [Probation](probation.md): a node that was lost stays a spare, for longer each time.
- [Drains that move the kept cut](drains-by-repair.md): a gain for small drains only, and a grow that saves had starved.
- [A crash in a deep reclaim](a-crash-in-a-reclaim.md): a recovery that does without the leavers.
- [The early cut](the-early-cut.md): seeds that are copies of the drain's cut, and so outlive a crash.
- [A survivor falls behind](a-survivor-falls-behind.md): giving its seeds and second copies to the others, once they have all but finished.
- [A newcomer's supersteps](a-newcomers-supersteps.md): seeds that cannot be checked, and why a recovery does not restore onto newcomers.
- [Growing back](regrowing.md): early newcomers that got four times their share, and balancing that never committed.
- [What a join asks of the file server](joining.md): 6,700 requests, most of them to check where a trace may go, and a program that was read three times.
- [Five hundred joins](a-thousand-joins.md): what filled the coordinator's link, why newcomers leave the ledger alone, and what breaks among 1,600 processes.
- [Holders](holders.md): one list of nodes that are out of the job with copies.
- [The finer rules](finer-rules.md): what the page on the protocol no longer says.
- [Keeping deadlines](deadlines.md): streams of demands, copies that left too early, and what an exemption hid.
- [Estimates](estimates.md): how long a release will take, the memory that it needs, and where that is wrong.
- [Layouts](planner-layouts.md): moving few bytes while regions stay compact.
- [The cost model](cost-model.md): telling costly tiles from slow nodes, through noise.

## Computing

- [Tiles](tiles.md): what they cost against one block a core, and their shape.
- [Threads take the tiles](threads-take-tiles.md): getting the protocol out of the compute path, and running ahead of the barrier.
- [Skewing](skewing.md): several supersteps while the cells are in cache, across nodes too, with threads that never wait for long.
- [Channels](channels.md): faces leave the protocol's thread, by a short cut that judges nobody.
- [Open orders](open-orders.md): owners vote and decide for themselves, and share the witness.
- [Cutting a stretch short](stretches.md): one round trip to agree on a boundary, and one executor for rest and for resizes.
- [A kernel for any box](any-box.md): sources, receivers and reductions whose bits no box changes, and finding a false promise.
- [What reproducible flags cost a Fortran code](fortran-flags.md): mostly divisions, and partly the vector `pow`.
- [The search for negative NaNs](nan-search.md): why no flag can replace it, and how it stays in the cache.
- [Kestrel against its roofline and its rivals](kestrel-speed.md): sums in threes, explicit vectors, and where the time goes.
- [What holds Kestrel's step](kestrel-roofline.md): the bus on Zen 3, single loads on a Xeon, and what a save costs a sweep.
- [Catching up with MPI](catching-mpi.md): a checksum that slowed kernels, cores that must not sleep, and how far to run ahead.
- [Spot checks](spot-checks.md): catching an undeclared halo in an ordinary run.
- [Hidden state](hidden-state.md): five rules for telling state in variables from tables, locks and scratch.
- [Python](python.md): a shared library, a loop that waits inside an interpreter, and state that lies on the heap.
- [The freeze](the-freeze.md): one rule in place of those five, how memory is write-protected, and what became of each old test.
- [The loop's witness](loops-witness.md): every decision is held against a fresh copy's, and how a copy becomes fresh in microseconds.
- [Values that are set once](values-set-once.md): three tests that tell one from a table, and why none is enough alone.
- [Grids as real codes have them](grids.md): walls, staggered fields, and Fortran without copies.
- [Coarse fields, and long iterations](coarse-fields.md): levels on the same tiles, gathers, and four places to keep an iteration's results.
- [Particles](particles.md): items and ghost sums in the faces, and when they are delivered.
- [Stored frames](frames.md): one blob for the live tile and its saves, and what that costs when it is damaged.
- [At rest](at-rest.md): the speed of a job that is not resizing, against MPI.
- [Calls take turns](calls-take-turns.md): how a call that writes to shared memory is kept apart from the others.
- [One word, one meaning](one-word-one-meaning.md): what a word of `--unchecked` frees.
- [The same bits on every node](same-bits.md): unwritten cells, vector width, padding and sums.
- [One computation](one-computation.md): libraries, input files and processors that differ, and copies of a job.
- [How a program is started](launching.md): no launch scripts, wrapped nodes, one environment, and the code after `run()`.
- [One door for files](the-door.md): drafts, records and a publisher, in place of guessing which writes are repeats.
- [Whose bytes are these?](whose-bytes.md): only a checksum makes a file the job's, and anything else is set aside.
- [Drafts that are watched](watched-drafts.md): seeing a write fail, and scratch that calls share.
- [Each draft counts once](drafts-count-once.md): the history waits for a draft by its number, whichever helper closes it.
- [The fence](fence.md): a program changes no file and starts no command, in place of guesses at what it meant.
- [One rule for files](files.md): what replaced twins and first answers, and why the filter notifies and does not trap.
- [Files that every process has open](open-files.md): positions, logs, and why every `main()` repeats the first.
- [Four detours around the rule for files](file-detours.md): scripts, the code after `run()`, threads and zlib, and logs that are opened late.
- [The time loop](time-loop.md): straight-line code that another node can take over, and amending a job.
- [`amend` guesses nothing](amend-guesses-nothing.md): an exact replay and named reductions in place of probes.
- [No exception through foreign frames](foreign-frames.md): how a rollback leaves a C function or an interpreter, and Boost's fibers.
- [Kestrel](kestrel.md): a seismic gradient without storing the forward wave.
- [Members](members.md): shots side by side, and a sum over them that needs no new message.
- [Kestrel on a real survey](kestrel-surveys.md): a PML that needs no memory of its own, receivers between tiles, and what each feature gains.
- [Kestrel on an awkward survey](kestrel-awkward-surveys.md): how fast spectra must fade, which traces and shots count, and a PML for long waves.
- [What input files say of themselves](input-labels.md): packing, axes, units and SEG-Y headers, and when to ask the user.
- [The manual](manual.md): two ports and a first change from the docs alone, why they are not half as long, and why they grew again.
- [Packages](packages.md): a .deb, an archive, conda and FetchContent, from one list of libraries.

## What outlives a node

- [The catalog](catalog.md): one place that knows who holds which copy, and what it costs to fill.
- [The reconciler](reconciler.md): three goals in place of one slot, and parts that any node can write.
- [The disk as the second place](the-second-place.md): one rule for when a save may be reported, and what to do first when time is short.
- [The ledger](ledger.md): a swap that a restored etcd cannot fool.
- [A detour to the ledger](ledger-detour.md): a member makes the calls that the coordinator cannot.
- [Four versions of etcd](etcd-versions.md): errors by their codes, logging in, why etcd stopped, and renewing TLS keys.
- [The history](history.md): one story from many coordinators.
- [NFS](nfs.md): a job on two real clients, and two waits that no model of them had shown.
- [Did any old bug come back?](known-bugs-at-the-end.md): 315 reproductions run again, and why many passed for the wrong reason at first.
- [Events by number](event-numbers.md): why one counter is too few, a CRC from many nodes, and marks on damaged checkpoints.
- [A second opinion](second-opinion.md): telling a sick node from a faulty program.
- [Uneven work after a loss](uneven-recovery.md): costs that outlive a coordinator, and costly tiles that land on one survivor.
- [Stalls after losses and releases](stalls-after-losses.md): two reports that we could not repeat, and what was changed all the same.
- [Links that crawl](crawling-links.md): a node tests its own link against two others, and a coordinator doubts its own.
- [Who is evicted](evictions.md): resending instead of evicting, trying a link, and verdicts that lapse.
- [When a save fails](failing-saves.md): flipped bits, full and hung scratch disks, and a save that does not fit.
- [Checkpoints](checkpoints.md): which two are the newest, spilling and scrubbing copies, pacing, and export.
- [Checkpoints under faults](checkpoint-faults.md): deputies for sick writers and leavers, who is to blame, and room for two.
- [Snapshots](snapshots.md): three ways to make one file from many nodes, and the one rule that makes it exact.

## Processes and the network

- [A node as a process](node-process.md): its threads, its memory, and how it leaves.
- [The transport](transport.md): what TLS costs, and serving sockets by priority.
- [Lanes](lanes.md): taking the bytes away from the protocol, a floor for bulk, and a budget for saves.
- [Making a byte cheap](cheap-bytes.md): the cipher, records, and each pass over memory on a tile's way.
- [The reclaim's ceiling](the-reclaims-ceiling.md): why cheaper bytes did not make it faster on one machine.
- [A drain goes first](a-drain-goes-first.md): supersteps wait while it needs the processors, and windows open beside busy kernels.
- [Every lane at work](every-lane-at-work.md): where a survivor's time goes, and how one source keeps several lanes busy.
- [Borrowed and discarded fields](borrowed-fields.md): a save's memory, and why 4.3 shares is out of reach.
- [Sharing a path with other users](neighbours.md): telling their queue from ours, and a share for each purpose.
- [The pause in a drain](a-drains-pause.md): fresh memory, and what a byte costs.
- [Making room for a save](room.md): why saves stalled supersteps where fresh memory is slow, and how they stopped.
- [The command line](command-line.md): leaving no process behind, and resuming.
- [Slurm](slurm.md): one malleable job out of many rigid ones.
- [What a site really has](what-a-site-has.md): older kernels, etcd's memory, FIPS, and `ulimit -v`.
- [What an operator sees and steers](operators.md): a summary without a key, what a grow gained, and limits that hold.
- [A command acts with the owner's rights](an-owners-rights.md): root becomes the owner, and a colleague writes nothing.
- [Ordinary sites](sites.md): bound cores, scratch in memory, several network cards, and a wrong MTU.
- [The time of each phase](phase-times.md): where the totals are kept, and a chart that one spike does not flatten.

## Size and time

- [The control plane at 2,400 nodes](control-plane-at-scale.md): what had to leave the coordinator's thread, and the SPIN model.
- [A thousand processes](many-processes.md): the largest runs on one machine, and two jobs on one fabric.
- [Hundreds of nodes on a quiet machine](hundreds-of-nodes.md): false timeouts, trickles of signals, and the width of the tree.
- [Changing the tree](changing-the-tree.md): two trees at once, and what else held up a barrier on 1,000 nodes.
- [Real machines](real-machines.md): the story on separate machines, with power cuts and partitions.
- [Where the time goes](where-the-time-goes.md): each phase of the main job on 256 machines, beside its limit, with its tail and what it waited for.
- [200 of 256, on 256 machines](256-machines.md): the deep reclaim and the grow back, with real compute and crashes.
- [The soak](soak.md): whether a long job's memory or descriptors grow.
- [The redesign against the first version](against-the-first-version.md): the two run in turn, what became faster and what did not.
- [The catalog and skewing, against 7a1920bd](against-7a1920bd.md): what gained, what got worse, and each target beside its figure.
- [What the fixes since 80b94e9f cost](against-80b94e9f.md): nothing for Kestrel at 4 GiB, up to a fifth for a short run of it, and a third for tiny supersteps.
- [What the three rules cost](against-e699a4ad.md): nothing on four nodes, and 14% for Kestrel on one, of which half a second remains. It ends with the last figures, each beside its target.
- [The testbed](testbed.md): shaped links on one machine, and making MPI a fair rival.

## Finding bugs

- [300,000 fresh seeds](fresh-seeds.md): what CI's seeds had missed after the catalog came.
- [The simulator](simulator.md): the bugs that it found, the bugs planted in it, and the seeds that still fail.
- [Checking the promises from outside](promise-check.md): what a recorder and a checker found, and where they were wrong.
- [What the campaigns saw](campaigns.md): the counts for each promise, and the measurements behind the limits.
- [Stalls and deadlines](stalls.md): why drains stalled, and how the exemptions for it were closed.
- [Auditing the checks](audit.md): every change to a fault test, and whether it is as strict.
- [A second reading of the three rules](contract-second-reading.md): 919 starts of the old programs behind the fence and the freeze, and whether the changed tests are as strict.
- [Reading for lost work](reading-for-lost-work.md): the bugs that readers found where no campaign looks, and the suspicions that proved false.
- [A contract for what no runtime can see](contract.md): eleven bugs closed as limits, and the fixes that were tried first.
- [Fuzzing the decoders](fuzzing.md): the long run, and what it found.
- [Checks that were eased, or are blind](eased-checks.md): which were made strict again, and why the rest were not.
- [The test suite](test-suite.md): where its time went, and runs in a bare root and on two cores.
- [Tests that failed by chance](chance-failures.md): seven causes, of which one was the product.
