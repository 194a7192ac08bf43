#include "grid/check/check_mode.hpp"

#include <algorithm>
#include <array>
#include <exception>
#include <string>
#include <utility>

#include "base/check.hpp"
#include "grid/check/rehearsal.hpp"
#include "grid/tile/blueprint.hpp"
#include "grid/tile/edges.hpp"

namespace bellows::grid {
namespace {

// As floating-point numbers these are a NaN, which survives any arithmetic, and a large number,
// which survives a comparison.
constexpr std::array kPoisonBytes{std::byte{0xff}, std::byte{0x47}};

void check_kernel(const Definition& definition, const PhaseSpec& phase, KernelContext& real) {
  const Rehearsal::Outcome expected = Rehearsal(definition, phase, real, {}).run();
  const Rehearsal::Outcome again = Rehearsal(definition, phase, real, {}).run();
  if (const auto differs = std::ranges::mismatch(expected, again).in1; differs != expected.end()) {
    throw Error("it is impure: two runs on the same input differed in {}", differs->first);
  }

  const auto notices = [&](std::uint32_t field, Poison::Place place) {
    return std::ranges::any_of(kPoisonBytes, [&](std::byte byte) {
      try {
        return Rehearsal(definition, phase, real, Poison{field, place, byte}).run() != expected;
      } catch (const std::exception&) {
        return true;
      }
    });
  };
  const std::vector<Access> access = access_of(definition, phase);
  for (std::uint32_t field = 0; field < access.size(); ++field) {
    const FieldSpec& spec = definition.fields[field];
    if (access[field] == Access::kNone || spec.per_tile) continue;
    for (const auto place : {Poison::Place::kBeyondHalo, Poison::Place::kUnwrittenCells}) {
      if (notices(field, place)) throw accusation(definition, phase, field, place);
    }
  }
}

Kernel checked_kernel(std::shared_ptr<const Definition> definition, PhaseSpec phase) {
  return [definition = std::move(definition), phase = std::move(phase)](KernelContext& real) {
    check_kernel(*definition, phase, real);
    fill_edges(*definition, halos_of(*definition, {&phase, 1}), real);
    phase.kernel(real);
  };
}

}  // namespace

std::shared_ptr<const Definition> with_checks(std::shared_ptr<const Definition> definition) {
  auto checked = std::make_shared<Definition>(*definition);
  checked->edges.clear();  // They too must be rehearsed before they touch the real tile.
  for (Kernel& start : checked->starts) {
    start = checked_kernel(definition, as_phase(*definition, start));
  }
  for (PhaseSpec& phase : checked->phases) phase.kernel = checked_kernel(definition, phase);
  checked->is_in_check_mode = true;
  return checked;
}

}  // namespace bellows::grid
