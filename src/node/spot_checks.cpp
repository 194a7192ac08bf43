#include "node/spot_checks.hpp"

#include <algorithm>
#include <array>
#include <exception>
#include <new>
#include <optional>
#include <utility>

#include "grid/check/rehearsal.hpp"
#include "grid/tile/blueprint.hpp"
#include "node/sampler.hpp"

namespace bellows::node {
namespace {

/// As floating-point numbers: a NaN, which survives arithmetic, and two that survive comparisons.
constexpr std::array kPoisonBytes{std::byte{0xff}, std::byte{0x47}, std::byte{0xc7}};

constexpr grid::Stage kWide{.guard_cells = 4, .forbids_stray_writes = false};
constexpr grid::Stage kWider{.guard_cells = 5, .forbids_stray_writes = false};
constexpr grid::Stage kAsReal{.guard_cells = 0, .forbids_stray_writes = false};

/// Checks one phase's kernel on some of the tiles that this process computes. Thread-safe.
class SpotChecker {
 public:
  SpotChecker(std::shared_ptr<const grid::Definition> definition, grid::PhaseSpec phase,
              std::function<Seconds()> clock)
      : definition_(std::move(definition)), phase_(std::move(phase)), clock_(std::move(clock)) {}

  void run(grid::KernelContext& real) {
    if (!sampler_.looks_at(real.step)) return phase_.kernel(real);
    if (const auto reserved =
            sampler_.reserve(real.tile, real.step, is_middle(real.box), clock_())) {
      const Seconds began = clock_();
      check(real);
      sampler_.checked(clock_() - began, *reserved);
    }
    const Seconds began = clock_();
    phase_.kernel(real);
    sampler_.ran(clock_() - began);
  }

 private:
  /// Nothing, if the kernel threw.
  using Outcome = std::optional<grid::Rehearsal::Outcome>;
  using Place = grid::Poison::Place;

  bool is_middle(const Box& box) const {
    Triple middle{};
    std::ranges::transform(definition_->grid.extent, middle.begin(), [](Index n) { return n / 2; });
    return box.contains(middle[0], middle[1], middle[2]);
  }

  Outcome rehearse(grid::KernelContext& real, const grid::Poison& poison,
                   const grid::Stage& stage) const {
    grid::Rehearsal rehearsal(*definition_, phase_, real, poison, stage);
    try {
      return rehearsal.run();
    } catch (const std::bad_alloc&) {
      throw;
    } catch (...) {
      return std::nullopt;
    }
  }

  /// A long kernel is given only the first poison.
  void check(grid::KernelContext& real) const try {
    const Seconds until = clock_() + Sampler::kBurst;
    const Outcome clean = rehearse(real, {}, kWide);
    for (const std::byte byte : kPoisonBytes) {
      if (rehearse(real, {.byte = byte}, kWide) != clean) return investigate(real, byte, clean);
      if (clock_() > until) return;
    }
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the real run may still fit.
  }

  /// A difference need not come from the poison. The kernel may be impure, which is for shadows to
  /// find, or may count on its fields' strides, which only the first of these stages keeps.
  void investigate(grid::KernelContext& real, std::byte byte, const Outcome& clean) const {
    accuse_if_noticed(real, byte, kAsReal);
    const bool takes_any_strides =
        clean && rehearse(real, {}, kWider) == clean &&
        rehearse(real, {.byte = byte}, kWider) == rehearse(real, {.byte = byte}, kWide);
    if (takes_any_strides) accuse_if_noticed(real, byte, kWide);
  }

  void accuse_if_noticed(grid::KernelContext& real, std::byte byte,
                         const grid::Stage& stage) const {
    const Outcome clean = rehearse(real, {}, stage);
    const std::vector<grid::Access> access = access_of(*definition_, phase_);
    for (std::uint32_t field = 0; field < access.size(); ++field) {
      if (access[field] == grid::Access::kNone || definition_->fields[field].per_tile) continue;
      for (const auto place : {Place::kBeyondHalo, Place::kUnwrittenCells}) {
        const Outcome poisoned = rehearse(real, {field, place, byte}, stage);
        if (poisoned == clean) continue;
        const bool repeats = rehearse(real, {}, stage) == clean &&
                             rehearse(real, {field, place, byte}, stage) == poisoned;
        if (!repeats) return;
        throw accusation(*definition_, phase_, field, place);
      }
    }
  }

  const std::shared_ptr<const grid::Definition> definition_;
  const grid::PhaseSpec phase_;
  const std::function<Seconds()> clock_;
  Sampler sampler_;
};

}  // namespace

std::shared_ptr<const grid::Definition> with_spot_checks(
    std::shared_ptr<const grid::Definition> definition, const std::function<Seconds()>& clock) {
  auto checked = std::make_shared<grid::Definition>(*definition);
  const auto wrap = [&](const grid::PhaseSpec& phase) -> grid::Kernel {
    return [checker = std::make_shared<SpotChecker>(definition, phase, clock)](
               grid::KernelContext& real) { checker->run(real); };
  };
  for (grid::Kernel& start : checked->starts) start = wrap(as_phase(*definition, start));
  for (grid::PhaseSpec& phase : checked->phases) {
    if (phase.kernel) phase.kernel = wrap(phase);
  }
  return checked;
}

}  // namespace bellows::node
