#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "protocol/bulk/sender.hpp"
#include "protocol/core/deposits.hpp"
#include "protocol/work/audit/rota.hpp"
#include "protocol/work/move/seed.hpp"
#include "protocol/work/tiles/replicas.hpp"

namespace bellows::protocol {

/// The owner's half of an audit. It keeps one audit sample. A fresh one is taken for each audit,
/// but the last audit comes when no superstep is left. One that may not be judged while this node
/// lives is deposited.
class AuditSamples : public Supply {
 public:
  /// It outlasts the era, since the next may have no superstep to take another from.
  struct Kept {
    std::optional<Cargo> cargo;
    Seconds took = 0;
    std::uint64_t number = 0;     ///< Counts audit samples.
    std::uint64_t deposited = 0;  ///< The number of the one on disk, or zero.
    std::uint32_t phase = 0;
    std::set<std::string> paths;  ///< Of all its deposits.
  };

  AuditSamples(Context& context, Kept& kept)
      : context_(context), kept_(kept), tasks_(context.world()) {}

  /// What this node needs in all, with so many bytes of live tiles, for its part in audits.
  std::uint64_t claim_memory(std::uint64_t live_bytes);
  /// To keep an audit sample, and to judge another. Otherwise its own goes by way of the disk.
  bool has_room() const { return has_room_; }

  const Kept& kept() const { return kept_; }
  /// There is one, and to compute it again would not be felt.
  bool is_quick_to_recheck() const;
  bool is_deposited() const { return packing_ == 0 && !is_only_here(); }
  /// To be called until it is.
  void deposit();
  /// It owns every tile, and so has no audits.
  bool is_short_of_time() const;
  bool is_alone() const;
  /// This node is being drained by a shortcut, in which none of its tiles may be compared.
  bool leaves_unchecked() const;

  /// An audit that asks for deposits is not answered while this node checks itself.
  void advance(bool is_checking_itself);
  /// Lets go of an audit sample that is on disk, if there is no room for it. Returns whether it
  /// did.
  bool shed();

  /// As the order's supersteps begin: whether to take an audit sample in one of them.
  void choose();
  /// They end sooner. If it was one of the rest, another is chosen later.
  void cut_short();
  /// For the one that was chosen. Its look keeps the inputs.
  std::optional<Probe> probe() const;
  void computed(const wire::Cursor& cursor, std::uint64_t hash, Seconds took);

  Stock stock(NodeId receiver, const wire::Pull& pull) const override;
  /// The cargo is empty if there is nothing for this audit to judge.
  void load(NodeId receiver, const wire::Pull& pull, Loaded loaded) override;

  /// Its deposit is being removed, which a leaver waits a moment for.
  bool wait_for_removal() const;

 private:
  /// The kernel's thread fills in the last two.
  struct Taking {
    TileId tile = 0;
    Step step = 0;  ///< Before the superstep.
    std::optional<PinnedSeed> seed;
    std::vector<grid::Face> faces;
  };

  bool choose_disputed(const wire::Layout& layout);
  bool keeps_disputed() const;
  bool is_at_the_start() const;
  bool is_fresh_one_wanted() const;
  std::uint64_t occasion() const;
  std::optional<wire::Cursor> choose_superstep();
  std::optional<TileId> choose_tile(const wire::Layout& layout, std::uint32_t phase);
  bool is_too_long_for_routine() const;
  bool is_only_here() const { return kept_.cargo && kept_.deposited != kept_.number; }
  void call_disk(bool takes_back);
  bool stands_for_host() const;
  void deposit_for_host();

  Context& context_;
  Kept& kept_;
  Tasks tasks_;
  bool has_room_ = true;
  bool has_room_to_take_ = true;
  std::uint64_t owned_in_ = 0;  ///< The last layout in force, of this era, that gave it tiles.
  Seconds takes_back_since_ = kNever;
  Seconds next_disk_call_ = 0;          ///< Never, while one is under way.
  std::uint64_t hosts_counted_in_ = 0;  ///< A layout.
  bool stands_for_host_ = false;
  std::uint64_t deposited_for_host_ = 0;  ///< The number of the last that was tried.
  Seconds judges_wait_until_ = 0;         ///< For that.
  std::shared_ptr<Taking> taking_;
  std::uint64_t packing_ = 0;  ///< The newest that is being packed, by count.
  std::uint64_t taken_ = 0;
  Rota rota_;
  std::pair<TileId, Step> last_;                 ///< The superstep that was taken last.
  std::optional<std::uint64_t> taken_for_;       ///< An occasion, or zero for the first.
  std::map<std::uint32_t, int> taken_of_phase_;  ///< For each that has run.
  Step passed_over_ = 0;                         ///< Supersteps, in waiting for a phase.
};

}  // namespace bellows::protocol
