#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/types.hpp"
#include "wire/record.pb.h"

namespace bellows::node {

/// Times the calls of the program's functions by looking at them now and then, so that the calls
/// themselves need no clock.
class CallTimer {
 public:
  /// The call that has run for longest, if any has been seen twice.
  std::optional<wire::Fault> longest(Seconds now);

 private:
  std::map<std::uint64_t, Seconds> ages_;  ///< By the call's serial.
  Seconds looked_at_ = 0;
  std::optional<wire::Fault> longest_;
};

}  // namespace bellows::node
