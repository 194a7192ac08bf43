#pragma once

#include <array>

#include "protocol/core/tuning.hpp"

// The numbers that steer this folder. core/tuning.hpp explains their units.
namespace bellows::protocol::tuning {

// ---- Sick nodes.

/// Chunks that were granted are lost if none comes for so long. While their sender may be holding
/// them back for others, only this share of the time counts.
inline constexpr Seconds kLongestWaitForChunk = 60;
inline constexpr double kWaitWhileHeldBack = 0.25;

// ---- The bulk lane: transfers.

/// Transfers: the second is prepared while the first crosses.
inline constexpr std::size_t kFromOneSource = 2;
/// That a fast link may have beyond those, to cover the time that each takes to set up.
inline constexpr double kMostTransfers = 128;
/// A link has a lane at work for each such rate. It is half of what a busy one carries, so that one
/// lane at its limit calls for the next.
inline constexpr double kBytesPerSForLane = 5e8;
/// A transfer's messages cost as much as this.
inline constexpr std::uint64_t kTileOverheadBytes = 64 << 10;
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
/// That any link may have.
inline constexpr double kSmallChunkBytes = 8 * kMinChunkBytes;
/// A window smaller than a chunk is kept by resting. The largest is only a bound.
inline constexpr double kMinWindowBytes = kMinChunkBytes / 512;
inline constexpr double kMaxWindowBytes = 1 << 30;
/// After so long a pause others have taken up the path, and a window begins afresh.
inline constexpr Seconds kIdleWindow = 0.05;
/// Seconds a second, between two machines' clocks.
inline constexpr double kClockDrift = 5e-5;

}  // namespace bellows::protocol::tuning
