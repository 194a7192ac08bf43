#pragma once

#include <functional>
#include <optional>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Shows that this node lives and has saved copies, for as long as it cannot tell the coordinator:
/// in the job's folder, and in the ledger while that fails or hangs. No recovery gives those copies
/// up meanwhile: see BeaconWatch.
class Beacon {
 public:
  Beacon(Context& context, std::function<wire::Inventory()> list_copies)
      : context_(context), list_copies_(std::move(list_copies)), tasks_(context.world()) {}

  void advance(bool is_out_of_touch);
  bool is_in_folder() const { return folder_.is_lit && !has_folder_failed_; }

 private:
  struct Place {
    Seconds next = kNever;
    Seconds busy_since = kNever;
    bool is_lit = false;
  };

  /// What to show there now, if anything. One without a beat is to be removed.
  std::optional<wire::Beacon> next_for(Place& place, bool is_wanted, Seconds interval);

  Context& context_;
  std::function<wire::Inventory()> list_copies_;
  Tasks tasks_;
  Place folder_;
  Place ledger_;
  bool has_folder_failed_ = false;  ///< Or been too slow, at the last try.
};

}  // namespace bellows::protocol
