#pragma once

#include <map>

#include "grid/engine.hpp"
#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// Gathers what is to go on the halo lane into one message for each peer.
class Outbox {
 public:
  explicit Outbox(Context& context) : context_(context) {}

  wire::Inputs& inputs_for(NodeId node) { return *pending_[node].message.mutable_inputs(); }

  void send_halo(NodeId owner, const grid::Face& face) {
    auto& sent = context_.sent();
    sent.set_halo_bytes(sent.halo_bytes() + face.cells->size());
    add(owner, face);
  }

  void forward(NodeId future_owner, const grid::Face& face) {
    auto& sent = context_.sent();
    sent.set_follow_bytes(sent.follow_bytes() + face.cells->size());
    add(future_owner, face);
  }

  void flush() {
    while (!pending_.empty()) flush(pending_.begin()->first);
  }

 private:
  static constexpr std::size_t kBatchBytes = 1 << 20;

  struct Pending {
    wire::Message message;
    std::size_t bytes = 0;
  };

  void add(NodeId node, const grid::Face& face) {
    auto& listed = *inputs_for(node).add_faces();
    listed.set_tile(face.tile);
    listed.set_side(face.side);
    listed.set_step(face.step);
    listed.set_cells(*face.cells);
    if ((pending_[node].bytes += face.cells->size()) >= kBatchBytes) flush(node);
  }

  void flush(NodeId node) {
    context_.send(node, wire::Lane::kHalo, std::move(pending_.extract(node).mapped().message));
  }

  Context& context_;
  std::map<NodeId, Pending> pending_;
};

}  // namespace bellows::protocol
