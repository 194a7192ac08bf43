#include "node/spot_checks.hpp"

#include <algorithm>
#include <atomic>
#include <bit>
#include <exception>
#include <mutex>
#include <new>
#include <optional>
#include <utility>

#include "grid/check/box_check.hpp"
#include "grid/check/rehearsal.hpp"
#include "grid/check/tripwire.hpp"
#include "grid/in_copy.hpp"
#include "grid/slip.hpp"
#include "grid/tile/blueprint.hpp"
#include "grid/user_code.hpp"
#include "node/draws.hpp"
#include "node/list_rota.hpp"
#include "node/sampler.hpp"
#include "node/state/guard.hpp"

namespace bellows::node {
namespace {

using Forbids = grid::Stage::Forbids;

constexpr Step kNoStep = ~Step{0};

constexpr grid::Stage kWide{.guard_cells = 4, .forbids = Forbids::kNoWrites};
constexpr grid::Stage kWider{.guard_cells = 5, .forbids = Forbids::kNoWrites};
constexpr grid::Stage kAsReal{.guard_cells = 0, .forbids = Forbids::kNoWrites};

constexpr grid::Stage watched(grid::Stage stage) {
  stage.forbids = Forbids::kHarmfulWrites;
  return stage;
}

thread_local Seconds time_in_checks = 0;

/// What the checkers of all phases have in common.
struct Common {
  std::shared_ptr<const grid::Definition> definition;
  std::function<Seconds()> clock;
  std::shared_ptr<ProvedSlip> proved;
};

/// Checks one phase's kernel on some of the tiles that this process computes. Thread-safe.
class SpotChecker {
 public:
  SpotChecker(std::shared_ptr<Common> common, grid::PhaseSpec phase)
      : common_(std::move(common)), phase_(std::move(phase)) {}

  void run(grid::KernelContext& real) try {
    if (Step step = real.step;
        suspect_step_ == step && suspect_step_.compare_exchange_strong(step, kNoStep))
      check(real);
    if (phase_.any_box && (real.is_audit_sample || list_rota_.is_due(real))) check_only_boxes(real);
    if (!(sampler_.looks_at(real.step) && stands_for_its_tile(real)) && !real.is_debut)
      return run_for_real(real);
    const auto reserved = sampler_.reserve(
        real.tile, real.step, real.is_debut && real.member == 0 && is_middle(real.box), clock_());
    if (reserved) {
      const Seconds began = clock_();
      check(real);
      sampler_.checked(clock_() - began, *reserved);
    }
    const Seconds began = clock_();
    run_for_real(real);
    sampler_.ran(real.tile, clock_() - began);
  } catch (const Error& error) {
    common_->proved->note(error);
    throw;
  }

 private:
  /// Nothing, if the kernel threw.
  using Outcome = std::optional<grid::Rehearsal::Outcome>;
  using Place = grid::Poison::Place;

  bool is_middle(const Box& box) const {
    Triple middle{};
    std::ranges::transform(definition_.grid.extent, middle.begin(), [](Index n) { return n / 2; });
    return box.contains(middle[0], middle[1], middle[2]);
  }

  /// Of the boxes of a tile, one is drawn in each superstep, and the others cost the sampler
  /// nothing.
  static bool stands_for_its_tile(const grid::KernelContext& call) {
    Triple cell = call.whole.lower;
    for (std::uint64_t d = 0; d < 3; ++d) {
      const std::uint64_t draw = (call.step * 3 + d + call.tile) * 0xd6e8feb86659fd93 >> 32;
      cell[d] += static_cast<Index>(draw) % call.whole.size(static_cast<int>(d));
    }
    return call.box.contains(cell[0], cell[1], cell[2]);
  }

  /// A correct kernel may trip in every run, so ever fewer trips are followed up. A NaN stays, and
  /// is found all the same. One that a comparison swallows is found only by a rehearsal.
  void run_for_real(grid::KernelContext& real) {
    constexpr std::uint64_t kOneIn = 64;
    const std::uint64_t draws = own_draws();
    const bool has_tripped = [&] {
      const grid::FloatModeGuard float_mode;  // Checks may follow within this call.
      return tripwire_.run(real);
    }();
    if (own_draws() != draws && std::has_single_bit(++runs_with_draws_)) follow_up_draws(real);
    if (!has_tripped) return;
    const std::uint64_t trips = ++trips_;
    if (trips < kOneIn || trips % kOneIn == 0) tripwire_.inspect(real);
    if (keeps_its_input() && std::has_single_bit(trips)) check(real);
  }

