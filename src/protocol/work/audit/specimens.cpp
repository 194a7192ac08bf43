#include "protocol/work/audit/specimens.hpp"

#include <algorithm>
#include <new>
#include <utility>

#include "base/check.hpp"
#include "protocol/core/differences.hpp"

namespace bellows::protocol {
namespace {

Cargo pack(PinnedSeed seed, const std::vector<grid::Face>& faces, wire::Specimen specimen) {
  for (const grid::Face& face : faces) {
    auto& listed = *specimen.add_faces();
    listed.set_side(face.side);
    listed.set_cells(*face.cells);
  }
  Cargo cargo = pack_seed(std::move(seed));
  cargo.specimen = specimen.SerializeAsString();
  if (cargo.specimen.size() > tuning::kMostSpecimenFaceBytes)
    throw Error("its faces are too large");
  return cargo;
}

}  // namespace

/// Beside its tiles and their faces: its own specimen, and another's as it comes, as it runs, and
/// as a spot check copies it. Small ones fit in what the process has set aside for itself.
std::optional<std::uint64_t> Specimens::claim_memory(std::uint64_t live_bytes) {
  const auto& engine = context_.engine();
  const std::uint64_t specimens = 2 * (engine.packed_bytes(0) + engine.live_bytes(0));
  if (specimens <= tuning::kFewFacesBytes) return 0;
  const std::uint64_t needed = live_bytes + live_bytes / 10 + specimens;
  const std::uint64_t memory = context_.config().info.memory_bytes();
  const bool had_room = std::exchange(has_room_, memory == 0 || needed <= memory);
  if (has_room_) return needed;
  if (had_room)
    context_.world().log("no memory is left for audits; smaller tiles would leave some");
  if (had_room && !keeps_disputed()) {
    kept_.reset();
    taken_for_.reset();
  }
  return std::nullopt;
}

// ---- Choosing.

void Specimens::choose() {
  const auto& order = context_.order();
  const auto layout = context_.layout_in_force();
  if (!layout || order.cursor().finished()) return;
  for_each_cursor(order, [&](const auto& cursor) { taken_of_phase_.try_emplace(cursor.phase()); });
  if (choose_disputed(*layout) || !is_fresh_one_wanted()) return;
  if (!order.has_audit() && (layout->nodes_size() == 1 || !takes_part(*layout, context_.self())))
    return;
  const auto cursor = choose_superstep();
  if (!cursor) return;
  taken_for_ = order.audit().id();
  if (const auto tile = choose_tile(*layout))
    taking_ = std::make_shared<Taking>(Taking{*tile, cursor->step()});
}

/// The job has gone back to settle a dispute, and has come to its superstep again.
bool Specimens::choose_disputed(const wire::Layout& layout) {
  const Step step = first_step_to_repeat(context_.record());
  if (step <= context_.order().cursor().step() || step > horizon_of(context_.order())) return false;
  const TileId tile = first_dispute(context_.record())->comparison().tile();
  if (tile >= context_.tile_count() || owner_of(layout, tile) != context_.self()) return false;
  taking_ = std::make_shared<Taking>(Taking{tile, step - 1});
  return true;
}

bool Specimens::keeps_disputed() const {
  const auto* dispute = first_dispute(context_.record());
  return dispute != nullptr &&
         last_ == std::pair(dispute->comparison().tile(), Step{dispute->comparison().step()});
}

bool Specimens::is_fresh_one_wanted() const {
  const auto& audit = context_.order().audit();
  if (keeps_disputed() || (!has_room_ && !audit.has_disputed())) return false;
  if (!taken_for_) return true;
  const bool is_felt = context_.engine().packed_bytes(0) > tuning::kLargestUnfeltSpecimenBytes;
  return audit.id() != 0 && audit.id() != taken_for_ && (!is_felt || audit.has_disputed());
}

/// A fault may show in one phase only, so they take turns. None, if that is worth waiting for.
std::optional<wire::Cursor> Specimens::choose_superstep() {
  const auto& audit = context_.order().audit();
  const auto count = [](const auto& entry) { return entry.second; };
  const int fewest = std::ranges::min_element(taken_of_phase_, {}, count)->second;
  std::optional<wire::Cursor> chosen;
  for_each_cursor(context_.order(), [&](const wire::Cursor& cursor) {
    const bool is_wanted = audit.has_disputed() ? cursor.phase() == audit.disputed().phase()
                                                : taken_of_phase_.at(cursor.phase()) == fewest;
    if (!chosen && (is_wanted || ++passed_over_ > tuning::kStepsToAwaitPhase)) chosen = cursor;
  });
  if (!chosen) return chosen;
  // Those that were awaited in vain may never run again, and must not keep the others waiting.
  if (std::exchange(passed_over_, 0) > tuning::kStepsToAwaitPhase) taken_of_phase_.clear();
  ++taken_of_phase_[chosen->phase()];
  return chosen;
}

std::optional<TileId> Specimens::choose_tile(const wire::Layout& layout) const {
  std::vector<TileId> owned;
  for (TileId tile = 0; tile < context_.tile_count(); ++tile) {
    if (owner_of(layout, tile) == context_.self()) owned.push_back(tile);
  }
  if (owned.empty()) return std::nullopt;
  const auto& audit = context_.order().audit();
  if (audit.has_disputed() && std::ranges::binary_search(owned, audit.disputed().tile()))
    return audit.disputed().tile();
  return owned[(owned.size() / 2 + taken_) % owned.size()];
}

// ---- Taking.

void Specimens::prepare(const Replica& replica, Run& run) const {
  if (!taking_ || taking_->tile != replica.id || taking_->step != replica.step) return;
  run.hashed = true;
  run.look = [taking = taking_, fields = context_.engine().field_count()](
                 const grid::Tile& tile, std::span<const grid::Face> faces) {
    try {
      taking->faces.assign(faces.begin(), faces.end());
      taking->seed = pin_seed(tile, fields);
    } catch (const std::bad_alloc&) {
      taking->faces.clear();  // The kernel may still fit.
    }
  };
}

void Specimens::computed(const Computed& computed) {
  const auto taking = std::exchange(taking_, nullptr);
  if (!taking->seed) return;
  last_ = {taking->tile, taking->step + 1};
  packing_ = ++taken_;
  wire::Specimen specimen;
  specimen.set_tile(taking->tile);
  specimen.set_hash(computed.hash);
  *specimen.mutable_cursor() = *computed.run.cursor;
  specimen.mutable_cursor()->clear_trail();
  const auto work = [taking, specimen] {
    return pack(std::move(*taking->seed), taking->faces, specimen);
  };
  const auto done = [this, nth = taken_, took = computed.took](Result<Cargo> cargo) {
    if (nth != packing_) return;
    packing_ = 0;
    if (cargo.value) kept_ = {took, std::move(*cargo.value)};
  };
  tasks_.run(Pool::kCopy, "specimen", taking->tile, work, done);
}

// ---- Giving.

Supply::Stock Specimens::stock(NodeId /*receiver*/, const wire::Pull& pull) const {
  const auto& order = context_.order();
  if (!context_.is_stepping() || pull.audit() != order.audit().id()) return Stock::kMissing;
  const bool goes_on = !order.cursor().finished() && !context_.record().suspending();
  return taking_ || packing_ != 0 || (goes_on && is_fresh_one_wanted()) ? Stock::kComing
                                                                        : Stock::kHere;
}

void Specimens::load(NodeId /*receiver*/, const wire::Pull& /*pull*/, Loaded loaded) {
  const Seconds longest = tuning::kLongestUnfeltAudit * stall_budget(context_.settings());
  const bool is_judged =
      kept_ && (context_.order().audit().is_thorough() || kept_->took <= longest);
  loaded(is_judged ? kept_->cargo : Cargo{});
}

}  // namespace bellows::protocol
