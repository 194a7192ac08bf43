#pragma once

#include <cstdint>

#include "wire/message.pb.h"

// Where a job is, and why it is stopping. Both follow from the record and the order, so nothing
// else stores them.
namespace bellows::protocol {

/// An era begins with kTakingStock, and goes through kRestoring to one of the next two. From any
/// stage but the last, a loss begins a new era, and the job may end.
enum class Stage : std::uint8_t {
  kTakingStock,  ///< Members list their saved copies. The era has no layout yet.
  kRestoring,    ///< The layout is committed, and its owners fetch their tiles.
  kRunning,      ///< Tiles are live, and the order has a cursor.
  kWritingSave,  ///< The order has a cursor, but owners only write their saved copies to disk.
  kEnded,        ///< The job has finished, has failed or is suspended.
};

/// If several hold, the first of them counts.
enum class Stopping : std::uint8_t {
  kNo,
  kFinished,    ///< The last superstep has ended, and only the last checkpoint is missing.
  kSuspending,  ///< It stops at a boundary, and writes a checkpoint there.
  kHalting,     ///< A fault stops it, once its last save is on disk.
};

Stage stage_of(const wire::Record& record, const wire::Order& order);
Stopping stopping_of(const wire::Record& record, const wire::Order& order);

}  // namespace bellows::protocol
