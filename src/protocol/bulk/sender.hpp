#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <utility>

#include "protocol/bulk/cargo.hpp"
#include "protocol/bulk/link_load.hpp"
#include "protocol/bulk/restraint.hpp"
#include "protocol/bulk/right_of_way.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/memory.hpp"

namespace bellows::protocol {

/// Where a sender gets what is asked of it.
class Supply {
 public:
  enum class Stock : std::uint8_t { kHere, kComing, kMissing };
  using Loaded = std::function<void(std::optional<Cargo>)>;

  virtual ~Supply() = default;
  virtual Stock stock(NodeId receiver, const wire::Pull& pull) const = 0;
  virtual void load(NodeId receiver, const wire::Pull& pull, Loaded loaded) = 0;
  /// Asked when the first byte is about to go. If it has, the receiver is made to pull again.
  virtual bool has_grown_old(const wire::Pull&) { return false; }
};

/// The sending half of the bulk lane. It serves a few pulls at a time, which bounds both its memory
/// and the queue on its link. The most urgent go first, but each purpose keeps its share.
class Sender {
 public:
  Sender(Context& context, Supply& seeds, Supply& saves, Supply& audit_samples, Supply& samples)
      : context_(context),
        seeds_(seeds),
        saves_(saves),
        audit_samples_(audit_samples),
        samples_(samples) {}

  void receive(const wire::Peer& from, wire::Pull pull);
  void receive(NodeId from, const wire::Grant& grant);
  void chunks_lost(NodeId receiver);
  void view_changed();
  /// If `are_seeds_due`, all else is held to its share, even if the link then stands idle.
  void advance(Restraint restraint, bool are_seeds_due);

  std::size_t transfers() const { return transfers_.size(); }

 private:
  using Key = std::pair<NodeId, std::uint64_t>;

  struct Grant {
    std::uint64_t bytes = 0;
    Seconds at = 0;
  };
  struct Transfer {
    wire::Pull pull;
    Seconds active_at = 0;
    std::vector<Buffer> buffers;  ///< Once it has been offered.
    std::uint64_t size = 0;
    std::uint64_t sent = 0;
    std::deque<Grant> grants;  ///< Not served yet. The receiver's window bounds them.
  };

  Supply& supply(const wire::Pull& pull) const {
    if (pull.is_sample()) return samples_;
    return is_for_seed(pull) ? seeds_ : pull.has_step() ? saves_ : audit_samples_;
  }
  void reserve_for_seeds();
  Seconds next_slot_for(wire::Purpose purpose, Restraint restraint) const;
  void start(NodeId receiver, const wire::Pull& pull);
  void offer(const Key& key, std::optional<Cargo> cargo);
  bool serve_grants(const Key& key, Transfer& transfer);
  void send_chunk(const Key& key, Transfer& transfer, const Grant& grant);
  std::uint32_t receivers(wire::Purpose purpose) const;

  Context& context_;
  const std::uint64_t tile_bytes_ = context_.engine().whole_bytes(0);
  const std::uint64_t most_passing_ =
      most_tiles_passing(context_.config().info.memory_bytes(), context_.engine());
  Supply& seeds_;
  Supply& saves_;
  Supply& audit_samples_;
  Supply& samples_;
  std::list<std::pair<NodeId, wire::Pull>> waiting_;  ///< By urgency. Receivers bound their share.
  std::map<Key, Transfer> transfers_;
  RightOfWay right_of_way_;
  LinkLoad load_{context_.config().info.link_bytes_per_s()};
};

}  // namespace bellows::protocol
