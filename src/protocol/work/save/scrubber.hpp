#pragma once

#include <optional>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/save/copies.hpp"

namespace bellows::protocol {

/// Reads the kept save slowly, round after round, and checks it against its hashes. A field that
/// never changes is passed on from save to save unread, and would otherwise be found damaged only
/// when a recovery needs it.
class Scrubber {
 public:
  Scrubber(Context& context, Copies& copies)
      : context_(context), copies_(copies), tasks_(context.world()) {}

  void advance();

 private:
  void stop_borrowing_if_alone();
  void check(const store::Copy& copy);

  Context& context_;
  Copies& copies_;
  Tasks tasks_;
  Cut unborrowed_;  ///< The last that has been seen to.
  Seconds next_check_ = 0;
  /// Fields that have changed since the last round will soon be replaced, and are passed over.
  std::optional<Step> up_to_version_;
  TileId next_tile_ = 0;
};

}  // namespace bellows::protocol
