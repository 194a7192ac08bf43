#include "protocol/work/move/pulls.hpp"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "protocol/work/move/seed.hpp"

namespace bellows::protocol {

double link_rate(const Context& context, const Receiver& receiver) {
  const double measured = receiver.meter().bytes_per_s();
  return measured > 0 ? measured : context.config().info.link_bytes_per_s();
}

Seconds Pulls::time_for(std::uint64_t bytes) const {
  const double rate = link_rate(context_, receiver_);
  return rate > 0 ? static_cast<double>(bytes) / rate : kNever;
}

void Pulls::add(TileId tile, NodeId source) {
  BELLOWS_CHECK(source != context_.self() && !asked_.contains(tile));
  waiting_[source].insert(tile);
}

void Pulls::drop(const std::set<TileId>& tiles) {
  receiver_.cancel_if(
      [&](const wire::Pull& pull) { return !pull.has_step() && tiles.contains(pull.tile()); });
  for (const TileId tile : tiles) {
    asked_.erase(tile);
    for (auto& [source, waiting] : waiting_) waiting.erase(tile);
  }
  std::erase_if(waiting_, [](const auto& entry) { return entry.second.empty(); });
}

void Pulls::advance(wire::Purpose purpose) {
  if (waiting_.empty()) return;
  const auto bytes = static_cast<double>(context_.engine().packed_bytes(0));
  admission_.review(context_.now(), context_.order().steering().seed_age_s(),
                    link_rate(context_, receiver_) / bytes);
  while (admission_.has_room(asked_.size())) {
    const auto source = next_source();
    if (!source) return;
    ask(*source, purpose);
  }
}

/// All sources are kept busy, and should finish together. Receivers break ties differently, or they
/// would all turn to the same one.
std::optional<NodeId> Pulls::next_source() const {
  if (waiting_.empty()) return std::nullopt;
  const auto turn = [&](NodeId source) {
    const auto asked = std::ranges::count(asked_ | std::views::values, source, &Asked::source);
    const auto left = static_cast<double>(waiting_.at(source).size());
    return std::tuple(asked > 0, static_cast<double>(asked + 1) / left, source * context_.self());
  };
  return std::ranges::min(waiting_ | std::views::keys, {}, turn);
}

void Pulls::ask(NodeId source, wire::Purpose purpose) {
  auto& waiting = waiting_.at(source);
  const TileId tile = waiting.extract(waiting.begin()).value();
  if (waiting.empty()) waiting_.erase(source);
  asked_[tile] = {source};

  Errand errand;
  errand.pull.set_tile(tile);
  errand.pull.set_purpose(purpose);
  errand.sources = {source};
  errand.prepare = [this, tile](wire::Pull& pull) {
    asked_.at(tile).transfer = pull.transfer();
    hooks_.sending(pull);
  };
  errand.deliver = [this, tile](Cargo cargo, auto done) {
    unpack(tile, std::move(cargo), std::move(done));
  };
  receiver_.add(std::move(errand));
}

void Pulls::unpack(TileId tile, Cargo cargo, std::function<void()> done) {
  auto work = [engine = context_.config().engine, tile, cargo = std::move(cargo)]() mutable {
    const auto unpacked = unpack_seed(*engine, tile, std::move(cargo));
    return Unpacked{unpacked, unpacked->faces()};
  };
  const auto transfer = asked_.at(tile).transfer;
  tasks_.run(Pool::kCopy, "unpack", tile, std::move(work), [=, this](Result<Unpacked> result) {
    done();
    const auto asked = asked_.find(tile);
    if (asked == asked_.end() || asked->second.transfer != transfer) return;
    asked_.erase(asked);
    admission_.arrived(context_.now());
    hooks_.arrived(tile, std::move(result));
  });
}

}  // namespace bellows::protocol
