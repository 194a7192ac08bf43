#pragma once

#include "wire/message.pb.h"

// The designs that are measured against shadows lift the bulk lane's limits, but only for a resize,
// so that all designs are alike at rest.
namespace bellows::protocol {

/// Whether only a few such transfers may be under way at once.
inline bool is_rationed(const wire::Settings& settings, wire::Purpose purpose) {
  const bool is_for_resize = purpose == wire::GROW || purpose == wire::RECLAIM;
  return settings.move_by() != wire::MOVE_BY_STORM || !is_for_resize;
}

/// Whether its chunks are held to a window. A job that has stopped has no halos to protect.
inline bool is_windowed(const wire::Settings& settings, const wire::Pull& pull) {
  const bool job_waits = settings.move_by() == wire::MOVE_BY_STOPPING && !pull.has_step();
  return is_rationed(settings, pull.purpose()) && !job_waits;
}

}  // namespace bellows::protocol
