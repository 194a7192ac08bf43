#pragma once

#include <limits>

#include "base/types.hpp"
#include "wire/promises.hpp"

// The numbers that steer several parts of the protocol. Each folder has a tuning.hpp of those that
// steer it alone. One of type Seconds is a time, a name that ends in Bytes is a size, and any other
// has its unit in its heading or its comment.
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

/// Loads that differ by less than this, beside kNoise, count as equal.
inline constexpr double kUnnoticed = 0.1;

// ---- In release deadlines.

/// Kept in hand for a last attempt, or for a loss.
inline constexpr double kTimeInHand = 1.0 / 3;
/// A drain's rate says little until it has run this long. Nor is it worth telling deadlines apart
/// that differ by less, and with less left a deadline comes before all else.
inline constexpr double kTimeToTell = 1.0 / 8;
/// With this left, tiles take all of a link that they ever may.
inline constexpr double kScantTime = 0.25;

// ---- Ratios.

/// Of a measured superstep: how far it may be from the next one like it.
inline constexpr double kNoise = 0.025;
/// A newcomer whose kernels take this many times their owners' is not believed about its load.
inline constexpr double kSuspectSlowdown = 1.4;
/// Of its owner's cost: what a shadow is taken to cost until one from that owner has been timed.
/// Too high a guess would excuse a stall.
inline constexpr double kUntimedCost = 0.5;

// ---- Counts.

/// A task of a node that fails so many times in a row has no mere bad luck.
inline constexpr int kFailuresOfAStreak = 3;

// ---- In supersteps.

/// Costs are averaged over this many, since phases differ.
inline constexpr int kAveragedSteps = 16;
/// Forwarded faces that lag are waited for over this many, so no more than that pile up.
inline constexpr double kStepsOfLag = 3;

// ---- In seconds. These follow from the speed of messages and of people, not from the promises.

/// The least between any two of its reports, and more for each member and for each of its tiles:
/// the coordinator reads and reviews them all, and each is made from all the tiles.
inline constexpr Seconds kReportGap = 0.004;
inline constexpr Seconds kReportGapForEach = 2e-5;
/// A report is about the present if its superstep is the current one, or began this much earlier.
inline constexpr Seconds kReportLife = 1;
/// An owner seeds a newcomer before those that joined so much later. Nodes of one grant are served
/// alike, which keeps all their links busy.
inline constexpr Seconds kSeniority = 5;
/// For the ledger, the tree and a leaver's process to do their parts before its deadline.
inline constexpr Seconds kExitMargin = 1;
/// For the process alone, if a leaver goes without having been released.
inline constexpr Seconds kLastExitMargin = 0.25;
/// How long before that it begins to look in the history for leave to go.
inline constexpr Seconds kLookBeforeExit = 3;

// ---- Asking again.

/// Between two of a message that is repeated until it is answered: a probe, a ping or a suspicion.
inline constexpr Seconds kProbeInterval = 0.25;
/// Between two tries at a save or a disk call that has failed. Sooner would only fill the log.
inline constexpr Seconds kRetry = 2;
/// The same, for a try that writes the whole state.
inline constexpr Seconds kLongestRetry = 10;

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
/// By which each heartbeat may set job time back, to follow the drift between clocks.
inline constexpr Seconds kClockDecay = 1e-4;
/// Numbers that are stepped over when a ledger has gone back: more than it can have forgotten.
inline constexpr std::uint64_t kLeap = 1000;

// ---- Audits and disputes.

/// An owner waits so many supersteps for the phase that it wants an audit sample of.
inline constexpr Step kStepsToAwaitPhase = 8;
/// What an audit is given beyond those supersteps: a time, and that of so many tiles on a link.
inline constexpr Seconds kAuditPatience = 30;
inline constexpr double kTilesAheadOfAuditSample = 16;
/// No node waits for an audit this close to a deadline: just before the last resort.
inline constexpr Seconds kLastCallForAudits = 3 * kExitMargin;

// ---- Bounds on what is kept.