  /// The results need not depend on what was drawn. If the input is gone, the next tile must tell.
  void follow_up_draws(grid::KernelContext& real) {
    if (keeps_its_input()) return check(real);
    suspect_step_ = real.step;
  }

  bool keeps_its_input() const {
    return std::ranges::count(phase_.uses, grid::Access::kUpdate, &grid::FieldUse::access) == 0;
  }

  Outcome rehearse(grid::KernelContext& real, const grid::Poison& poison,
                   const grid::Stage& stage) const {
    grid::Rehearsal rehearsal(definition_, phase_, real, poison, stage);
    try {
      return rehearsal.run();
    } catch (const std::bad_alloc&) {
      throw;
    } catch (const std::exception& error) {
      if (grid::is_slip(grid::kind_of(error))) throw;
      return std::nullopt;
    } catch (...) {
      return std::nullopt;
    }
  }

  /// A kernel that counts on its fields' strides writes astray in any copy that has others.
  Outcome rehearse_watching_writes(grid::KernelContext& real) const try {
    return rehearse(real, {}, watched(kWide));
  } catch (const Error&) {
    rehearse(real, {}, watched(kAsReal));
    return rehearse(real, {}, kWide);
  }

  void run_timed(const auto& rehearsals) const {
    const Seconds began = clock_();
    grid::run_check([&] {
      rehearsals();
      return grid::Findings();
    });
    time_in_checks += clock_() - began;
  }

  void check(grid::KernelContext& real) try {
    const std::size_t first = real.is_debut ? 0 : ++later_checks_;
    run_timed([&] {
      const Seconds until = clock_() + Sampler::kBurst;
      const auto check_one = [&](grid::KernelContext& call) { check_call(call, until, first); };
      check_one(real);
      if (phase_.any_box) check_boxes(definition_, phase_, real, 1, check_one);
    });
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the real run may still fit.
  }

  /// Three rehearsals. AuditSamples get them too: nodes choose their own boxes, so a false
  /// any_box() makes healthy ones differ, and the audit of that dispute must blame the program.
  void check_only_boxes(grid::KernelContext& real) const try {
    run_timed([&] {
      check_boxes(definition_, phase_, real, 1, [&](grid::KernelContext& box) {
        rehearse(box, grid::kPoisonForWrites, watched(kAsReal));
      });
    });
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the real run may still fit.
  }

  /// A long kernel is given only one poison each time, so they take turns.
  void check_call(grid::KernelContext& real, Seconds until, std::size_t first) const {
    const Outcome clean = rehearse_watching_writes(real);
    if (real.box != real.whole) rehearse(real, grid::kPoisonForWrites, watched(kAsReal));
    for (std::size_t tried = 0; tried < grid::kPoisons.size(); ++tried) {
      const grid::Poison& poison = grid::kPoisons[(first + tried) % grid::kPoisons.size()];
      if (rehearse(real, poison, kWide) != clean) investigate(real, poison, clean);
      if (clock_() > until) break;
    }
  }

  /// A difference need not come from the poison. The kernel may be impure, or may count on its
  /// fields' strides, which only the first of these stages keeps.
  void investigate(grid::KernelContext& real, const grid::Poison& poison,
                   const Outcome& clean) const {
    accuse_if_impure(real, clean);
    accuse_if_noticed(real, poison, kAsReal);
    const bool takes_any_strides = clean && rehearse(real, {}, kWider) == clean &&
                                   rehearse(real, poison, kWider) == rehearse(real, poison, kWide);
    if (takes_any_strides) accuse_if_noticed(real, poison, kWide);
  }

  /// One change is no proof, since a node may fall sick between two runs. That fails as a kernel
  /// does that throws, and so a second node tries.
  void accuse_if_impure(grid::KernelContext& real, const Outcome& clean) const {
    constexpr int kMoreRuns = 8;
    const Outcome again = rehearse(real, {}, kWide);
    if (!clean || !again || again == clean) return;
    for (int run = 0; run < kMoreRuns; ++run) {
      const Outcome later = rehearse(real, {}, kWide);
      if (later && later != again) throw grid::unrepeatable(*again, *later);
    }
    throw Error("its results for the same input changed from one run to the next");
  }

