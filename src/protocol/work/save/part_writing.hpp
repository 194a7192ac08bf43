#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "protocol/bulk/receiver.hpp"
#include "protocol/bulk/sender.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/save/copies.hpp"
#include "protocol/work/save/piece_size.hpp"
#include "store/checkpoint/part.hpp"

namespace bellows::protocol {

/// What else this node's link has to do.
struct LinkUse {
  bool is_sending_tiles = false;
  double bytes_per_s = 0;  ///< Zero if it has not been measured.
};

/// The parts of the checkpoint under way that this node has in hand: its own, and any that it is
/// the deputy for. If the shared disk is across the network they go in small pieces, after all else
/// that the node has to send. A part's tiles are kept until it is written, for a deputy to fetch.
class PartWriting : public Supply {
 public:
  PartWriting(Context& context, Copies& copies, Receiver& receiver)
      : context_(context), copies_(copies), receiver_(receiver), tasks_(context.world()) {}

  /// Begins this node's own part. The tiles must be held as of the checkpoint's step.
  void begin(const std::vector<TileId>& tiles);
  bool has_begun() const { return has_begun_; }

  void order_changed();
  void advance(const LinkUse& link);

  /// Whether some part would be lost if this node left.
  bool is_needed() const;

  Stock stock(NodeId receiver, const wire::Pull& pull) const override;
  void load(NodeId receiver, const wire::Pull& pull, Loaded loaded) override;

 private:
  struct Part {
    Part(World& world, NodeId owner) : tasks(world) { report.set_part(owner); }

    Tasks tasks;
    wire::PartReport report;
    std::vector<store::Copy> copies;
    std::size_t awaited = 0;  ///< Tiles that a deputy has yet to fetch.
    std::shared_ptr<store::PartWriter> writer;
    std::optional<PieceSize> piece_size;
    Seconds busy_since = kNever;
    Seconds hurried_since = kNever;
    Seconds yields_until = 0;
  };
  using Parts = std::map<NodeId, Part>;

  void fetch(const wire::CheckpointOrder::Deputy& deputy);
  void fetched(NodeId owner, Result<store::Copy> copy);
  void start_writing(Part& part);
  Parts::iterator drop(Parts::iterator part);
  void advance(Part& part, const LinkUse& link);
  void write_piece(Part& part, std::uint64_t bytes, bool is_paced);
  void set_state(Part& part, wire::PartReport::State state, const std::string& trouble = "");
  void report();
  const store::Copy* find(TileId tile) const;

  Context& context_;
  Copies& copies_;
  Receiver& receiver_;
  Tasks tasks_;
  std::string name_;
  bool has_begun_ = false;
  Parts parts_;  ///< By owner.
};

}  // namespace bellows::protocol
