#include "protocol/bulk/receiver.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <set>
#include <utility>

#include "still_world.hpp"
#include "support/programs.hpp"

namespace bellows::protocol {
namespace {

constexpr NodeId kSource = 2;

std::shared_ptr<const grid::Definition> one_field() {
  Program<> program({{256, 256, 4096}});
  program.phase("step").updates(program.field<float>("cells")).kernel([](auto&) {});
  return grid::repeated(program, 1);
}

struct FourLanes final : Carrier {
  void expect(NodeId, std::uint64_t, std::vector<Buffer>) override {}
  void forget(std::uint64_t) override {}
  void send(const wire::Peer&, wire::Message, std::vector<Slice>) override {}
  std::size_t lanes() const override { return 4; }
};

/// Fetches the copies of 16 tiles of 64 MiB from one node, which answers at once.
class Fetcher : public StillWorld {
 public:
  explicit Fetcher(double link_bytes_per_s) : context_(*this, config(link_bytes_per_s)) {
    wire::Record record;
    for (const NodeId id : {NodeId{1}, kSource}) record.add_members()->mutable_info()->set_id(id);
    context_.set_view(std::make_shared<const View>(record));
    for (TileId tile = 0; tile < context_.tile_count(); ++tile) {
      Errand errand{.sources = {kSource}, .prepare = [](wire::Pull&) {}};
      errand.pull.set_tile(tile);
      errand.pull.set_step(1);
      errand.pull.set_purpose(wire::RECLAIM);
      receiver_.add(std::move(errand));
    }
  }

  /// The most transfers that have a chunk on its way at once, before any is whole.
  std::size_t most_side_by_side() {
    std::size_t most = 0;
    for (std::uint64_t landed = 0; landed < context_.engine().whole_bytes(0) / 2;) {
      receiver_.advance(Restraint::kNone);
      for (const wire::Offer& offer : std::exchange(offers_, {})) receiver_.receive(kSource, offer);
      std::set<std::uint64_t> transfers;
      for (const wire::Chunk& chunk : chunks_) transfers.insert(chunk.transfer());
      most = std::max(most, transfers.size());
      clock_ += 1e-4;
      if (chunks_.empty()) continue;
      chunks_.front().set_began_at(chunks_.front().sent_at());
      landed += chunks_.front().size();
      receiver_.receive(kSource, chunks_.front());
      chunks_.pop_front();
    }
    return most;
  }

 private:
  static NodeConfig config(double link_bytes_per_s) {
    NodeConfig config{.engine = grid::engine_of(one_field(), Triple{256, 256, 256}),
                      .carrier = std::make_shared<FourLanes>()};
    config.settings.set_failure_timeout_s(10);
    config.info.set_id(1);
    config.info.set_link_bytes_per_s(link_bytes_per_s);
    return config;
  }

  void send(const wire::Peer&, wire::Lane, const wire::Message& message) override {
    if (message.has_pull()) {
      wire::Offer& offer = offers_.emplace_back();
      offer.set_transfer(message.pull().transfer());
      offer.add_pieces()->set_size(context_.engine().whole_bytes(0));
    } else if (message.has_grant()) {
      wire::Chunk& chunk = chunks_.emplace_back();
      chunk.set_transfer(message.grant().transfer());
      chunk.set_size(message.grant().bytes());
      chunk.set_offset(
          std::exchange(granted_[chunk.transfer()], granted_[chunk.transfer()] + chunk.size()));
      chunk.set_sent_at(clock_);
    }
  }

  Context context_;
  Receiver receiver_{context_};
  std::vector<wire::Offer> offers_;
  std::deque<wire::Chunk> chunks_;
  std::map<std::uint64_t, std::uint64_t> granted_;
};

TEST(Receiver, OneSourceOnAFastLinkKeepsEveryLaneAtWork) {
  EXPECT_GE(Fetcher(25e9 / 8).most_side_by_side(), 4);
}

TEST(Receiver, OnALinkThatOneLaneFillsTheOldestTileComesFirst) {
  EXPECT_EQ(Fetcher(1e9 / 8).most_side_by_side(), 1);
}

}  // namespace
}  // namespace bellows::protocol
