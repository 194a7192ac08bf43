#include "grid/check/box_check.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <new>
#include <optional>
#include <random>
#include <ranges>
#include <set>
#include <span>
#include <string>
#include <utility>

#include "grid/check/rehearsal.hpp"
#include "grid/tile/blueprint.hpp"
#include "grid/tile/box_call.hpp"
#include "grid/tile/normal_form.hpp"

namespace bellows::grid {
namespace {

/// With the real strides, so that a kernel which counts on them is judged too.
constexpr Stage kAsReal{.guard_cells = 0, .forbids = Stage::Forbids::kNoWrites};

/// The ends of `box` along one dimension, and up to two cuts between them.
std::set<Index> cuts_along(const Grid& grid, const Box& box, std::size_t d, int depth,
                           std::mt19937_64& random) {
  std::set<Index> cuts{box.lower[d], box.upper[d]};
  if (d >= grid.extent.size()) return cuts;
  const Index margin = grid.periodic[d] ? 0 : depth;
  const Index first = std::max(box.lower[d] + 1, margin);
  const Index last = std::min(box.upper[d] - 1, grid.extent[d] - margin);
  if (first > last) return cuts;
  const Index cut = first + static_cast<Index>(random() % (last - first + 1));
  const std::array others{std::min(cut + 1, last), first, last};
  cuts.insert({cut, others[random() % others.size()]});
  return cuts;
}

/// A result in which they differ, again and again. One difference is no proof, since a
/// node may fall sick between two runs, or the kernel be impure.
std::optional<std::string> difference(const Definition& definition, const PhaseSpec& phase,
                                      KernelContext& real, std::span<const Box> boxes) {
  const auto run = [&](std::span<const Box> parts) -> Rehearsal::Outcome {
    try {
      return Rehearsal(definition, phase, real, {}, kAsReal).run(parts);
    } catch (const std::bad_alloc&) {
      throw;
    } catch (...) {
      return {};
    }
  };
  const Rehearsal::Outcome at_once = run({});
  if (at_once.empty()) return std::nullopt;  // The real run will say what it throws.
  const Rehearsal::Outcome in_boxes = run(boxes);
  if (at_once == in_boxes || run({}) != at_once || run(boxes) != in_boxes) return std::nullopt;
  if (in_boxes.empty()) return "that they throw";
  return std::ranges::mismatch(at_once, in_boxes).in1->first;
}

}  // namespace

std::vector<Box> cut_at_random(const Grid& grid, const Box& box, int depth, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  std::vector<Box> boxes{box};
  for (std::size_t d = 0; d < 3; ++d) {
    const std::set<Index> cuts = cuts_along(grid, box, d, depth, random);
    for (Box part : std::exchange(boxes, {})) {
      part.upper[d] = box.lower[d];
      for (const Index cut : cuts | std::views::drop(1)) {
        part.lower[d] = std::exchange(part.upper[d], cut);
        boxes.push_back(part);
      }
    }
  }
  std::ranges::shuffle(boxes, random);
  return boxes;
}

void check_boxes(const Definition& definition, const PhaseSpec& phase, KernelContext& real,
                 std::size_t samples, const Kernel& check) {
  if (!may_cut_tiles(definition, phase)) return;
  const std::vector<Access> access = access_of(definition, phase);
  const std::vector<Halo> halos = halos_of(definition, {&phase, 1});
  const int depth = std::ranges::max(halos, {}, &Halo::depth).depth;
  const std::vector<Box> boxes =
      cut_at_random(definition.grid, real.box, depth, real.step << 24 ^ real.tile);
  if (boxes.size() < 2) return;
  for (const Box& box : boxes | std::views::take(samples)) {
    BoxResults unused;
    BoxCall call({definition, phase, access, halos}, real, box, unused);
    check(call);
  }
  auto name = difference(definition, phase, real, boxes);
  const std::vector<Box> slabs = slabs_of({definition, phase, access, halos}, real.box);
  if (!name && real.is_debut && slabs.size() > 1) name = difference(definition, phase, real, slabs);
  if (name)
    throw box_slip(fmt::format("calls on the parts of a box differ from one call in {}", *name));
}

}  // namespace bellows::grid
