#include "protocol/work/move/feeds.hpp"

#include <algorithm>
#include <set>

#include "protocol/work/move/seed.hpp"
#include "protocol/work/move/tuning.hpp"
#include "protocol/work/tiles/load.hpp"

namespace bellows::protocol {
namespace {

std::uint64_t weight(const grid::Face& face) {
  return face.cells->size() + tuning::kFaceOverheadBytes;
}

}  // namespace

void Feeds::update_plan() {
  const auto in_force = context_.layout_in_force();
  if (!in_force || !context_.is_stepping()) return;
  const NodeId self = context_.self();
  switched_.clear();
  for (auto& [tile, move] : moves_) {
    if (move.switched_at == kNoStep && owner_of(*in_force, tile) == move.to) {
      move.switched_at = context_.order().cursor().step();
    }
    if (move.switched_at != kNoStep) switched_.push_back(tile);
  }

  std::map<TileId, NodeId> planned;
  std::map<TileId, std::uint64_t> resize_of;
  max_logged_bytes_ = std::uint64_t{32} << 20;
  replicas_.for_each([&](const Replica& replica) {
    if (owner_of(*in_force, replica.id) != self) return;
    max_logged_bytes_ += context_.engine().packed_bytes(replica.id) / 2;
    const NodeId committed = owner_of(context_.record().layout(), replica.id);
    if (committed != self) planned[replica.id] = committed;
  });
  for (const auto& resize : resizes_under_way(context_.record())) {
    for_each_move(resize, [&](TileId tile, NodeId to) {
      if (owner_of(*in_force, tile) != self || to == self) return;
      planned.try_emplace(tile, to);
      resize_of[tile] = resize.id();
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
      on_their_way_.erase(tile);
      next = moves_.erase(next);
    }
  }
  for (const auto& [tile, to] : planned) {
    auto& move = moves_.try_emplace(tile, Move{to}).first->second;
    move.resize = resize_of[tile];
    const auto& committed = context_.record().layout();
    if (owner_of(committed, tile) == move.to) move.committed_in = committed.number();
  }
}

bool Feeds::is_fed(TileId tile) const {
  const auto found = moves_.find(tile);
  return found != moves_.end() && found->second.feed;
}

bool Feeds::has_seeds_to_send() const {
  return !on_their_way_.empty() || std::ranges::any_of(moves_, [](const auto& entry) {
    return !entry.second.feed && entry.second.resize != 0;
  });
}

bool Feeds::awaits_seeding(TileId tile) const {
  return are_seeds_first_ && is_to_move(tile) && !is_fed(tile);
}

bool Feeds::is_wanted_later(TileId tile) const {
  const auto move = moves_.find(tile);
  return move != moves_.end() && !move->second.feed &&
         std::ranges::find(still_seeding_, move->second.resize) != still_seeding_.end();
}

/// Tiles wait for their seeds to be taken only while there is still time to run all that are left.
void Feeds::review_waiting() {
  const auto& order = context_.order();
  const auto& cursor = order.cursor();
  bool may_wait = order.steering().seeds_first_s() > 0 && !moves_.empty();
  if (may_wait && (std::exchange(reviewed_order_, order.serial()) != order.serial() ||
                   context_.due(wait_until_))) {
    Load left(context_.threads());
    replicas_.for_each([&](const Replica& replica) {
      if (replica.step == cursor.step()) left.add(replica.cost);
    });
    const Seconds slack = cursor.issued_at() + order.steering().seeds_first_s() - left.seconds() -
                          context_.job_time();
    wait_until_ = slack > tuning::kReportGap ? context_.after(slack) : kNever;
  }
  may_wait = may_wait && wait_until_ != kNever;
  const auto& still_seeding = order.steering().still_seeding();
  if (std::exchange(are_seeds_first_, may_wait) == may_wait &&
      std::ranges::equal(still_seeding, still_seeding_))
    return;
  still_seeding_.assign(still_seeding.begin(), still_seeding.end());
  if (!moves_.empty()) replicas_.reconsider_all();
}

Supply::Stock Feeds::stock(NodeId receiver, const wire::Pull& pull) const {
  const Stock stock = stock_of(receiver, pull.tile());
  // One that is asked for again has not arrived, and never will.
  const auto others = on_their_way_.size() - on_their_way_.count(pull.tile());
  const auto is_early = [&] {
    return context_.order().steering().seeds_at_boundary() &&
           replicas_.find(pull.tile())->step < horizon_of(context_.order());
  };
  const bool must_wait = stock == Stock::kHere && (!admission_.has_room(others) || is_early());
  return must_wait ? Stock::kComing : stock;
}

Supply::Stock Feeds::stock_of(NodeId receiver, TileId tile) const {
  const auto move = moves_.find(tile);
  if (move == moves_.end() || move->second.to != receiver) return Stock::kMissing;
  // A tile that has only just come here may still be catching up.
  const auto* replica = replicas_.find(tile);
  if (replica == nullptr || replica->step < context_.order().cursor().step()) return Stock::kComing;
  return Stock::kHere;
}

/// A seed that takes far longer than this link needs is held up at its receiver, which may be hung.
void Feeds::review_admission(double link_bytes_per_s) {
  const auto bytes = static_cast<double>(context_.engine().whole_bytes(0));
  const Seconds age_s = context_.order().steering().seed_age_s();
  const Seconds crossing_s = link_bytes_per_s > 0 ? bytes / link_bytes_per_s : quickest_seed_s_;
  const Seconds patience = crossing_s < kNever
                               ? 2 * (age_s + crossing_s)
                               : tuning::kTimeInHand * release_within(context_.settings());
  std::erase_if(on_their_way_, [&](const auto& entry) {
    return !moves_.contains(entry.first) || context_.due(entry.second + patience);
  });
  admission_.review(context_.now(), age_s, 1 / crossing_s);
}

void Feeds::seed_arrived(TileId tile) {
  const auto left = on_their_way_.extract(tile);
  if (!left) return;
  admission_.arrived(context_.now());
  if (context_.now() > left.mapped())
    quickest_seed_s_ = std::min(quickest_seed_s_, context_.now() - left.mapped());
}

void Feeds::load(NodeId receiver, const wire::Pull& pull, Loaded loaded) {
  on_their_way_[pull.tile()] = context_.now();
  const auto seed = [=, this](const Replica* replica) -> std::optional<Replicas::Visit> {
    if (replica == nullptr || stock_of(receiver, pull.tile()) != Stock::kHere) {
      on_their_way_.erase(pull.tile());
      loaded(std::nullopt);
      return std::nullopt;
    }
    open(replica->id, moves_.at(replica->id), pull, replica->step);
    return seed_visit(replica->id, loaded);
  };
  replicas_.visit(pull.tile(), seed);
}

/// A seed that has passed its age while it waited for the link is taken afresh, as none of it has
/// crossed. Not for ever, since the link may always be that slow to answer.
bool Feeds::has_grown_old(const wire::Pull& pull) {
  const auto found = moves_.find(pull.tile());
  const Replica* replica = replicas_.find(pull.tile());
  if (found == moves_.end() || !found->second.feed || replica == nullptr) return false;
  auto& move = found->second;
  return context_.now() > move.taken_since + 2 * context_.order().steering().seed_age_s() &&
         replica->step > move.feed->step + 1 && move.retakes++ < tuning::kFreshSeeds;
}

Replicas::Visit Feeds::seed_visit(TileId tile, const Loaded& loaded) {
  const auto seed = std::make_shared<PinnedSeed>();
  const auto packed = [this, loaded](Result<Cargo> cargo) {
    context_.tried_to(Chore::kPack, cargo.error);
    loaded(std::move(cargo.value));
  };
  auto pin = [seed, fields = context_.engine().field_count()](const grid::Tile& at_rest) {
    *seed = pin_seed(at_rest, fields);
  };
  auto pack = [=, this](const std::string& error) {
    if (!error.empty()) return packed({.error = error});
    tasks_.run(Pool::kCopy, "seed", tile, [seed] { return pack_seed(std::move(*seed)); }, packed);
  };
  return {"pin", std::move(pin), std::move(pack), true};
}

void Feeds::open(TileId tile, Move& move, const wire::Pull& pull, Step step) {
  close(move, false);
  move.taken_since = context_.now();
  move.feed = {pull.transfer(), step, {pull.supplied_from().begin(), pull.supplied_from().end()}};
  for_each_cursor(context_.order(), [&](const wire::Cursor& cursor) {
    if (cursor.step() >= step) *outbox_.inputs_for(move.to).add_cursors() = cursor;
  });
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
  limit_logs(cursor.ByteSizeLong());
  std::set<NodeId> followers;
  for (const auto& [tile, move] : moves_) {
    if (move.feed) followers.insert(move.to);
  }
  for (const NodeId node : followers) *outbox_.inputs_for(node).add_cursors() = cursor;
}

/// Nothing waits for a newcomer, so the shadows that are furthest behind must start again. Their
/// cursors count as well as their faces, since the post keeps each, with its globals, until it is
/// received.
void Feeds::limit_logs(std::uint64_t cursor_bytes) {
  const Step step = context_.order().cursor().step();
  while (!moves_.empty()) {
    const auto reached = [](const auto& entry) {
      return entry.second.feed ? entry.second.feed->step : kNoStep;
    };
    auto& last = *std::ranges::min_element(moves_, {}, reached);
    if (step < tuning::kStepsOfLag || reached(last) > step - tuning::kStepsOfLag) return;
    if (logged_bytes_ + (step - reached(last)) * cursor_bytes <= max_logged_bytes_) return;
    close(last.second, true);
  }
}

void Feeds::forward_hash(TileId tile, Step step, const Computed& computed) {
  if (!is_fed(tile)) return;
  auto& listed = *outbox_.inputs_for(moves_.at(tile).to).add_hashes();
  listed.set_tile(tile);
  listed.set_step(step);
  listed.set_hash(computed.hash);
  listed.set_took_s(static_cast<float>(computed.took));
}

void Feeds::receive(NodeId from, const wire::Following& following) {
  for (const auto& shadow : following.shadows()) {
    const auto found = moves_.find(shadow.tile());
    if (found == moves_.end() || found->second.to != from) continue;
    auto& move = found->second;
    if (shadow.done()) move.taken_at = shadow.step();
    if (!move.feed || move.feed->transfer != shadow.transfer()) continue;
    auto& feed = *move.feed;
    if (shadow.has_step()) seed_arrived(shadow.tile());
    feed.step = std::max(feed.step, shadow.step());
    feed.supplied_from.assign(shadow.supplied_from().begin(), shadow.supplied_from().end());
    while (!feed.log.empty() && feed.log.begin()->first.first < feed.step) {
      logged_bytes_ -= weight(feed.log.extract(feed.log.begin()).mapped().face);
    }
    for (auto& [key, logged] : feed.log) send_if_needed(from, feed, logged);
  }
}

void Feeds::advance(double link_bytes_per_s) {
  review_waiting();
  if (!moves_.empty() || !on_their_way_.empty()) review_admission(link_bytes_per_s);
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
