#pragma once

#include <map>
#include <set>

#include "protocol/work/move/pulls.hpp"
#include "protocol/work/move/workload.hpp"

namespace bellows::protocol {

/// Tells the coordinator how a future owner is getting on. It states facts, and judges nothing.
class Progress {
 public:
  Progress(Context& context, const ShadowMap& shadows, const Comparisons& comparisons,
           const Replicas& replicas, const Pulls& pulls)
      : context_(context),
        shadows_(shadows),
        comparisons_(comparisons),
        replicas_(replicas),
        pulls_(pulls) {}

  /// From the order or from an owner, whichever comes first.
  void new_cursor(const wire::Cursor& cursor);
  void fed(NodeId source, const wire::Cursor& cursor);
  void feeds_closed() { fed_until_.clear(); }
  void changed() { has_changed_ = true; }

  void advance(const std::set<std::uint64_t>& resizes, bool has_all_shadows);

  Step latest_step() const { return latest_.step(); }

 private:
  wire::Seeding measure(bool has_all_shadows) const;
  wire::Seeding part_in(std::uint64_t resize, wire::Seeding seeding) const;
  bool has_matched(std::uint64_t resize) const;
  Seconds feed_lag() const;

  Context& context_;
  const ShadowMap& shadows_;
  const Comparisons& comparisons_;
  const Replicas& replicas_;
  const Pulls& pulls_;
  wire::Cursor latest_;
  Seconds previous_issued_at_ = 0;
  std::map<NodeId, Seconds> fed_until_;  ///< When the last cursor that each forwarded was issued.
  bool has_changed_ = false;
  Seconds looked_at_ = -kNever;
  Seconds reported_at_ = -kNever;
};

}  // namespace bellows::protocol
