#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/core/writings.hpp"
#include "protocol/work/save/copies.hpp"
#include "protocol/work/save/copy_task.hpp"
#include "protocol/work/save/piece_size.hpp"
#include "store/checkpoint/part.hpp"
#include "store/snapshot/assembler.hpp"

namespace bellows::protocol {

/// What else this node's link has to do.
struct LinkUse {
  bool is_sending_tiles = false;
  double bytes_per_s = 0;  ///< Zero if it has not been measured.
};

/// What this node has in hand of one checkpoint or snapshot: its own part, any extras, and any
/// share in putting a snapshot's parts together. A part is begun once the node holds all its tiles.
/// If the shared disk is across the network it goes in pieces, after all else that the node has to
/// send. A share goes from the disk to the disk.
class PartWriting {
 public:
  /// `tasks` is the era's, and clears up after this.
  PartWriting(Context& context, Copies& copies, Tasks& tasks, const wire::Writing& order)
      : context_(context),
        copies_(copies),
        clearing_up_(&tasks),
        name_(order.name()),
        cut_(cut_of(order)) {}

  /// A checkpoint goes on through a rollback.
  void new_era(Tasks& tasks);

  const std::string& name() const { return name_; }
  Cut cut() const { return cut_; }

  /// Takes up the parts that the order has for this node, and lets go of the others.
  void order_changed();
  /// `copy task` gets the cut's tiles. While it is null, no part is begun.
  void advance(const LinkUse& link, const CopyTask* task);
  void spoil(TileId tile, const std::string& error);

  /// Whether some part would be lost if this node left.
  bool is_needed() const;

 private:
  struct Part {
    Part(World& world, PartId id) : tasks(world) { report.set_part(id); }

    Tasks tasks;
    wire::PartReport report;
    std::vector<TileId> tiles;
    std::vector<store::Copy> copies;              ///< Of the first so many.
    bool is_taken_over = false;                   ///< Later writers hold all its tiles.
    std::shared_ptr<store::PartWriter> writer;    ///< Null for a share.
    std::shared_ptr<store::Assembler> assembler;  ///< Only for a share.
    /// Writes at most so much more, off the protocol's thread. Returns whether that was all.
    std::function<bool(std::optional<std::uint64_t>)> write;
    std::optional<PieceSize> piece_size;
    Seconds hurried_since = kNever;
    Seconds yields_until = 0;
    Seconds retry_at = kNever;
    bool is_busy = false;
    bool has_ended = false;
  };
  using Parts = std::map<PartId, Part>;

  const wire::Writing& order() const { return writing_named(context_.order(), name_); }
  void take_up(PartId id, std::span<const TileId> tiles, int first_later_extra,
               std::set<PartId>& wanted);
  void collect(Part& part, const CopyTask& task);
  void start_writing(Part& part);
  void start_assembling(int share);
  Parts::iterator drop(Parts::iterator part);
  void advance(Part& part, const LinkUse& link);
  void write_piece(Part& part, std::uint64_t bytes, bool is_paced);
  void failed(Part& part, const Result<bool>& result);
  void find_unreadable_copies(const Part& part);
  void forget_damaged_copy(const Part& part, const std::string& damage);
  void set_state(Part& part, wire::PartReport::State state, const std::string& trouble = "");
  void report();

  Context& context_;
  Copies& copies_;
  Tasks* clearing_up_;
  const std::string name_;
  const Cut cut_;
  std::optional<std::vector<TileId>> own_tiles_;
  std::uint32_t rewrites_ = 0;
  Parts parts_;  ///< By their ids, or by share_id().
};

}  // namespace bellows::protocol
