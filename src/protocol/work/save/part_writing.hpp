#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/bulk/receiver.hpp"
#include "protocol/bulk/sender.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/core/writings.hpp"
#include "protocol/work/save/copies.hpp"
#include "protocol/work/save/piece_size.hpp"
#include "store/checkpoint/part.hpp"
#include "store/snapshot/assembler.hpp"

namespace bellows::protocol {

/// What else this node's link has to do.
struct LinkUse {
  bool is_sending_tiles = false;
  double bytes_per_s = 0;  ///< Zero if it has not been measured.
};

/// What this node has in hand of one checkpoint or snapshot: its own part, any that it is the
/// deputy or the standby for, and any share in putting a snapshot's parts together. If the shared
/// disk is across the network they go in pieces, after all else that the node has to send. A part's
/// tiles are kept until it is written, for a deputy to fetch. A share goes from the disk to the
/// disk.
class PartWriting : public Supply {
 public:
  /// `tasks` is the era's, like `receiver`, and clears up after this.
  PartWriting(Context& context, Copies& copies, Receiver& receiver, Tasks& tasks, std::string name)
      : context_(context),
        copies_(copies),
        receiver_(&receiver),
        clearing_up_(&tasks),
        tasks_(context.world()),
        name_(std::move(name)) {}

  /// A checkpoint goes on through a rollback. Only what was being fetched is begun again.
  void new_era(Receiver& receiver, Tasks& tasks);
  const std::string& name() const { return name_; }

  /// Begins this node's own part.
  void begin(Result<std::vector<store::Copy>> copies);
  bool has_begun() const { return has_begun_; }

  /// Lets go of the parts that the order no longer has for this node, and fetches any new one.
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
    std::set<TileId> awaited;                     ///< Those that have yet to be fetched.
    NodeId source = 0;                            ///< Of those.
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
  using Parts = std::map<NodeId, Part>;

  const wire::Writing& order() const { return writing_named(context_.order(), name_); }
  void begin_again();
  void fetch(const wire::Writing::Deputy& deputy);
  void fetched(NodeId owner, Result<store::Copy> copy);
  bool is_to_write(NodeId part) const;
  bool has_lost_a_writer(NodeId part) const;
  void write_if_due(Part& part);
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
  const store::Copy* find(TileId tile) const;

  Context& context_;
  Copies& copies_;
  Receiver* receiver_;
  Tasks* clearing_up_;
  Tasks tasks_;
  const std::string name_;
  bool has_begun_ = false;
  std::vector<store::Copy> taken_;  ///< This node's cells of a snapshot, until that is published.
  std::uint32_t rewrites_ = 0;
  Parts parts_;  ///< By owner, or by share_id().
};

}  // namespace bellows::protocol
