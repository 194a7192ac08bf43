#include "protocol/work/move/shadows.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace bellows::protocol {

Shadows::Shadows(Context& context, Replicas& replicas, const Inbox& inbox, Receiver& receiver,
                 Seeded seeded)
    : context_(context),
      replicas_(replicas),
      inbox_(inbox),
      receiver_(receiver),
      seeded_(std::move(seeded)),
      tasks_(context.world()) {}

void Shadows::new_cursor(const wire::Cursor& cursor) {
  if (cursor.step() > latest_.step()) previous_issued_at_ = latest_.issued_at();
  if (shadows_.empty()) fed_until_.clear();
  if (cursor.step() >= latest_.step()) latest_ = cursor;
  changed_ = true;
  expect_seeds();
}

void Shadows::receive(NodeId from, const wire::Inputs& inputs) {
  for (const auto& cursor : inputs.cursors()) {
    fed_until_[from] = cursor.issued_at();
    changed_ = true;
  }
  for (const auto& hash : inputs.hashes()) {
    if (!contains(hash.tile())) continue;
    shadows_.at(hash.tile()).hashes[hash.step()].owners = {hash.hash(), hash.took_s()};
    compare(hash.tile(), hash.step());
  }
  for (const auto& cost : inputs.costs()) {
    if (contains(cost.tile())) shadows_.at(cost.tile()).owners_cost = cost.seconds();
  }
  for (const auto transfer : inputs.dropped()) {
    const auto found = std::ranges::find_if(shadows_, [&](const auto& entry) {
      return entry.second.transfer == transfer && entry.second.source == from;
    });
    if (found == shadows_.end()) continue;
    const TileId tile = found->first;
    const Step switched_at = found->second.switched_at;
    // Once it has run as the owner's, it needs the feed no more.
    const auto* replica = replicas_.find(tile);
    if (replica != nullptr && switched_at != kNoStep && replica->step >= switched_at &&
        (replica->step > switched_at || replicas_.is_computing(tile))) {
      continue;
    }
    seed_again({{tile, from}});
  }
}

void Shadows::replayed(const Replica& replica, const Computed& computed) {
  notice_pause();
  shadows_.at(replica.id).hashes[replica.step].ours = {computed.hash, computed.took,
                                                       context_.now() - computed.took};
  compare(replica.id, replica.step);
  to_tell_.insert(replica.id);
  changed_ = true;
}

void Shadows::compare(TileId tile, Step step) {
  auto& shadow = shadows_.at(tile);
  const auto [ours, owners] = shadow.hashes.at(step);
  if (!ours || !owners) return;
  shadow.hashes.erase(shadow.hashes.begin(), shadow.hashes.upper_bound(step));
  changed_ = true;
  if (ours->hash == owners->hash) {
    follow_speed(tile, ours->took, owners->took);
    shadow.checked = ours->began_at >= woke_at_;
  } else {
    diverged(tile, fmt::format("tile {} differs from its owner's after superstep {}", tile, step));
  }
}

void Shadows::diverged(TileId tile, const std::string& why) {
  if (!mismatch_.empty()) return;
  mismatched_tile_ = tile;
  mismatch_ = fmt::format("on node {}, {}: the kernel is impure, or a node is faulty",
                          context_.config().info.name(), why);
  changed_ = true;
}

/// What was measured before a pause says nothing of this node now. And its kernels seem to have run
/// for all of it, until their results have been read.
void Shadows::notice_pause() {
  const Seconds now = context_.now();
  if (now < std::exchange(awake_at_, now) + 2 * context_.heartbeat_interval()) return;
  woke_at_ = now;
  next_report_ = now + 0.05;
  for (auto& [tile, shadow] : shadows_) changed_ |= std::exchange(shadow.checked, false);
}