  void accuse_if_noticed(grid::KernelContext& real, const grid::Poison& poison,
                         const grid::Stage& stage) const {
    const Outcome clean = rehearse(real, {}, stage);
    const std::vector<grid::Access> access = access_of(definition_, phase_);
    for (std::uint32_t field = 0; field < access.size(); ++field) {
      if (access[field] == grid::Access::kNone || definition_.fields[field].per_tile) continue;
      for (const auto place : {Place::kBeyondHalo, Place::kUnwrittenCells}) {
        const Outcome poisoned = rehearse(real, poison.in(field, place), stage);
        if (poisoned == clean) continue;
        const bool repeats = rehearse(real, {}, stage) == clean &&
                             rehearse(real, poison.in(field, place), stage) == poisoned;
        if (!repeats) return;
        throw accusation(definition_, phase_, real, field, place);
      }
    }
  }

  const std::shared_ptr<Common> common_;
  const grid::Definition& definition_ = *common_->definition;
  const std::function<Seconds()>& clock_ = common_->clock;
  const grid::PhaseSpec phase_;
  const grid::Tripwire tripwire_{definition_, phase_};
  Sampler sampler_;
  ListRota list_rota_{definition_, phase_};
  std::atomic<std::size_t> later_checks_ = 0;
  std::atomic<std::uint64_t> trips_ = 0;
  std::atomic<std::uint64_t> runs_with_draws_ = 0;
  std::atomic<Step> suspect_step_ = kNoStep;
};

}  // namespace

// An impurity is left to its task, which knows whether the tile was only a shadow.
void ProvedSlip::note(const std::exception& error) {
  const std::optional<grid::Call> call = grid::own_call();
  const std::lock_guard lock(mutex_);
  if (fault_ || !call || grid::kind_of(error) != wire::Fault::SLIP) return;
  wire::Fault& fault = fault_.emplace();
  fault.set_what(grid::one_line(fmt::format("{}: {}", describe(*call, "failed"), error.what())));
  fault.set_kind(wire::Fault::SLIP);
  fault.set_step(call->step);
}

std::optional<wire::Fault> ProvedSlip::fault() const {
  const std::lock_guard lock(mutex_);
  return fault_;
}

std::shared_ptr<const grid::Definition> with_spot_checks(
    std::shared_ptr<const grid::Definition> definition, const std::function<Seconds()>& clock,
    std::shared_ptr<ProvedSlip> proved) {
  auto checked = std::make_shared<grid::Definition>(*definition);
  const auto common = std::make_shared<Common>(definition, clock, std::move(proved));
  const auto wrap = [&](const grid::PhaseSpec& phase) -> grid::Kernel {
    const auto checker = std::make_shared<SpotChecker>(common, phase);
    return [checker](grid::KernelContext& real) { checker->run(real); };
  };
  for (grid::PhaseSpec& phase : checked->phases) {
    if (phase.kernel) phase.kernel = wrap(phase);
  }
  for (grid::Kernel& start : checked->starts) {
    start = wrap(as_phase(*definition, start));
  }
  checked->marks_debuts = true;
  return checked;
}

Seconds own_time_in_checks() {
  return time_in_checks;
}

// A decision that fails ahead of its time is made again, and must then fail again.
grid::LoopCheck loop_check_by(std::shared_ptr<StateGuard> guard,
                              std::shared_ptr<ProvedSlip> proved) {
  const auto check = [guard, proved = std::move(proved)](const grid::LoopInput& input,
                                                         const grid::Decision& decision) {
    if (const auto fault = proved->fault()) throw grid::ProgramError(fault->kind(), fault->what());
    const grid::InCall in_call({.function = "the loop", .step = input.step});
    try {
      thread_local std::uint64_t draws = 0, unseeded = 0;
      guard->check_decision(input, decision, std::exchange(draws, own_draws()) != own_draws(),
                            std::exchange(unseeded, own_unseeded_draws()) != own_unseeded_draws());
    } catch (const Error& error) {
      proved->note(error);
      grid::rethrow_from(*grid::own_call(), "failed");
    }
  };
  const auto confirm = [guard](std::span<const grid::Foreseen> decisions) -> std::size_t {
    if (decisions.empty()) return 0;
    const grid::InCall in_call({.function = "the loop", .step = decisions.front().step});
    return guard->confirm(decisions);
  };
  return {check, std::bind_front(&StateGuard::begin_decision, std::move(guard)), confirm};
}

}  // namespace bellows::node
