#pragma once

#include <map>
#include <memory>
#include <optional>

#include "protocol/bulk/sender.hpp"
#include "protocol/work/move/seed.hpp"
#include "protocol/work/tiles/replicas.hpp"

namespace bellows::protocol {

/// The owner's half of an audit. It keeps one *specimen*: all that went into one superstep of one
/// of its tiles, and a hash of what came out. That is a seed, and a wire::Specimen.
/// A fresh one is taken for each audit, but the last audit comes when no superstep is left.
class Specimens : public Supply {
 public:
  explicit Specimens(Context& context) : context_(context), tasks_(context.world()) {}

  /// What this node needs in all, with so many bytes of live tiles, to take part in audits. Nothing
  /// if it has not that much, and it then takes part only where a dispute is to be settled.
  std::optional<std::uint64_t> claim_memory(std::uint64_t live_bytes);

  /// As the order's supersteps begin: whether to take a specimen in one of them.
  void choose();
  bool is_taking() const { return taking_ != nullptr; }
  /// Has the run keep its inputs, if it is the one that was chosen.
  void prepare(const Replica& replica, Run& run) const;
  void computed(const Computed& computed);

  Stock stock(NodeId receiver, const wire::Pull& pull) const override;
  /// The cargo is empty if there is nothing for this audit to judge.
  void load(NodeId receiver, const wire::Pull& pull, Loaded loaded) override;

 private:
  /// The kernel's thread fills in the last two.
  struct Taking {
    TileId tile = 0;
    Step step = 0;  ///< Before the superstep.
    std::optional<PinnedSeed> seed;
    std::vector<grid::Face> faces;
  };
  struct Kept {
    Seconds took = 0;
    Cargo cargo;
  };

  bool choose_disputed(const wire::Layout& layout);
  bool keeps_disputed() const;
  bool is_fresh_one_wanted() const;
  std::optional<wire::Cursor> choose_superstep();
  std::optional<TileId> choose_tile(const wire::Layout& layout) const;

  Context& context_;
  Tasks tasks_;
  bool has_room_ = true;
  std::shared_ptr<Taking> taking_;
  std::uint64_t packing_ = 0;  ///< The newest that is being packed, by count.
  std::optional<Kept> kept_;
  std::uint64_t taken_ = 0;
  std::pair<TileId, Step> last_;                 ///< The superstep that was taken last.
  std::optional<std::uint64_t> taken_for_;       ///< An audit, or zero for the first.
  std::map<std::uint32_t, int> taken_of_phase_;  ///< For each that has run.
  Step passed_over_ = 0;                         ///< Supersteps, in waiting for a phase.
};

}  // namespace bellows::protocol
