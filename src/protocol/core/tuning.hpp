#pragma once

#include <array>
#include <limits>

#include "base/types.hpp"
#include "wire/promises.hpp"

// The numbers that steer the protocol. One of type Seconds is a time, a name that ends in Bytes is
// a size, and any other has its unit in its heading or its comment.
//
// Those of a resize come first. A job states two promises, its stall budget and its release
// deadline, and nearly all of them are shares of those, or counts of supersteps.
namespace bellows::protocol {

using wire::release_within;
using wire::stall_budget;

inline constexpr Seconds kNever = std::numeric_limits<Seconds>::infinity();
inline constexpr Step kNoStep = std::numeric_limits<Step>::max();

namespace tuning {

// ---- In stall budgets.

/// The most that a boundary waits. The rest is for the tree, and for errors in the estimates.
inline constexpr double kMostWait = 0.85;
/// The most that a node lets shadows hold up its own tiles. That too can only be predicted.
inline constexpr double kMostHoldUp = 0.6;
/// The most while a grow is still seeding. It has no deadline, and its newcomer may never arrive.
inline constexpr double kMostWaitForSeeds = 0.25;
/// A superstep that is longer than planned by this much stops a grow's seeds until it has ended.
/// A third of it slows them.
inline constexpr double kOverdue = 0.25;
/// The least and the most debt that is left for the superstep after a switch. That stall can only
/// be predicted, where a wait is timed, so it gets less of the budget.
inline constexpr double kLeastLeftOver = 0.05;
inline constexpr double kMostLeftOver = 0.5;
/// A debt is to be paid within this long. Less makes stalls longer, and more keeps nodes idle.
inline constexpr double kTimeToPay = 4;
/// How old seeds may grow on their way: without time to spare, each second of that is one of debt.
inline constexpr double kSeedAge = 0.5;
/// The same where the receivers have time to spare.
inline constexpr double kSeedAgeWithTimeToSpare = 1;
/// What balancing may add to a superstep, while nodes compute both what they give and what they
/// get.
inline constexpr double kMostOverlap = 0.35;
/// The tree and the program's decision are taken to add no more than this to a superstep.
inline constexpr double kOverhead = 0.25;
/// Loads that differ by less than this, beside kNoise, count as equal.
inline constexpr double kUnnoticed = 0.1;
/// What each superstep may give to making room for a save: as a rule, and when leavers wait for it.
inline constexpr double kMakingRoom = 0.15;
inline constexpr double kMakingRoomInDrain = 0.35;
/// What a resize may take from a node's kernels in one superstep before no more transfers start.
/// The rest is for those under way. They always get the second, so that every resize ends.
inline constexpr double kFromKernels = 0.45;
inline constexpr double kLeastFromKernels = 0.15;

// ---- In release deadlines.

/// Kept in hand for a last attempt, or for a loss.
inline constexpr double kTimeInHand = 1.0 / 3;
/// For a save to go from holders that are cut off to the disk and back, and for the drain after it.
inline constexpr double kTimeForRescue = 0.5;
/// A drain's rate says little until it has run this long. Nor is it worth telling deadlines apart
/// that differ by less, and with less left a deadline comes before all else.
inline constexpr double kTimeToTell = 1.0 / 8;
/// With this left, tiles take all of a link that they ever may.
inline constexpr double kScantTime = 0.25;
/// However little a leaver holds, its drain is not put off with less left: a fault may yet come.
inline constexpr double kLeastTimeToDrain = 0.6;
/// The longest that a save waits for room. With leavers, it is a share of the time that is left.
inline constexpr double kTimeToMakeRoom = 0.5;

// ---- Ratios.

/// What is remembered of a long superstep, after each shorter one.
inline constexpr double kFadingOfLongStep = 0.8;
/// Of a measured superstep: how far it may be from the next one like it.
inline constexpr double kNoise = 0.025;
/// A newcomer whose kernels take this many times their owners' is not believed about its load.
inline constexpr double kSuspectSlowdown = 1.4;
/// Machines differ twofold. Beyond this a newcomer is sick, however small its share.
inline constexpr double kCrawlingSlowdown = 2.5;
/// Of its owner's cost: what a shadow is taken to cost until one from that owner has been timed.
/// Too high a guess would excuse a stall.
inline constexpr double kUntimedCost = 0.5;
/// Of a kernel's time: the most that is put down to transfers, whose toll is known only roughly.
inline constexpr double kMostTaken = 0.9;
/// Of the time that seeds should need: they are expected this soon. Hoping in vain costs a little
/// debt, where giving up too early costs a whole superstep.
inline constexpr double kHope = 0.75;

/// Of a superstep: a smaller change is not worth moving tiles for, nor refusing a newcomer for.
inline constexpr double kWorthwhile = 2 * kNoise;
/// Of a superstep: newcomers whose tiles take less have time to spare.
inline constexpr double kSpareBelow = 0.7;
/// Of an even share: the least that a newcomer is given, however many are expected after it.
inline constexpr double kLeastEarlyShare = 0.85;
/// A wave is planned again once there are so many times the nodes that it was planned for, unless
/// it has this much of its seeds. See journal/regrowing.md.
inline constexpr double kGrowthThatOutdatesAWave = 1.25;
inline constexpr double kNearlySeeded = 0.7;
/// Of the best rate that newcomers have had across an uplink: above the first it can serve more of
/// them, and below the second it has too many.
inline constexpr double kUplinkKeepsUp = 0.8;
inline constexpr double kUplinkIsFull = 0.6;
/// Of an even share: with less than this a slow newcomer is not worth its place.
inline constexpr double kLeastShare = 0.15;

// ---- Counts.

/// What goes wrong so many times in a row is no bad luck: a checkpoint, a read, a seed, a drain
/// whose shadows differ, a newcomer that is set aside, or a node that rejoins at a bad link.
inline constexpr int kTrials = 3;

/// Waves at once, unless the job says otherwise. Each is in the record, and in every review.
inline constexpr int kWaves = 16;

/// The bytes of fresh memory that a thread can take without notice: 0.1 s on the slowest machines.
inline constexpr std::uint64_t kRoomAtOnceBytes = 16 << 20;

// ---- In supersteps.

/// Costs are averaged over this many, since phases differ.
inline constexpr int kAveragedSteps = 16;

/// From a boundary that is let pass to a leaver's release: the one to the next boundary, and the
/// first of the new layout.
inline constexpr double kStepsToLeave = 2;
/// A node must be too slow for this many, and a stall budget, before anything is done about it.
inline constexpr double kStepsToConvict = 2;
/// Forwarded faces that lag are waited for over this many, so no more than that pile up.
inline constexpr double kStepsOfLag = 3;
/// A future owner whose debt has not fallen for this many, and as many stall budgets, never will.
inline constexpr double kStepsWithoutGain = 8;

// ---- In seconds. These follow from the speed of messages and of people, not from the promises.

/// The least over which a node measures what its kernels lose at rest.
inline constexpr Seconds kCalmSample = 1;
/// Between a future owner's reports of mere progress.
inline constexpr Seconds kProgressInterval = 0.25;
/// In a large job it is this for each member, up to a heartbeat, since one link carries them all.
inline constexpr Seconds kProgressIntervalForEach = 1e-3;
/// The least between any two of its reports, and more for each member and for each of its tiles:
/// the coordinator reads and reviews them all, and each is made from all the tiles.
inline constexpr Seconds kReportGap = 0.004;
inline constexpr Seconds kReportGapForEach = 2e-5;
/// A report is about the present if its superstep is the current one, or began this much earlier.
inline constexpr Seconds kReportLife = 1;
/// Nodes come and go in bursts. A plan waits until they have stopped for this long, or at most
/// that.
inline constexpr Seconds kQuiet = 0.15;
inline constexpr Seconds kLongestBurst = 1.5;
/// An owner seeds a newcomer before those that joined so much later. Nodes of one grant are served
/// alike, which keeps all their links busy.
inline constexpr Seconds kSeniority = 5;
/// Once a newcomer has waited so long, it starts without those of its wave that are still seeding.
/// Each such commit makes a layout, so they are the second time apart.
inline constexpr Seconds kWaitForWave = 30;
inline constexpr Seconds kBetweenSplits = 2;
/// The next wave gathers its newcomers this much longer for each that is under way.
inline constexpr Seconds kGatheringForEach = 0.2;
/// For a wave to begin, and for its newcomers to say what rate they get across an uplink.
inline constexpr Seconds kUplinkLook = 1.2;
/// Before a plan that found the uplinks full is tried again, and one that failed. The second grows.
inline constexpr Seconds kUplinkRetry = 0.5;
inline constexpr Seconds kPause = 5;
/// For the ledger, the tree and a leaver's process to do their parts before its deadline.
inline constexpr Seconds kExitMargin = 1;
/// For the process alone, if a leaver goes without having been released.
inline constexpr Seconds kLastExitMargin = 0.25;
/// How long before that it begins to look in the history for leave to go.
inline constexpr Seconds kLookBeforeExit = 3;
/// How long a newcomer is set aside. The first time is short, since the verdict may be noise, and
/// each is so many times the one before, up to the last.
inline constexpr Seconds kAsideAtFirst = 5;
inline constexpr double kAsideGrowth = 4;
inline constexpr Seconds kAsideAtMost = 60;
/// The longest between two plans, if many have been in vain.
inline constexpr Seconds kLongestPause = 600;

// ---- Asking again.

/// Between two of a message that is repeated until it is answered: a probe, a ping or a suspicion.
inline constexpr Seconds kProbeInterval = 0.25;
/// Between two tries at a save or a disk call that has failed. Sooner would only fill the log.
inline constexpr Seconds kRetry = 2;
/// The same, for a try that writes the whole state.
inline constexpr Seconds kLongestRetry = 10;
/// Between two warnings of one trouble, which a person is to read.
inline constexpr Seconds kBetweenWarnings = 300;

// ---- Messages, the tree and the record.

/// Children of a node: some 600 nodes are then three levels deep.
inline constexpr int kLeastFanOut = 8;
/// Shapes of the tree in use: one known to work, the newest, and the one before, which may have
/// just been found to. Dropping any but the newest can only delay a barrier.
inline constexpr std::size_t kMaxPlaces = 3;
/// Most acks ride on messages that go the other way. This bounds what is kept when none does.
inline constexpr std::size_t kAskAfterBytes = 128 << 10;
/// With more than this on its way to a peer, an order waits, and the next takes its place.
inline constexpr std::size_t kOrderWindowBytes = 2 << 20;
static_assert(kOrderWindowBytes > kAskAfterBytes, "or no ack would come to end the wait");
/// A longer control message goes in fragments of this size,
inline constexpr std::size_t kFragmentBytes = 64 << 10;
/// of which a ping finds no more than this ahead of it.
inline constexpr std::size_t kFragmentWindowBytes = 256 << 10;
static_assert(kFragmentWindowBytes > kAskAfterBytes, "or no ack would come to end the wait");
/// No node sends a longer message in fragments.
inline constexpr std::size_t kLongestMessageBytes = 1 << 30;
/// A longer order, tally or report is repeated once in a failure timeout, not with each heartbeat.
inline constexpr std::size_t kLongestHeartbeatBytes = 2 << 10;
/// The memory that keeping a message takes, beyond its contents.
inline constexpr std::size_t kMessageOverheadBytes = 512;
/// Failed resends after which a link is bad, though it passes probes: large packets are lost, say.
inline constexpr int kMaxStrikes = 20;
/// Of news on its way from one node: a third of a short queue in a switch.
inline constexpr std::size_t kNewsWindowBytes = 16 << 10;
/// News that fits one packet weighs no more than its signature would.
inline constexpr std::size_t kPacketBytes = 1400;
/// Reports that arrive within this time go up together.
inline constexpr Seconds kReportBatch = 0.005;
/// Or this for each member, since a message's headers weigh as much as a report.
inline constexpr Seconds kReportBatchForEach = 4e-5;
/// Between one node's inventories, for each member, so that the catalog hears 5,000 a second at
/// most.
inline constexpr Seconds kInventoryGapForEach = 2e-4;
/// A report has reached the coordinator by then, and its long parts need not be repeated.
inline constexpr Seconds kReportDelivery = 2;
/// By which each heartbeat may set job time back, to follow the drift between clocks.
inline constexpr Seconds kClockDecay = 1e-4;
/// Between the coordinator's reviews while something is under way, and between writes to the
/// history, each of which costs as much as a short superstep's barrier.
inline constexpr Seconds kBusyReview = 0.05;
/// Between versions of the record, for each member, since each reads them all.
inline constexpr Seconds kWriteGapForEach = 1e-4;
/// Between the coordinator's looks at the ledger, to see whether it is still the coordinator.
inline constexpr Seconds kAuditInterval = 2;
/// Numbers that are stepped over when a ledger has gone back: more than it can have forgotten.
inline constexpr std::uint64_t kLeap = 1000;
/// A process is older than it says by its join's time on the way: a round trip, and at most this.
inline constexpr Seconds kTransit = 0.05;
/// A job that may start on fewer nodes than it asked for does so when none has come for this long.
inline constexpr Seconds kArrivalsSettle = 3;
/// A coordinator hands over only when no node has been asked for in this time, or its successor
/// might have to in turn.
inline constexpr Seconds kDemandsSettle = 0.6;

// ---- Audits and disputes.

/// The first audit comes soon, so that a faulty node wastes little. The gaps then double, up to the
/// second of these.
inline constexpr Seconds kFirstAuditGap = 2;
inline constexpr Seconds kLongestAuditGap = 600;
/// An audit costs each node one kernel, so at most a superstep. These many lie between two.
inline constexpr Step kStepsBetweenAudits = 100;
/// An owner waits so many supersteps for the phase that it wants an audit sample of.
inline constexpr Step kStepsToAwaitPhase = 8;
/// What an audit is given beyond those supersteps: a time, and that of so many tiles on a link.
inline constexpr Seconds kAuditPatience = 30;
inline constexpr double kTilesAheadOfAuditSample = 16;
/// Of the stall budget: a kernel that takes longer is judged only at the end, or for a dispute.
inline constexpr double kLongestUnfeltAudit = 0.1;
/// Copying a larger tile would be felt too, so its owner keeps to its first audit sample.
inline constexpr std::uint64_t kLargestUnfeltAuditSampleBytes = 64 << 20;
/// In bytes. A larger face of an audit sample goes in chunks, as its cells do.
inline constexpr std::size_t kLargestFaceInOffer = 64 << 10;
/// An audit sample is read back from the disk in blocks of this size.
inline constexpr std::uint64_t kAuditSampleBlockBytes = 1 << 20;
/// So many audit samples may wait on disk for the end of the job, however few tiles it has.
inline constexpr std::size_t kFewPendingAudits = 32;
/// A keeper holds no more fingerprints than this, however long no save is kept.
inline constexpr std::size_t kMostFingerprints = 1024;
/// A suspension waits so long for its audit, and then leaves that to the resume.
inline constexpr Seconds kSuspensionAwaitsAudit = 10;
/// What a node's check of itself is given beyond twice its kernel's time.
inline constexpr Seconds kSelfCheckSlack = 2;
/// From when a halt's save is on disk until it leaves the deposits to the resume. If its
/// coordinator is lost meanwhile, the next writes that save again.
inline constexpr Seconds kHaltAwaitsAudit = 3;
/// No node waits for an audit this close to a deadline: just before the last resort.
inline constexpr Seconds kLastCallForAudits = 3 * kExitMargin;
/// Of the time that a release may take: with less left, no save or checkpoint waits for an audit.
inline constexpr double kTimeLeftForAudits = 0.75;

// ---- Bounds on what is kept.

/// Of clients, of nodes that wait to join, and of those that have worked: more than a whole
/// cluster.
inline constexpr std::size_t kMaxWaiting = 4096;
/// Of disputes, evicted names, or news that is held back: enough for several racks.
inline constexpr std::size_t kMaxRemembered = 256;
/// Requests to release that nobody can be waiting for, or that made no new leaver. Every node is
/// sent them.
inline constexpr int kMaxReceipts = 16;
/// Any other is kept while its leavers are members, and for longer than a client goes on asking.
inline constexpr Seconds kReceiptLife = 600;
/// Events that wait for a failing disk: some tens of megabytes.
inline constexpr std::size_t kMaxPendingEvents = 100'000;
/// Events after which the history is synced, though nobody waits for it.
inline constexpr std::size_t kSyncEveryEvents = 1000;
/// Of the program's output. With a superstep's more, it still fits in a succession.
inline constexpr std::size_t kMaxUnsyncedOutputBytes = std::size_t{8} << 20;
/// Of output that the disk has refused. It is well under the most that etcd takes.
inline constexpr std::size_t kOutputInLedgerBytes = 512 << 10;
/// Of abridged `step` and `saved` events that it has refused: some ten thousand saves.
inline constexpr std::size_t kProgressInLedgerBytes = 64 << 10;
/// Supersteps in one abridgement. It bounds what one event in the ledger makes a successor write.
inline constexpr Step kMostStepsAbridged = 100'000;
/// Nodes stay for so long after the job has ended, if the disk refuses to take word of that.
inline constexpr Seconds kPatienceAtTheEnd = 10;
/// Warnings and the like that go into the ledger while the disk refuses them.
inline constexpr std::ptrdiff_t kMaxNotesInLedger = 100;
/// The same, of snapshots lost in a row.
inline constexpr int kMaxLostSnapshotsInLedger = 200;
/// Of faces that fit in the memory which a process sets aside for itself.
inline constexpr std::uint64_t kFewFacesBytes = 16 << 20;

// ---- Silence, and elections.

/// How long a live node may take to answer a ping, behind a full queue each way.
inline constexpr Seconds kProbePatience = 0.7;
/// Job time counts from 1970, so two readings of one moment can differ by this much.
inline constexpr Seconds kClockRounding = 1e-6;
/// Nodes asked whose side is the larger. Twelve of sixteen once gave the smaller a majority.
inline constexpr std::size_t kRollCallSize = 32;
/// A link must fail for this long: enough for one that has just healed to be dialled and used.
inline constexpr Seconds kLinkTrial = 2;
/// Failure timeouts for which a newcomer at a bad link keeps its place. Nothing waits for it.
inline constexpr int kNewcomersGrace = 6;
/// Between two looks at the ledger by a node that seeks the coordinator.
inline constexpr Seconds kElectionRound = 0.5;
/// Of those: a successor waits so many for the order, before it recovers without.
inline constexpr int kSuccessionRounds = 5;
/// For each position in the tree: time for one node's claim, so that usually only one stands.
inline constexpr Seconds kElectionStagger = 0.15;
/// Enough for a live coordinator to look at the ledger twice.
inline constexpr Seconds kKnockPatience = 5;
/// How long nodes that may have the last copy of a save are waited for, when no majority can say
/// that they are lost. It outlasts a cable that is plugged back in, or a switch that restarts.
inline constexpr Seconds kWaitForLastCopy = 120;
/// How often a node that is out of touch shows in the job's folder that it lives.
inline constexpr Seconds kBeaconInterval = 1;
/// No leaver's deadline cuts a wait for such nodes to less than this.
inline constexpr Seconds kWaitDespiteLeavers = kWaitForLastCopy / 2;
/// How long a node that has been put out stays with its copies, if the repair does not end. It
/// outlasts that wait, for the other holder.
inline constexpr Seconds kLongestHolding = 1.5 * kWaitForLastCopy;
/// How many times a leaver's offer of its copies is taken, unless the job is waiting anyway. One
/// whose link comes and goes must not keep a recovery from ever ending.
inline constexpr int kMostReturns = 3;
/// How long one of only two nodes is kept, sick, for the save to be written. The other may be due
/// back meanwhile, so this is well within a release's deadline.
inline constexpr Seconds kWaitForOnlyPartner = 60;

// ---- Sick nodes.

/// How long after a loss the job keeps out of that superstep, for the sake of the second copies.
inline constexpr Seconds kLongestWaitForRepair = 60;
/// Of the stall budget. A shadow that waits for its owner's kernel adds it to the superstep.
inline constexpr double kLongestKernelInTurn = 0.125;
/// A fault lasts once it has gone on this long, and the others then get as long to fail too.
inline constexpr Seconds kLasting = 3;
/// A task of the runtime's own hangs if it takes this long, beyond its tile at a rate that even a
/// crowded machine keeps up. The planner's time grows with the job, and it is given far longer.
inline constexpr Seconds kLongestTask = 20;
inline constexpr double kSlowestBytesPerS = 4e6;
inline constexpr Seconds kLongestPlan = 300;
/// Chunks that were granted are lost if none comes for so long. While their sender may be holding
/// them back for others, only this share of the time counts.
inline constexpr Seconds kLongestWaitForChunk = 60;
inline constexpr double kWaitWhileHeldBack = 0.25;
/// In failure timeouts: how long lost chunks are held against a link. It outlasts kNewcomersGrace.
inline constexpr int kChunkLossMemory = 8;
/// A full disk fails only the saves that spill, so it takes so many to make up for a failure.
inline constexpr double kSuccessesPerFailure = 4;
/// For this long a retirement counts against the bound, and keeps its node's name out.
inline constexpr Seconds kRetirementMemory = 600;
/// Nodes fall sick one by one. More than one in so many, and more than a handful, suggest a fault
/// of the site or the program.
inline constexpr int kNodesPerRetirement = 20;
inline constexpr int kHandful = 8;
/// Once calls have failed on two nodes, the others have this long to say that theirs have too.
inline constexpr Seconds kFailuresSettle = 2;
/// Of the release deadline: a sick node's drain is then given up, before it costs stalls.
inline constexpr double kSickDrain = 0.75;
/// Unless the job says otherwise. A kernel that is slow once, for a minute, costs no rollback.
inline constexpr Seconds kKernelTimeout = 90;
/// Of that timeout, while a leaver waits: it then has nearly half of two minutes left for its
/// drain.
inline constexpr double kKernelTimeoutForLeavers = 0.75;
/// Supersteps that a call must have taken to be reported as long.
inline constexpr double kStepsToReportCall = 2;
/// The same, to be tried on another node. Four blamed nodes that were only slow.
inline constexpr double kStepsToDoubtCall = 10;
/// Of the time that the first node had used: a second that needs as much shows the call to be long.
inline constexpr double kShareThatAcquits = 0.25;
/// If no long call returns for this long, their nodes are set aside, however many they are.
inline constexpr Seconds kLongestStandstill = 600;
/// Losses in a row at one superstep. So many are no bad luck: a kernel gets its process killed.
inline constexpr std::uint32_t kSetbacksToStop = 8;
/// A link crawls if it takes this many times as long as others for the same bytes. That leaves room
/// for traffic that is not counted, such as checkpoints.
inline constexpr double kCrawlingLink = 4;
/// A speed test's sample is one part in so many of the late faces: enough to be late itself on a
/// link that crawls, and too little to stall one that is only full.
inline constexpr std::uint64_t kSamplesInBacklog = 16;
/// It is more than a link lets pass in a burst, and no more than a fast one carries in a moment.
inline constexpr std::uint64_t kLeastSampleBytes = 32 << 10;
inline constexpr std::uint64_t kMostSampleBytes = 8 << 20;
/// A spare may keep copies if its link is no more than so many times as slow as the job's.
inline constexpr double kSlowestKeeper = 10;
/// Between a spare's tries, in the times that the last took. Its link is then mostly idle.
inline constexpr double kRestAfterSamples = 3;
/// In failure timeouts. Witnesses that cannot reach each other then make way for others.
inline constexpr int kLongestSpeedTest = 4;

// ---- Checkpoints and snapshots.

/// How long a recovery waits for the shared disk, before it makes do without.
inline constexpr Seconds kDiskPatience = 60;

/// A job that goes back to a checkpoint has no save for a while, so it must gain this much over
/// one.
inline constexpr Seconds kLeastGainFromDisk = 10;
/// How long a job waits for snapshots that cannot be written, before it gives its nodes back.
inline constexpr Seconds kLeastSnapshotPatience = 120;
inline constexpr Seconds kMostSnapshotPatience = 3600;
/// Later saves wait for a snapshot's file until this long after it was taken.
inline constexpr Seconds kSavesWaitForFile = 45;
/// In lengths of the call: how long it shows that the store is slow. Another writer's may begin as
/// it ends.
inline constexpr double kSlowCallRemembered = 4;
/// A part may give way to other traffic for this long. A whole drain is over sooner.
inline constexpr Seconds kLongestWriting = 300;
/// Of that time: what is left to a checkpoint however late it is.
inline constexpr double kLeastWritingTime = 0.1;
/// Of the interval: how long a checkpoint that is written waits for its cut's second copies,
inline constexpr double kLongestWaitForSave = 1.0 / 3;
/// but no longer than this.
inline constexpr Seconds kLongestWaitForCopies = 30;
/// A snapshot gives way to a resize for this long, and no save is called late sooner.
inline constexpr Seconds kGivesWay = 30;
/// A drained leaver writes for this long before it asks for another writer, as it may be nearly
/// done.
inline constexpr Seconds kLeaversTry = 5;
/// Under way at once. Each is in every order.
inline constexpr int kMostSnapshots = 8;
/// Of the state: what snapshots may hold in memory, unless that is a trifle.
inline constexpr double kSnapshotMemory = 0.25;
inline constexpr double kTrifleBytes = 64 << 20;
/// Of a snapshot's file: less is not worth another node's opening it for.
inline constexpr std::uint64_t kLeastShareBytes = 1 << 20;
/// The queue that a part's pieces may make: half of what a switch with short queues holds.
inline constexpr Seconds kPieceDelay = 0.01;
/// Less than seeds tolerate, so that on a shared uplink it is the checkpoint that gives way.
inline constexpr Seconds kPieceDelayInResize = 0.0025;
/// A piece that takes longer says nothing of how large the next must be.
inline constexpr Seconds kSlowestServer = 0.25;
/// The quickest of so many shows the queue, and the rest is the disk's noise.
inline constexpr int kPiecesInRound = 4;
/// A page, and what a fast link carries in a moment.
inline constexpr double kLeastPieceBytes = 4 << 10;
inline constexpr double kMostPieceBytes = 256 << 20;
/// Between two rounds of reading the kept save, and the share of a thread that one may take.
inline constexpr Seconds kScrubRest = 20;
inline constexpr double kScrubShare = 0.01;

// ---- Costs.

/// In nodes. A census brings every tile's cost to one node, so a larger job takes them less often.
inline constexpr double kLargeJob = 256;
/// A tile's lists are counted in whole units of this.
inline constexpr std::uint64_t kListUnitBytes = 256;
/// Less than this in all of a node's lists, or as a change in them, fits in the slack of any plan.
inline constexpr std::uint64_t kTrivialListBytes = 64 << 10;
inline constexpr Seconds kListsWeighedEvery = 0.2;
/// How long a new coordinator's first plan waits for its census.
inline constexpr Seconds kCensusPatience = 0.3;
/// Of a link's nominal rate, or of its best half second: what it keeps up.
inline constexpr double kSustained = 0.9;
/// Until a link has been measured, if no option says: a gigabit.
inline constexpr double kAssumedLinkBytesPerS = 125e6;
/// Supersteps. Costs are averages, and the first few of a layout are not like the rest.
inline constexpr Step kStepsToTellCosts = 12;
/// A tile bounds the superstep if it takes this many times a thread's even share.
inline constexpr double kBottleneck = 1.25;
/// A kernel that only loses its core for a moment does not average this much.
inline constexpr Seconds kLeastBottleneck = 0.01;

// ---- Computing.

/// Shorter kernels make no stall that matters, in whatever order they run, so they may be queued.
inline constexpr Seconds kShortKernel = 0.1;
/// A thread is kept free for a costlier tile if that saves this much, and for no longer than that.
inline constexpr Seconds kWorthAThread = 4 * kShortKernel;
inline constexpr Seconds kWaitForAFace = 0.25;
/// For each thread, in a resize, so that none waits for the protocol's.
inline constexpr std::size_t kMostQueuedKernels = 8;
/// Faces for one node are sent once they come to this, so that no message is huge.
inline constexpr std::size_t kFaceBatchBytes = 1 << 20;
/// Two supersteps in a row that take so many times a tile's average cost are no hiccup.
inline constexpr double kCostLeap = 4;
/// Shares of the frames for which nodes have room twice. With the first, they can hold the live
/// frames and two whole saves. With less than the second, a job would do little but save.
inline constexpr double kPlentyOfRoomForFrames = 1.5;
inline constexpr double kLeastRoomForFrames = 0.05;
/// Of that room. Some is left for a stretch, and for files that have yet to be removed.
inline constexpr double kFrameRoomThatWantsASave = 0.4;
inline constexpr double kFrameRoomThatHoldsTheJob = 0.8;
/// A stretch is cut short once it has lasted so many times as long as expected, and for so long
/// besides. Whatever needs a boundary waits for the latter alone.
inline constexpr double kOverlongStretch = 3;
inline constexpr Seconds kPromptBoundary = 0.06;
/// More supersteps in a stretch would gain 4% at most.
/// And the history hears of a stretch only at its end, which hides how far a job that hangs has
/// come. That is not worth it for supersteps of over 30 ms, beside which a barrier is short.
inline constexpr Seconds kLongestStretch = 0.06;
inline constexpr std::size_t kStepsInStretch = 4;
/// A stretch that can be skewed is longer: in supersteps, and in stall budgets. Of the gain that 48
/// supersteps give, 16 give nine tenths. It is worth it only if there is time for the fewest.
/// The history hears of a stretch only at its end, so a longer one would look like a stall.
inline constexpr std::size_t kStepsInLongStretch = 48;
inline constexpr double kLongestLongStretch = 0.9;
inline constexpr std::size_t kFewestStepsToSkew = 5;
/// Nor is it if a node's tiles fit in its caches, or if it goes through fewer bytes a second than
/// any memory delivers.
inline constexpr std::uint64_t kLeastBytesToSkew = 64 << 20;
inline constexpr double kLeastBytesPerSToSkew = 2e9;
/// Times a cut across y or z. Beside one across x, skewed rows are a few cells long.
inline constexpr double kCostOfCuttingRows = 4;
/// What a thread's part of a diamond should come to, until times say otherwise.
inline constexpr double kCacheBytes = 2.5 * (1 << 20);
/// The work of Schedule::plan(): hundredths of a second on the protocol's thread, and a few seconds
/// on the planner's.
inline constexpr std::uint64_t kMostSkewPlanningAtOnce = 1 << 23;
inline constexpr std::uint64_t kMostSkewPlanning = 1 << 29;
/// Of the stall budget. Supersteps end a band at a time.
inline constexpr double kLongestBand = 0.5;
/// A sweep enters no further superstep once those so far look like taking this long. That is far
/// beyond any plan, since it goes by single boxes, and to stop for nothing idles the node.
inline constexpr Seconds kLongestSweep = 10;
/// Stretches between two trials of what was slower, at most, and supersteps in a plain trial.
inline constexpr std::uint64_t kLongestGapInTrials = 64;
inline constexpr std::size_t kStepsInTrial = 2;
/// Skewing is given up only after so many stretches, since a save may spoil the time of any one.
inline constexpr std::uint64_t kSweepsToJudge = 4;
/// Of a stretch's cursors, which every order and every heartbeat carries.
inline constexpr std::size_t kStretchBytes = 32 << 10;
/// A thread takes tiles until they come to this long, so that the lock is seldom taken.
inline constexpr Seconds kTurn = 40e-6;
/// Faces wait this long for the rest of the border, as each message costs both ends 0.1 ms.
inline constexpr Seconds kFaceGathering = 0.02;
/// Times the mean cost. Begun late, such a tile would keep one thread busy and the others idle.
inline constexpr double kCostlyTile = 3;
/// Supersteps over which tiles' memory is moved to their threads' sockets, so that none is held up,
/// and after which it is looked at again, since saves give tiles new buffers.
inline constexpr Step kStepsToPlaceAll = 32;
inline constexpr Step kStepsBetweenPlacings = 512;
/// The memory that logging a face for a shadow takes, beyond its cells.
inline constexpr std::uint64_t kFaceOverheadBytes = 128;

// ---- Saves.

/// Of the job's time, unless it says otherwise, and the most work that this may put at risk.
inline constexpr double kSaveBudgetPercent = 2;
inline constexpr Seconds kMostAtRisk = 180;
/// A loss goes back to the layout of the last save. A job that has grown by this factor saves at
/// once.
inline constexpr double kGrowthWorthASave = 1.25;
/// To halve a job takes the links as long as so many saves: one for seeds, and two for its own.
inline constexpr double kSavesInADrain = 3;
/// Drains may put off a save that is overdue for this long: enough for one to meet its deadline.
inline constexpr Seconds kLongestGivingWay = 120;
/// Of the bytes that a new cut would send to the busiest node: a drain moves the kept cut instead
/// if that takes no more. With as many bytes it is slower, as journal/drains-by-repair.md shows.
inline constexpr double kRepairWorth = 0.75;
/// In nodes: a save under way is begun again if the job has grown so much, as that is sooner done.
inline constexpr double kGrowthThatOutrunsASave = 2;
/// However cheap saves are, they are no closer than this, nor than so many supersteps.
inline constexpr Seconds kLeastSaveInterval = 0.5;
inline constexpr double kLeastStepsBetweenSaves = 4;
/// Supersteps that are averaged, to hold those that meet a save against.
inline constexpr double kUndisturbedSteps = 8;
/// The least that a save is taken to cost, since noise can hide a cost.
inline constexpr Seconds kCoreSecondsPerByte = 2e-9;
/// Supersteps from the order of a save to a leaver's release.
inline constexpr double kStepsToSave = 3;
/// Failed saves in which a sick node would have been retired. After more, there is no hope of that.
inline constexpr int kSavesToRetire = 6;
/// Between two looks for shadows that have passed a save's step unpinned.
inline constexpr Seconds kPinReview = 0.2;
/// Times that a leaver is asked for a tile before its new owner is: it may be late to hear of the
/// save.
inline constexpr std::size_t kTriesToFree = 5;

// ---- The bulk lane: transfers.

/// At each end: enough to ask all of a keeper's sources at once, so that none sits idle.
inline constexpr std::size_t kTransfers = 12;
/// Transfers: the second is prepared while the first crosses.
inline constexpr std::size_t kFromOneSource = 2;
/// That a fast link may have beyond those, to cover the time that each takes to set up.
inline constexpr double kMostTransfers = 128;
/// A transfer's messages cost as much as this.
inline constexpr std::uint64_t kTileOverheadBytes = 64 << 10;
/// To ask for a tile, load it and check it. No more is granted than a link carries in this time.
inline constexpr Seconds kMoment = 0.04;
/// But on the thinnest link, more than one chunk is.
inline constexpr double kLeastGrantedBytes = 6 << 10;
/// Of seeds from one other rack, at the rate that they come. More would only grow old.
inline constexpr Seconds kSeedsAheadOfUplink = 0.25;
/// One that has been idle this long gives up its place, so that a hung peer blocks nobody.
inline constexpr Seconds kIdleTransfer = 0.5;
/// An older grant is held up elsewhere, and takes no room on this link.
inline constexpr Seconds kOverdueGrant = 0.3;
/// Damage may come from anywhere on the way. Only after so many times is the receiver suspect.
inline constexpr int kBadLuck = 10;
/// By wire::Purpose: how a link is shared among those that want all of it.
inline constexpr std::array<double, 4> kWeights = {2048, 128, 4, 1};
/// An urgent transfer keeps its right of way for this long after it starts or sends.
inline constexpr Seconds kRightOfWay = 0.1;
/// Of what the link can carry: one that sends less only trickles, and holds nothing up.
inline constexpr double kRealUse = 0.25;

// ---- The bulk lane: rates and windows.

/// A link's rate is measured over this long: many chunks, and part of a superstep.
inline constexpr Seconds kRateSample = 0.5;
/// What is left of the best rate after each sample: of all a link's traffic, and of its chunks.
inline constexpr double kPeakForgetting = 0.998;
inline constexpr double kBestForgetting = 0.995;
/// What a path was seen to carry, or not to, is forgotten over this long.
inline constexpr Seconds kPathMemory = 60;
/// Of the best rate: a link that brings this much is full.
inline constexpr double kNearTheBest = 0.85;
/// The queue that chunks may make: well under the 20 ms that a switch with short queues holds. On a
/// slow link, where a few chunks take longer, up to the second.
inline constexpr Seconds kTargetDelay = 0.005;
inline constexpr Seconds kSlowLinkDelay = 0.03;
/// Of a link: what tiles keep, however much the halos would like. When halos fill it, a save then
/// takes two and a half times what it would alone, and a superstep two thirds longer.
inline constexpr double kFloor = 0.4;
inline constexpr double kHurriedFloor = 0.8;
/// A longer queue shows a narrow path between the two links. The floor then gives way, by a factor
/// of e in the second time, but not below the third, which is a share of it.
inline constexpr Seconds kOverfull = 0.1;
inline constexpr Seconds kToGiveWay = 0.2;
inline constexpr double kLeastReach = 0.01;
/// No more than this much of the floor is kept in flight, or it would feed its own queue.
inline constexpr Seconds kLongestRoundTrip = 0.25;
/// Tiles look for others' queues this often, and for this long: far longer than clocks differ. They
/// then keep this share of their own queue, which still leaves no link idle.
inline constexpr Seconds kBetweenLooks = 2;
inline constexpr Seconds kLook = 0.25;
inline constexpr double kQueueInLook = 1.0 / 8;
/// Times others' queue: what tiles tolerate, so they take two thirds of a path at most. Times
/// kQueueInLook it must be well under one, or a queue of their own would feed itself.
inline constexpr double kTimesForeignQueue = 3;
/// As much as any switch of a cluster holds, and no more than drains in a look.
inline constexpr Seconds kMostTolerated = 0.2;
/// A page. And the most that a chunk takes: a time, so that a faster link has larger ones, not
/// more.
inline constexpr double kMinChunkBytes = 4 << 10;
inline constexpr Seconds kLongestChunk = 0.002;
/// A window smaller than a chunk is kept by resting. The largest is only a bound.
inline constexpr double kMinWindowBytes = kMinChunkBytes / 512;
inline constexpr double kMaxWindowBytes = 1 << 30;
/// After so long a pause others have taken up the path, and a window begins afresh.
inline constexpr Seconds kIdleWindow = 0.05;
/// Seconds a second, between two machines' clocks.
inline constexpr double kClockDrift = 5e-5;

}  // namespace tuning
}  // namespace bellows::protocol