void Shadows::advance() {
  notice_pause();
  forecast_seeds();
  const double rate = resize_ == 0 ? 0 : receiver_.meter().recent_bytes_per_s();
  changed_ = std::exchange(bytes_per_s_, rate) != rate || changed_;
  // The kernel of a dropped shadow holds a thread, and may be the only sign of a crawl.
  if (resize_ != 0 && replicas_.has_orphans()) {
    for (auto& [tile, shadow] : shadows_) changed_ |= std::exchange(shadow.checked, false);
  }
  if (resize_ != 0 && context_.report().seeding().ready() && replicas_.is_overrunning())
    changed_ = true;
  take_over();
  tell_owners();
  // A report looks at every replica, and must leave this thread time to carry the seeds.
  const Seconds interval = std::max(0.004, 2e-5 * static_cast<double>(replicas_.size()));
  // A forwarded cursor can overtake the order, which says how long its superstep should take.
  const bool is_informed = latest_.step() <= context_.order().cursor().step();
  if (changed_ && is_informed && context_.due(next_report_)) {
    renew_seeds();
    changed_ = false;
    next_report_ = context_.now() + interval;
    report();
  }
}

/// After the switch, a tile stops being a shadow once it needs nothing more from its old owner.
void Shadows::take_over() {
  std::map<NodeId, wire::Message> messages;
  std::erase_if(switched_, [&](TileId tile) {
    const auto& shadow = shadows_.at(tile);
    const auto* replica = replicas_.find(tile);
    if (replica == nullptr || replica->step < shadow.switched_at) return false;
    if (replica->step == shadow.switched_at) {
      const bool has_faces =
          replicas_.is_computing(tile) || inbox_.is_complete(tile, replica->step);
      if (!has_faces || !shadow.hashes.empty()) return false;
    }
    auto& listed = *messages[shadow.source].mutable_following()->add_shadows();
    listed.set_tile(tile);
    listed.set_step(replica->step);
    listed.set_done(true);
    to_tell_.erase(tile);
    shadows_.erase(tile);
    changed_ = true;
    return true;
  });
  for (auto& [node, message] : messages) context_.send(node, wire::Lane::kHalo, std::move(message));
}

void Shadows::tell_owners() {
  std::map<NodeId, wire::Message> messages;
  for (const TileId tile : std::exchange(to_tell_, {})) {
    const auto& shadow = shadows_.at(tile);
    auto& listed = *messages[shadow.source].mutable_following()->add_shadows();
    listed.set_tile(tile);
    listed.set_transfer(shadow.transfer);
    if (const auto* replica = replicas_.find(tile)) listed.set_step(replica->step);
    listed.mutable_supplied_from()->Assign(shadow.supplied_from.begin(),
                                           shadow.supplied_from.end());
  }
  for (auto& [node, message] : messages) context_.send(node, wire::Lane::kHalo, std::move(message));
}

Step Shadows::oldest_step(TileId tile) const {
  if (const auto* replica = replicas_.find(tile)) return replica->step;
  const auto& shadow = shadows_.at(tile);
  return shadow.stage == Stage::kPulling ? shadow.pulled_at : latest_.step();
}

Step Shadows::oldest_step() const {
  Step oldest = kNoStep;
  for (const auto& [tile, shadow] : shadows_) oldest = std::min(oldest, oldest_step(tile));
  return oldest;
}

/// One that is being seeded again would otherwise be behind again when it came. And a costly one
/// among a drain's last seeds would leave a debt that takes many supersteps to pay.
bool Shadows::any_short_of(Step step) const {
  constexpr Seconds kCostly = 0.5;
  const bool are_last = purpose_ == wire::RECLAIM && has_pulled_all();
  return std::ranges::any_of(shadows_, [&](const auto& entry) {
    const auto& [tile, shadow] = entry;
    if (shadow.stage == Stage::kSeeded) return replicas_.find(tile)->step < step;
    return shadow.cost_here > 0 || (are_last && shadow.owners_cost > kCostly);
  });
}

std::uint64_t Shadows::live_bytes() const {
  std::uint64_t sum = 0;
  for (const auto& [tile, shadow] : shadows_) sum += context_.engine().live_bytes(tile);
  return sum;
}

}  // namespace bellows::protocol
