#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "protocol/bulk/cargo.hpp"
#include "protocol/bulk/pacer.hpp"
#include "protocol/bulk/restraint.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// A tile that this node is to fetch.
struct Errand {
  wire::Pull pull;              ///< Its tile, purpose, and step if it is a save's.
  std::vector<NodeId> sources;  ///< Tried in order, for as long as it takes.
  /// Its source gains by being done with early. So few such sources are asked at once, and they
  /// give way to the errands before them.
  bool frees_source = false;
  /// Fills in the rest of the pull, each time that it is about to be sent.
  std::function<void(wire::Pull&)> prepare;
  /// If set, told when the source has the tile ready to send.
  std::function<void()> offered;
  /// Given only cargo that matches its checksums. It must call `done` once it has let go of it.
  std::function<void(Cargo, std::function<void()> done)> deliver;
};

/// The receiving half of the bulk lane. It runs errands a few at a time, most urgent first and
/// otherwise in order, and grants their chunks as the pacer allows. Each purpose keeps its share.
class Receiver {
 public:
  explicit Receiver(Context& context)
      : context_(context), pacer_(context), tasks_(context.world()) {}

  ~Receiver();

  void add(Errand errand);
  void cancel_if(const std::function<bool(const wire::Pull&)>& unwanted);

  void receive(NodeId from, const wire::Offer& offer);
  void receive(NodeId from, const wire::Chunk& chunk);
  void view_changed();
  void advance(Restraint restraint);

  std::size_t transfers() const { return transfers_.size(); }
  std::uint64_t window_bytes() const { return pacer_.window_bytes(); }
  const LinkMeter& meter() const { return pacer_.meter(); }

 private:
  struct Queued {
    Errand errand;
    std::size_t attempts = 0;
    int times_damaged = 0;
    Seconds not_before = 0;
    NodeId source() const { return errand.sources[attempts % errand.sources.size()]; }
  };
  struct Transfer {
    Queued queued;
    Seconds pulled_at = 0;
    bool is_offered = false;
    Cargo cargo;  ///< The carrier writes into it, until it is whole.
    std::uint64_t ungranted = 0;
    std::uint64_t awaited = 0;
    bool verifying = false;
  };
  using Transfers = std::map<std::uint64_t, Transfer>;

  enum class Verdict : std::uint8_t { kStarts, kWaits, kSourceIsFull, kAllWait };

  void start_pulls();
  std::size_t free_slots(wire::Purpose purpose, std::optional<wire::Purpose> waiting) const;
  Verdict judge(Queued& queued, const std::vector<NodeId>& full);
  bool is_uplink_taken(const Queued& queued) const;
  bool has_room_to_free_sources(wire::Purpose purpose) const;
  bool has_room_at(const Queued& next) const;
  bool has_memory_for_copy(wire::Purpose purpose) const;
  std::size_t more_for_speed() const;

  void pull(Queued queued);
  void grant(std::uint64_t id, Transfer& transfer, std::uint64_t most);
  void verify(Transfers::iterator transfer);
  /// Returns whether any chunk of that node's was awaited.
  bool pull_again_from(NodeId source);
  bool may_be_held_back(wire::Purpose purpose) const;
  void limit_waiting();
  void cancel(Transfers::const_iterator transfer);
  Transfers::iterator retry(Transfers::iterator transfer);
  Transfers::iterator drop(Transfers::iterator transfer);

  Context& context_;
  const std::uint64_t tile_bytes_ = context_.engine().whole_bytes(0);
  Pacer pacer_;
  Tasks tasks_;
  std::map<wire::Purpose, std::list<Queued>> queued_;  ///< At most one errand for each tile.
  Transfers transfers_;
  std::size_t delivering_ = 0;
  bool may_start_ = false;
  Restraint restraint_ = Restraint::kNone;
  Seconds next_start_ = kNever;
  std::map<NodeId, Seconds> waited_s_;  ///< For granted chunks, since any last came.
  Seconds last_wait_s_ = 0;  ///< For the last that did, which shows how slow the link is.
  Seconds counted_at_ = context_.now();
};

}  // namespace bellows::protocol