/// Of disputes, evicted names, or news that is held back: enough for several racks.
inline constexpr std::size_t kMaxRemembered = 256;
/// Of faces that fit in the memory which a process sets aside for itself.
inline constexpr std::uint64_t kFewFacesBytes = 16 << 20;

// ---- Silence, and elections.

/// How long a live node may take to answer a ping, behind a full queue each way.
inline constexpr Seconds kProbePatience = 0.7;
/// Nodes asked whose side is the larger. Twelve of sixteen once gave the smaller a majority.
inline constexpr std::size_t kRollCallSize = 32;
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

// ---- Sick nodes.

/// A fault lasts once it has gone on this long, and the others then get as long to fail too.
inline constexpr Seconds kLasting = 3;
/// A task of the runtime's own hangs if it takes this long, beyond its tile at a rate that even a
/// crowded machine keeps up. The planner's time grows with the job, and it is given far longer.
inline constexpr Seconds kLongestTask = 20;
inline constexpr double kSlowestBytesPerS = 4e6;
inline constexpr Seconds kLongestPlan = 300;
/// In failure timeouts: how long lost chunks are held against a link. It outlasts kNewcomersGrace.
inline constexpr int kChunkLossMemory = 8;
/// A full disk fails only the saves that spill, so it takes so many to make up for a failure.
inline constexpr double kSuccessesPerFailure = 4;
/// For this long a retirement counts against the bound, and keeps its node's name out.
inline constexpr Seconds kRetirementMemory = 600;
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
/// A speed test's sample is one part in so many of the late faces: enough to be late itself on a
/// link that crawls, and too little to stall one that is only full.
inline constexpr std::uint64_t kSamplesInBacklog = 16;
/// It is more than a link lets pass in a burst, and no more than a fast one carries in a moment.
inline constexpr std::uint64_t kLeastSampleBytes = 32 << 10;
inline constexpr std::uint64_t kMostSampleBytes = 8 << 20;
/// In failure timeouts. Witnesses that cannot reach each other then make way for others.
inline constexpr int kLongestSpeedTest = 4;

// ---- Checkpoints and snapshots.

/// How long a recovery waits for the shared disk, before it makes do without.
inline constexpr Seconds kDiskPatience = 60;
/// In lengths of the call: how long it shows that the store is slow. Another writer's may begin as
/// it ends.
inline constexpr double kSlowCallRemembered = 4;
/// A part may give way to other traffic for this long. A whole drain is over sooner.
inline constexpr Seconds kLongestWriting = 300;
/// Of that time: what is left to a checkpoint however late it is.
inline constexpr double kLeastWritingTime = 0.1;

// ---- Costs.

/// So many of the fastest links are tallied, since one or two may be unlike the rest.
inline constexpr int kBestLinks = 4;
/// A tile's lists are counted in whole units of this.
inline constexpr std::uint64_t kListUnitBytes = 256;

// ---- Computing.

/// More supersteps in a stretch would gain 4% at most.
/// And the history hears of a stretch only at its end, which hides how far a job that hangs has
/// come. That is not worth it for supersteps of over 30 ms, beside which a barrier is short.
inline constexpr Seconds kLongestStretch = 0.06;
inline constexpr std::size_t kStepsInStretch = 4;
/// Of the chapters that an open order encloses, and of a total in an order. That is the results of
/// some 25,000 reductions, which an owner may have to replay.
inline constexpr std::size_t kMostEnclosedBytes = 1 << 20;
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

// ---- Saves.

/// Of the job's time, unless it says otherwise, and the most work that this may put at risk.
inline constexpr double kSaveBudgetPercent = 2;
inline constexpr Seconds kMostAtRisk = 180;

// ---- The bulk lane: transfers.

/// At each end: enough to ask all of a keeper's sources at once, so that none sits idle.
inline constexpr std::size_t kTransfers = 12;
/// To ask for a tile, load it and check it. No more is granted than a link carries in this time.
inline constexpr Seconds kMoment = 0.04;
/// But on the thinnest link, more than one chunk is.
inline constexpr double kLeastGrantedBytes = 6 << 10;

}  // namespace tuning
}  // namespace bellows::protocol
