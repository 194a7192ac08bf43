#pragma once

#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "protocol/carrier.hpp"

namespace bellows::sim {

/// One node's Carrier. Its chunks share the simulated connection of the bulk lane's messages.
class Carrier final : public protocol::Carrier {
 public:
  using Senders = std::function<std::vector<NodeId>()>;
  using Transmit = std::function<void(NodeId to, wire::Message header, Bytes bytes)>;

  Carrier(Senders senders, Transmit transmit)
      : senders_(std::move(senders)), transmit_(std::move(transmit)) {}

  /// Tiles are tiny and their bytes are dear, so one chunk stands for thousands of real ones.
  std::vector<NodeId> senders_in_mid_chunk() const override { return senders_(); }

  void expect(NodeId from, std::uint64_t transfer, std::vector<Buffer> places) override {
    landings_[transfer] = {from, std::move(places)};
  }

  void forget(std::uint64_t transfer) override { landings_.erase(transfer); }

  void send(const wire::Peer& to, wire::Message header, std::vector<Slice> bytes) override {
    Bytes all;
    for (const Slice& slice : bytes) all += slice.text();
    transmit_(to.id, std::move(header), std::move(all));
  }

  /// Returns whether the chunk was expected.
  bool land(NodeId from, const wire::Chunk& chunk, std::string_view bytes) {
    const auto found = landings_.find(chunk.transfer());
    if (found == landings_.end() || found->second.first != from) return false;
    for (const Slice& place : slices_of(found->second.second, chunk.offset(), chunk.size()))
      bytes.remove_prefix(bytes.copy(place.buffer.chars() + place.offset, place.size));
    return bytes.empty();
  }

 private:
  Senders senders_;
  Transmit transmit_;
  std::map<std::uint64_t, std::pair<NodeId, std::vector<Buffer>>> landings_;
};

}  // namespace bellows::sim
