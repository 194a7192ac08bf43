// The part of Dataflow that runs a kernel on a whole tile, whether that was lent or assigned.

#include <bit>
#include <exception>
#include <new>
#include <utility>

#include "base/check.hpp"
#include "protocol/work/tiles/dataflow.hpp"

namespace bellows::protocol {

// ---- Assignments.

void Dataflow::assign(Assignment assignment) {
  BELLOWS_CHECK(is_stopped_);
  assigned_.push_back(std::move(assignment));
}

void Dataflow::begin_assignment(Turn& turn) {
  Assignment& assignment = turn.assignment.emplace(std::move(assigned_.front()));
  assigned_.pop_front();
  const Run& run = assignment.computed.run;
  turn.cursor = run.cursor;
  turn.ids.push_back(assignment.id);
  turn.items.push_back({.cells = assignment.tile.get(),
                        .faces = std::exchange(assignment.inputs, {}),
                        .is_hashed = run.hashed,
                        .look = run.look});
}

std::optional<Step> Dataflow::assigned_step(std::uint32_t thread) const {
  const Turn& turn = turns_[thread];
  return turn.assignment ? std::optional<Step>(turn.cursor->step()) : std::nullopt;
}

void Dataflow::finish_assignment(Turn& turn, Seconds took) {
  Assignment& assignment = ended_.emplace_back(*std::exchange(turn.assignment, std::nullopt));
  Turn::Item& item = turn.items.front();
  assignment.error = std::move(item.error);
  Computed& computed = assignment.computed;
  computed.faces = std::move(item.faces);
  computed.hash = item.hash;
  computed.took = took;
  computed.copying = item.copying;
  computed.hashing = item.hashing;
  turn.items.clear();
}

// ---- Without the lock.

/// The halos that were filled in place are made faces for it.
void Dataflow::show(Turn::Item& item) {
  if (!item.look || std::exchange(item.was_looked_at, true)) return;
  std::vector<grid::Face> faces;
  try {
    faces = item.faces;
    for (grid::SideSet left = item.filled; left != 0; left &= left - 1)
      faces.push_back(item.cells->halo(std::countr_zero(left)));
  } catch (const std::bad_alloc&) {
    return;  // The kernel may still fit.
  }
  item.look(*item.cells, faces);
}

bool Dataflow::copy_pinned(std::uint32_t thread, std::size_t nth) {
  Turn& turn = turns_[thread];
  if (turn.has_job) return sweep_->copy_pinned(turn.job);
  Turn::Item& item = turn.items[nth];
  const Seconds began_at = clock_();
  show(item);
  if (!item.cells->copy_pinned(turn.cursor->phase())) return false;
  item.copying = clock_() - began_at;
  return true;
}

void Dataflow::compute(std::uint32_t thread, std::size_t nth) {
  Turn& turn = turns_[thread];
  if (turn.has_job) return sweep_->run(turn.job);
  Turn::Item& item = turn.items[nth];
  grid::Tile& tile = *item.cells;
  show(item);
  try {
    tile.absorb_in_place(item.filled);
    for (const grid::Face& face : item.faces) tile.absorb(face);
    item.faces.clear();
    if (item.is_hashed) tile.expect_hash();
    grid::Partial partial =
        tile.compute(turn.cursor->phase(), turn.cursor->globals(), turn.cursor->is_debut());
    if (item.is_hashed) {
      const Seconds computed_at = clock_();
      item.hash = hash_of_result(tile, partial);
      item.hashing = clock_() - computed_at;
    }
    if (turn.assignment) {
      item.faces = tile.faces();
      turn.assignment->computed.partial = std::move(partial);
      return;
    }
    for (grid::SideSet left = item.remote; left != 0; left &= left - 1)
      item.faces.push_back(tile.face(std::countr_zero(left)));
    if (!partial.is_identity()) turn.partials[tile.step()].merge(partial);
  } catch (const std::exception& error) {
    item.error = grid::Thrown{error.what(), grid::kind_of(error)};
  }
}

std::vector<std::span<const std::byte>> Dataflow::memory_to_move(std::uint32_t thread,
                                                                 std::size_t nth) {
  if (turns_[thread].has_job) return {};
  const Turn::Item& item = turns_[thread].items[nth];
  if (!item.is_to_be_placed || item.error) return {};
  return item.cells->memory();
}

}  // namespace bellows::protocol
