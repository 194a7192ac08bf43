#pragma once

#include <map>
#include <set>
#include <utility>

#include "grid/engine.hpp"
#include "protocol/core/context.hpp"
#include "protocol/work/tiles/tuning.hpp"

namespace bellows::protocol {

/// Gathers what is to go on the halo lane into one message for each peer.
class Outbox {
 public:
  explicit Outbox(Context& context) : context_(context) {}

  wire::Inputs& inputs_for(NodeId node) { return *pending_[node].message.mutable_inputs(); }

  void count_halos(std::uint64_t bytes) {
    context_.sent().set_halo_bytes(context_.sent().halo_bytes() + bytes);
  }

  /// Or a vote. It must have been counted.
  void send_halo(NodeId owner, grid::Face face) {
    if (context_.view().member(owner) != nullptr) unconfirmed_.insert(owner);
    add(owner, std::move(face));
  }

  /// Sends as messages what the channels have given up on.
  void take_over_from_channels(bool all) {
    if (!context_.config().channels) return;
    for (Channels::Returned& returned : context_.config().channels->take_back(all)) {
      if (returned.era != context_.record().era()) continue;
      for (grid::Face& face : returned.faces) send_halo(returned.to, std::move(face));
    }
  }

  /// Whether every halo sent is known to have arrived; if not, asks. Nobody would send again what a
  /// leaver took with it, and the superstep would never end.
  bool confirm_halos() {
    take_over_from_channels(true);
    for (const NodeId node : std::exchange(unconfirmed_, {})) {
      inputs_for(node).set_wants_confirmation(true);
      awaited_.insert(node);
    }
    flush();
    return awaited_.empty();
  }

  void receive(NodeId from, const wire::Inputs& inputs) {
    if (inputs.wants_confirmation()) inputs_for(from).set_confirmed(true);
    if (inputs.confirmed()) awaited_.erase(from);
  }

  void view_changed() {
    const auto has_left = [&](NodeId node) { return context_.view().member(node) == nullptr; };
    std::erase_if(unconfirmed_, has_left);
    std::erase_if(awaited_, has_left);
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
  struct Pending {
    wire::Message message;
    std::size_t bytes = 0;
  };

  void add(NodeId node, grid::Face face) {
    auto& listed = *inputs_for(node).add_faces();
    listed.set_tile(face.tile);
    listed.set_side(face.side);
    listed.set_step(face.step);
    listed.set_cells(unshare(std::move(face.cells)));
    if ((pending_[node].bytes += listed.cells().size()) >= tuning::kFaceBatchBytes) flush(node);
  }

  void flush(NodeId node) {
    context_.send(node, wire::Lane::kHalo, std::move(pending_.extract(node).mapped().message));
  }

  Context& context_;
  std::map<NodeId, Pending> pending_;
  std::set<NodeId> unconfirmed_;
  std::set<NodeId> awaited_;
};

}  // namespace bellows::protocol
