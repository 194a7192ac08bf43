#include "grid/check/check_mode.hpp"

#include <algorithm>
#include <exception>
#include <string>
#include <utility>

#include "base/check.hpp"
#include "grid/check/box_check.hpp"
#include "grid/check/rehearsal.hpp"
#include "grid/in_copy.hpp"
#include "grid/tile/blueprint.hpp"
#include "grid/tile/edges.hpp"

namespace bellows::grid {
namespace {

constexpr std::size_t kSampledBoxes = 2;

/// Gives what it produced.
Rehearsal::Outcome check_kernel(const Definition& definition, const PhaseSpec& phase,
                                KernelContext& real) {
  Rehearsal::Outcome expected = Rehearsal(definition, phase, real, {}).run();
  const Rehearsal::Outcome again = Rehearsal(definition, phase, real, {}).run();
  if (again != expected) throw unrepeatable(expected, again);

  const auto differs = [&](const Poison& poison) {
    try {
      return Rehearsal(definition, phase, real, poison).run() != expected;
    } catch (const std::exception&) {
      return true;
    }
  };
  if (real.box != real.whole) {
    Rehearsal(definition, phase, real, kPoisonForWrites).run();
    if (std::ranges::none_of(kPoisons, differs)) return expected;  // In all fields at once.
  }
  const auto notices = [&](std::uint32_t field, Poison::Place place) {
    return std::ranges::any_of(kPoisons, [&](const Poison& poison) {
      return (place == Poison::Place::kBeyondHalo || poison.kind == Poison::Kind::kByte) &&
             differs(poison.in(field, place));
    });
  };
  const std::vector<Access> access = access_of(definition, phase);
  for (std::uint32_t field = 0; field < access.size(); ++field) {
    const FieldSpec& spec = definition.fields[field];
    if (access[field] == Access::kNone || spec.per_tile) continue;
    for (const auto place : {Poison::Place::kBeyondHalo, Poison::Place::kUnwrittenCells}) {
      if (notices(field, place)) throw accusation(definition, phase, real, field, place);
    }
  }
  return expected;
}

Kernel checked_kernel(std::shared_ptr<const Definition> definition, PhaseSpec phase,
                      std::function<bool(KernelContext&, std::uint64_t)> confirm) {
  return [definition = std::move(definition), phase = std::move(phase),
          confirm = std::move(confirm)](KernelContext& real) {
    const Findings hash = run_check([&] {
      const Rehearsal::Outcome outcome = check_kernel(*definition, phase, real);
      if (phase.any_box) {
        check_boxes(*definition, phase, real, kSampledBoxes,
                    [&](KernelContext& box) { check_kernel(*definition, phase, box); });
      }
      return Findings{hash_of(outcome)};
    });
    // A copy's hash may be wrong for want of files.
    if (confirm && !confirm(real, hash.at(0)) &&
        !confirm(real, hash_of(check_kernel(*definition, phase, real))))
      throw hidden_state("in a process that had run only main()");
    fill_edges(*definition, halos_of(*definition, {&phase, 1}), real);
    phase.kernel(real);
  };
}

}  // namespace

std::shared_ptr<const Definition> with_checks(std::shared_ptr<const Definition> definition,
                                              const Bystander& bystander) {
  auto checked = std::make_shared<Definition>(*definition);
  checked->edges.clear();  // They too must be rehearsed before they touch the real tile.
  for (Kernel& start : checked->starts) {
    start = checked_kernel(definition, as_phase(*definition, start), nullptr);
  }
  for (std::uint32_t id = 0; id < checked->phases.size(); ++id) {
    const PhaseSpec& phase = definition->phases[id];
    const auto confirm = [=](KernelContext& real, std::uint64_t hash) {
      return !bystander ||
             bystander(id, FrozenInput(*definition, definition->phases[id], real), hash);
    };
    checked->phases[id].kernel = checked_kernel(definition, phase, confirm);
  }
  checked->is_in_check_mode = true;
  return checked;
}

}  // namespace bellows::grid
