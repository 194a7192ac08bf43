#include "protocol/work/move/pulls.hpp"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "protocol/core/memory.hpp"
#include "protocol/work/move/seed.hpp"
#include "protocol/work/move/tuning.hpp"
#include "protocol/work/save/frames.hpp"

namespace bellows::protocol {

double link_rate(const Context& context, const Receiver& receiver) {
  const double measured = receiver.meter().bytes_per_s();
  return measured > 0 ? measured : context.config().info.link_bytes_per_s();
}

bool Pulls::may_start_afresh() const {
  return fresh_starts_ < tuning::kFreshSeeds;
}

/// The link's rate says nothing of an owner that is busy, or of an uplink. The last seeds do.
Seconds Pulls::time_for(std::size_t seeds) const {
  if (!may_start_afresh()) return kNever;
  const double rate = link_rate(context_, receiver_);
  const auto bytes = static_cast<double>(context_.engine().whole_bytes(0));
  const Seconds as_seen = quickest_s_ / static_cast<double>(admission_.window());
  return static_cast<double>(seeds) * std::max(rate > 0 ? bytes / rate : 0, as_seen);
}

void Pulls::add(TileId tile, NodeId source) {
  BELLOWS_CHECK(source != context_.self() && !asked_.contains(tile));
  if (waiting_[source].insert(tile).second) waiting_bytes_ += context_.engine().live_bytes(tile);
  quickest_s_ = kNever;
}

void Pulls::drop(const std::set<TileId>& tiles) {
  receiver_.cancel_if(
      [&](const wire::Pull& pull) { return is_for_seed(pull) && tiles.contains(pull.tile()); });
  for (const TileId tile : tiles) {
    asked_.erase(tile);
    for (auto& [source, waiting] : waiting_) {
      if (waiting.erase(tile) > 0) waiting_bytes_ -= context_.engine().live_bytes(tile);
    }
  }
  std::erase_if(waiting_, [](const auto& entry) { return entry.second.empty(); });
}

std::vector<TileId> Pulls::next_tiles() const {
  std::vector<TileId> tiles;
  for (const auto& [source, waiting] : waiting_) tiles.push_back(*waiting.begin());
  return tiles;
}

bool Pulls::waits_for_memory() const {
  if (waiting_.empty()) return false;
  const auto next = context_.engine().live_bytes(*waiting_.begin()->second.begin());
  return context_.config().shelf->is_in_the_way(memory_for(waiting_bytes_ - next));
}

/// Nothing can slow a stretch, so a seed that was taken in one would owe all the rest of it.
void Pulls::advance() {
  if (waiting_.empty() || horizon_of(context_.order()) > context_.order().cursor().step() + 1)
    return;
  const auto bytes = static_cast<double>(context_.engine().whole_bytes(0));
  const Seconds age_s = context_.order().steering().seed_age_s();
  admission_.review(context_.now(), age_s, link_rate(context_, receiver_) / bytes);
  // A source that is busy with others must not keep this node from those that are idle.
  std::multiset<NodeId> busy;
  for (const auto& [tile, asked] : asked_) {
    if (!asked.is_offered && context_.due(asked.at + stall_budget(context_.settings())))
      busy.insert(asked.source);
  }
  const auto most = most_tiles_passing(context_.config().info.memory_bytes(), context_.engine());
  while (admission_.has_room(asked_.size() - busy.size()) && asked_.size() - busy.size() < most &&
         !waits_for_memory()) {
    const auto source = next_source(busy);
    if (!source) return;
    ask(*source);
  }
}

Seconds Pulls::deadline_of(NodeId source) const {
  const auto* owner = context_.view().member(source);
  return owner != nullptr && is_draining(*owner) ? owner->deadline() : kNever;
}

/// A tile that makes room for a leaver's is as urgent as that.
bool Pulls::is_drained(TileId tile, NodeId source) const {
  return deadline_of(source) < kNever ||
         std::ranges::any_of(
             context_.record().resizes(),
             [&](const wire::Resize& resize) {
               return resize.drain() && std::ranges::binary_search(resize.tiles(), tile);
             });
}

Seconds Pulls::first_due() const {
  Seconds first = kNever;
  for (const auto& [source, tiles] : waiting_) first = std::min(first, deadline_of(source));
  for (const auto& [tile, asked] : asked_) first = std::min(first, deadline_of(asked.source));
  return first;
}

/// The earliest deadline has the link first. Among those that are alike, all sources are kept busy,
/// and should finish together. Receivers break ties differently, or they would all turn to the same
/// one.
std::optional<NodeId> Pulls::next_source(const std::multiset<NodeId>& except) const {
  const Seconds soon = first_due() + tuning::kTimeToTell * release_within(context_.settings());
  const auto turn = [&](NodeId source) {
    const auto asked = std::ranges::count(asked_ | std::views::values, source, &Asked::source);
    const auto left = static_cast<double>(waiting_.at(source).size());
    return std::tuple(except.contains(source), deadline_of(source) > soon, asked > 0,
                      static_cast<double>(asked + 1) / left, source * context_.self());
  };
  if (waiting_.empty()) return std::nullopt;
  const NodeId source = std::ranges::min(waiting_ | std::views::keys, {}, turn);
  return except.contains(source) ? std::nullopt : std::optional(source);
}

void Pulls::ask(NodeId source) {
  auto& waiting = waiting_.at(source);
  const TileId tile = waiting.extract(waiting.begin()).value();
  if (waiting.empty()) waiting_.erase(source);
  waiting_bytes_ -= context_.engine().live_bytes(tile);
  asked_[tile] = {source, context_.now()};

  Errand errand;
  errand.pull.set_tile(tile);
  errand.pull.set_purpose(is_drained(tile, source) ? wire::RECLAIM : wire::GROW);
  errand.sources = {source};
  errand.prepare = [this, tile](wire::Pull& pull) {
    asked_.at(tile).transfer = pull.transfer();
    hooks_.sending(pull);
  };
  errand.offered = [this, tile] { asked_.at(tile).is_offered = true; };
  errand.deliver = [this, tile](Cargo cargo, auto done) {
    unpack(tile, std::move(cargo), std::move(done));
  };
  receiver_.add(std::move(errand));
}

void Pulls::unpack(TileId tile, Cargo cargo, std::function<void()> done) {
  auto work = [engine = context_.config().engine, tile, cargo = std::move(cargo),
               shelf = context_.config().shelf]() mutable {
    const auto unpacked = unpack_seed(*engine, tile, std::move(cargo), frames_on(shelf));
    return Unpacked{unpacked, unpacked->faces()};
  };
  const auto transfer = asked_.at(tile).transfer;
  tasks_.run(Pool::kCopy, "unpack", tile, std::move(work), [=, this](Result<Unpacked> result) {
    done();
    const auto asked = asked_.find(tile);
    if (asked == asked_.end() || asked->second.transfer != transfer) return;
    quickest_s_ = std::min(quickest_s_, context_.now() - asked->second.at);
    asked_.erase(asked);
    admission_.arrived(context_.now());
    hooks_.arrived(tile, std::move(result));
  });
}

}  // namespace bellows::protocol
