#include "protocol/work/move/feeds.hpp"

#include <algorithm>
#include <set>

#include "protocol/core/stall.hpp"
#include "protocol/work/move/seed.hpp"
#include "protocol/work/tiles/load.hpp"

namespace bellows::protocol {
namespace {

std::uint64_t weight(const grid::Face& face) {
  constexpr std::uint64_t kBookkeeping = 128;
  return face.cells->size() + kBookkeeping;
}

}  // namespace

void Feeds::update_plan() {
  const auto in_force = context_.layout_in_force();
  if (!in_force || !context_.is_stepping()) return;
  const NodeId self = context_.self();
  next_look_ = 0;  // A wish may be older than the move or the superstep that it is for.
  switched_.clear();
  for (auto& [tile, move] : moves_) {
    if (move.switched_at == kNoStep && owner_of(*in_force, tile) == move.to) {
      move.switched_at = context_.order().cursor().step();
    }
    if (move.switched_at != kNoStep) switched_.push_back(tile);
  }

  std::map<TileId, NodeId> planned;
  max_logged_bytes_ = std::uint64_t{32} << 20;
  replicas_.for_each([&](const Replica& replica) {
    if (owner_of(*in_force, replica.id) != self) return;
    max_logged_bytes_ += context_.engine().packed_bytes(replica.id) / 2;
    const NodeId committed = owner_of(context_.record().layout(), replica.id);
    if (committed != self) planned[replica.id] = committed;
  });
  for (const auto& resize : context_.record().resizes()) {
    for_each_move(resize, [&](TileId tile, NodeId to) {
      if (owner_of(*in_force, tile) == self && to != self) planned.try_emplace(tile, to);
    });
  }

  for (auto next = moves_.begin(); next != moves_.end();) {
    auto& [tile, move] = *next;
    const auto still = planned.find(tile);
    if (move.switched_at != kNoStep || (still != planned.end() && still->second == move.to) ||
        move.committed_in > in_force->number()) {
      ++next;
    } else {
      close(move, true);
      next = moves_.erase(next);
    }
  }
  for (const auto& [tile, to] : planned) {
    if (!moves_.contains(tile)) presume_wish(to);
    auto& move = moves_.try_emplace(tile, Move{to}).first->second;
    const auto& committed = context_.record().layout();
    if (owner_of(committed, tile) == move.to) move.committed_in = committed.number();
  }
}

/// A drain's receiver may need a new connection to make its wish, and a boundary may come first.
void Feeds::presume_wish(NodeId of) {
  constexpr Seconds kToHear = 0.5;
  const auto& resizes = context_.record().resizes();
  const auto& order = context_.order();
  if (resizes.empty() || resizes[0].wave() || order.release_by() == 0) return;
  if (resizes[0].step_s() < order.step_s() + 2 * kToHear) return;
  wishes_.try_emplace(of, Wish{order.cursor().step() + 1, order.step_s() + kToHear});
}

bool Feeds::is_fed(TileId tile) const {
  const auto found = moves_.find(tile);
  return found != moves_.end() && found->second.feed;
}

const Feeds::Wish* Feeds::wish_for(TileId tile) const {
  const auto move = moves_.find(tile);
  if (move == moves_.end() || move->second.feed) return nullptr;
  const auto wish = wishes_.find(move->second.to);
  return wish == wishes_.end() ? nullptr : &wish->second;
}

bool Feeds::is_wanted_later(const Replica& replica) const {
  const auto* wish = wish_for(replica.id);
  return wish != nullptr && wish->step > replica.step;
}

bool Feeds::awaits_seeding(const Replica& replica) const {
  const auto* wish = wish_for(replica.id);
  return wish != nullptr && wish->step == replica.step && wish->may_last_s > 0 &&
         waited_enough_in_ != replica.step;
}

/// Ends the waiting while there is still time to run every tile that is left.
void Feeds::limit_waiting() {
  if (wishes_.empty() || !context_.due(next_look_)) return;
  const auto& cursor = context_.order().cursor();
  Load left(context_.config().info.threads());
  Seconds may_last_s = kNever;
  replicas_.for_each([&](const Replica& replica) {
    if (replica.step != cursor.step()) return;
    left.add(replica.cost);
    if (awaits_seeding(replica))
      may_last_s = std::min(may_last_s, wish_for(replica.id)->may_last_s);
  });
  if (may_last_s == kNever) return void(next_look_ = kNever);
  const Seconds slack = cursor.issued_at() + may_last_s - left.seconds() - context_.job_time();
  // While no tile runs, the slack runs out with the clock, and never faster.
  constexpr Seconds kNone = 0.01;
  if (slack > kNone) return void(next_look_ = context_.after(slack));
  waited_enough_in_ = cursor.step();
  replicas_.reconsider_all();
}

Supply::Stock Feeds::stock(NodeId receiver, const wire::Pull& pull) const {
  const auto move = moves_.find(pull.tile());
  if (move == moves_.end() || move->second.to != receiver) return Stock::kMissing;
  // A tile that has only just come here may still be catching up.
  const auto* replica = replicas_.find(pull.tile());
  if (replica == nullptr || replica->step < context_.order().cursor().step()) return Stock::kComing;
  return Stock::kHere;
}

void Feeds::load(NodeId receiver, const wire::Pull& pull, Loaded loaded) {
  const auto seed = [=, this](const Replica* replica) -> std::optional<Replicas::Visit> {
    if (replica == nullptr || stock(receiver, pull) != Stock::kHere) {
      loaded(std::nullopt);
      return std::nullopt;
    }
    open(replica->id, moves_.at(replica->id), pull, replica->step);
    const auto cargo = std::make_shared<std::optional<Cargo>>();
    return Replicas::Visit{"seed",
                           [cargo, fields = context_.engine().field_count()](const auto& tile) {
                             *cargo = pack_seed(tile, fields);
                           },
                           [this, cargo, loaded](const std::string& error) {
                             context_.tried_to(Chore::kPack, error);
                             loaded(std::move(*cargo));
                           }};
  };
  replicas_.visit(pull.tile(), seed);
}

/// A seed that has waited long for the link is best taken afresh, as none of it has crossed. Not
/// for ever, since the link may always be that slow to answer.
bool Feeds::has_grown_old(const wire::Pull& pull) {
  constexpr int kMostRetakes = 3;
  const auto move = moves_.find(pull.tile());
  const Replica* replica = replicas_.find(pull.tile());
  if (move == moves_.end() || !move->second.feed || replica == nullptr) return false;
  const double missed = static_cast<double>(replica->step - move->second.feed->step) - 1;
  return missed * replica->cost > kDeepDebt && move->second.retakes++ < kMostRetakes;
}

void Feeds::open(TileId tile, Move& move, const wire::Pull& pull, Step step) {
  close(move, false);
  move.feed = {pull.transfer(), step, {pull.supplied_from().begin(), pull.supplied_from().end()}};
  const auto& cursor = context_.order().cursor();
  if (cursor.step() >= step) *outbox_.inputs_for(move.to).add_cursors() = cursor;
  tell_costs(move.to);
  for (const auto& face : inbox_.peek_from(tile, step)) forward(face);
}

/// The future owner needs them to judge its own speed, and the tiles that it has yet to time.
void Feeds::tell_costs(NodeId to) {
  for (auto& [tile, move] : moves_) {
    const Replica* replica = move.to == to && !move.is_cost_told ? replicas_.find(tile) : nullptr;
    if (replica == nullptr || replica->samples == 0) continue;
    move.is_cost_told = true;
    auto& cost = *outbox_.inputs_for(to).add_costs();
    cost.set_tile(tile);
    cost.set_seconds(static_cast<float>(replica->cost));
  }
}

void Feeds::close(Move& move, bool tell) {
  if (!move.feed) return;
  if (tell) outbox_.inputs_for(move.to).add_dropped(move.feed->transfer);
  for (const auto& [key, logged] : move.feed->log) logged_bytes_ -= weight(logged.face);
  move.feed.reset();
}

void Feeds::forward(const grid::Face& face) {
  const auto found = moves_.find(face.tile);
  if (found == moves_.end() || !found->second.feed) return;
  auto& move = found->second;
  if (face.step < move.feed->step || face.step > move.switched_at) return;
  const auto [entry, is_new] = move.feed->log.try_emplace({face.step, face.side}, Logged{face});
  if (!is_new) return;
  logged_bytes_ += weight(face);
  send_if_needed(move.to, *move.feed, entry->second);
}

void Feeds::send_if_needed(NodeId to, const Feed& feed, Logged& logged) {
  const auto& face = logged.face;
  const bool is_supplied =
      face.side < feed.supplied_from.size() && face.step >= feed.supplied_from[face.side];
  if (logged.sent || is_supplied) return;
  logged.sent = true;
  outbox_.forward(to, face);
}

void Feeds::forward(const wire::Cursor& cursor) {
  limit_logs();
  std::erase_if(wishes_, [&](const auto& entry) { return entry.second.step < cursor.step(); });
  next_look_ = 0;
  std::set<NodeId> followers;
  for (const auto& [tile, move] : moves_) {
    if (move.feed) followers.insert(move.to);
  }
  for (const NodeId node : followers) *outbox_.inputs_for(node).add_cursors() = cursor;
}

/// Nothing waits for a newcomer, so the shadows that are furthest behind must start again.
void Feeds::limit_logs() {
  const Step step = context_.order().cursor().step();
  while (logged_bytes_ > max_logged_bytes_) {
    const auto reached = [](const auto& entry) {
      return entry.second.feed ? entry.second.feed->step : kNoStep;
    };
    auto& last = *std::ranges::min_element(moves_, {}, reached);
    constexpr Step kUsualLag = 3;
    if (step < kUsualLag || reached(last) > step - kUsualLag) return;
    close(last.second, true);
  }
}

void Feeds::forward_hash(TileId tile, Step step, const Computed& computed) {
  if (!is_fed(tile)) return;
  if (!moves_.at(tile).is_cost_told) tell_costs(moves_.at(tile).to);
  auto& listed = *outbox_.inputs_for(moves_.at(tile).to).add_hashes();
  listed.set_tile(tile);
  listed.set_step(step);
  listed.set_hash(computed.hash);
  listed.set_took_s(static_cast<float>(computed.took));
}

void Feeds::receive(NodeId from, const wire::Following& following) {
  if (following.seeds_at() > 0) {
    wishes_[from] = {following.seeds_at(), following.may_last_s()};
    next_look_ = 0;
    for (const auto& [tile, move] : moves_) {
      if (move.to == from) replicas_.reconsider(tile);
    }
  }
  for (const auto& shadow : following.shadows()) {
    const auto found = moves_.find(shadow.tile());
    if (found == moves_.end() || found->second.to != from) continue;
    auto& move = found->second;
    if (shadow.done()) move.taken_at = shadow.step();
    if (!move.feed || move.feed->transfer != shadow.transfer()) continue;
    auto& feed = *move.feed;
    feed.step = std::max(feed.step, shadow.step());
    feed.supplied_from.assign(shadow.supplied_from().begin(), shadow.supplied_from().end());
    while (!feed.log.empty() && feed.log.begin()->first.first < feed.step) {
      logged_bytes_ -= weight(feed.log.extract(feed.log.begin()).mapped().face);
    }
    for (auto& [key, logged] : feed.log) send_if_needed(from, feed, logged);
  }
}

void Feeds::advance() {
  limit_waiting();
  std::erase_if(switched_, [&](TileId tile) {
    auto& move = moves_.at(tile);
    const bool is_taken = (move.taken_at != kNoStep && move.taken_at >= move.switched_at) ||
                          context_.order().cursor().step() > move.switched_at;
    if (!is_taken || replicas_.is_being_visited(tile)) return false;
    close(move, false);
    moves_.erase(tile);
    replicas_.remove(tile);
    return true;
  });
}

}  // namespace bellows::protocol
