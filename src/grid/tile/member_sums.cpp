#include "grid/tile/member_sums.hpp"

#include <algorithm>
#include <cstring>

#include "base/check.hpp"
#include "bellows/detail/bytes.hpp"
#include "grid/frames.hpp"
#include "grid/tile/ghost_sums.hpp"
#include "grid/tile/normal_form.hpp"

namespace bellows::grid {
namespace {

/// With one for each member, the chain is full for a third of the rounds. More gain little.
Index chunks_of(const Definition& definition) {
  constexpr Index kFewest = 8;  // So that a tile's field may be much larger than a face.
  return std::max(kFewest, definition.member_count());
}

const FieldSpec& checked_spec(const Definition& definition, const SumInTransit& sum) {
  const auto sums_it = [&](const PhaseSpec& phase) { return phase.summed == sum.field; };
  if (sum.field >= definition.fields.size() || std::ranges::none_of(definition.phases, sums_it) ||
      sum.round < 0 || sum.round >= rounds_of_sum(definition)) {
    throw Error("the record of a sum over the members is damaged");
  }
  return definition.fields[sum.field];
}

}  // namespace

bool are_members_linked(const Definition& definition) {
  const auto is_sum = [](const PhaseSpec& phase) { return phase.summed != kNoId; };
  return definition.member_count() > 1 && std::ranges::any_of(definition.phases, is_sum);
}

void check_sums_over_members(const Definition& definition, const Tiling& tiling,
                             std::size_t most_bytes) {
  if (!are_members_linked(definition)) return;
  const Box largest{.upper = {tiling.thickest(0), tiling.thickest(1), tiling.thickest(2)}};
  for (const PhaseSpec& phase : definition.phases) {
    if (phase.summed == kNoId) continue;
    const FieldSpec& spec = definition.fields[phase.summed];
    const std::size_t bytes = points_of(spec, largest).cells() * spec.element_bytes;
    if (bytes / chunks_of(definition) < most_bytes) continue;
    throw Error(
        "a tile has {} MiB of '{}', and the most that can be summed over the members is {}: use "
        "smaller tiles (--tile)",
        bytes >> 20, spec.name, most_bytes * chunks_of(definition) >> 20);
  }
}

Index rounds_of_sum(const Definition& definition) {
  const Index links = definition.member_count() - 1;
  return links == 0 ? 1 : chunks_of(definition) + 2 * links;
}

Index round_in(const Definition& definition, std::string_view globals) {
  return frame_in(definition, globals);
}

std::optional<SumInTransit> SumInTransit::in(std::span<const std::byte> transit) {
  if (transit.size() != sizeof(SumInTransit)) return std::nullopt;
  return detail::from_bytes<SumInTransit>(
      {reinterpret_cast<const char*>(transit.data()), transit.size()});
}

SumRound::SumRound(const Definition& definition, SumInTransit sum, Index member,
                   std::span<const ArrayShape> shapes)
    : definition_(definition),
      sum_(sum),
      member_(member),
      last_member_(definition.member_count() - 1),
      spec_(checked_spec(definition, sum)),
      shape_(shapes[sum.field]) {}

template <class Visit>
void SumRound::for_each_run(Index chunk, Visit visit) const {
  const Index chunks = chunks_of(definition_);
  if (chunk < 0 || chunk >= chunks) return;
  const std::size_t value = spec_.value_bytes();
  const std::size_t values = shape_.bytes(shape_.own()) / value;
  const std::size_t row_bytes = shape_.row_bytes(shape_.own());
  const std::size_t end = values * (chunk + 1) / chunks * value;
  for (std::size_t at = values * chunk / chunks * value; at < end;) {
    const std::size_t bytes = std::min(end - at, row_bytes - at % row_bytes);
    visit(shape_.place_of_row(static_cast<Index>(at / row_bytes)) + at % row_bytes, bytes);
    at += bytes;
  }
}

std::size_t SumRound::bytes_of(Index chunk) const {
  std::size_t all = 0;
  for_each_run(chunk, [&](std::size_t, std::size_t bytes) { all += bytes; });
  return all;
}

// Addition commutes, but for the payloads of two NaNs, and those are alike on every node.
void SumRound::take(std::byte* array, std::string_view from_earlier,
                    std::string_view from_later) const {
  const Index rising = member_ > 0 ? rising_chunk() : -1;
  const Index falling = member_ < last_member_ ? falling_chunk() : -1;
  if (from_earlier.size() != bytes_of(rising) || from_later.size() != bytes_of(falling))
    throw Error("what one member has handed to another of '{}' does not fit", spec_.name);
  for_each_run(rising, [&](std::size_t at, std::size_t bytes) {
    add_values(spec_, array + at, from_earlier.substr(0, bytes));
    normalise(spec_, {array + at, bytes});
    from_earlier.remove_prefix(bytes);
  });
  for_each_run(falling, [&](std::size_t at, std::size_t bytes) {
    std::memcpy(array + at, from_later.data(), bytes);
    from_later.remove_prefix(bytes);
  });
}

Bytes SumRound::give(const std::byte* array, const Offset& towards) const {
  const Index chunk = towards == kToLaterMember ? rising_chunk() : falling_chunk();
  Bytes values;
  values.reserve(bytes_of(chunk));
  for_each_run(chunk, [&](std::size_t at, std::size_t bytes) {
    values.append(reinterpret_cast<const char*>(array + at), bytes);
  });
  return values;
}

AlignedBytes SumRound::transit() const {
  if (sum_.round + 1 == rounds_of_sum(definition_)) return {};
  const auto bytes = std::as_bytes(std::span(&sum_, 1));
  return {bytes.begin(), bytes.end()};
}

}  // namespace bellows::grid
