#include "grid/frames.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/check.hpp"
#include "bellows/detail/bytes.hpp"
#include "grid/slip.hpp"

namespace bellows::grid {
namespace {

/// `frames_of` gives zero for a field that is no set of frames.
template <class Fields, class FramesOf>
std::vector<std::uint32_t> pieces_among(const Fields& fields, std::uint32_t field,
                                        FramesOf frames_of) {
  std::vector<std::uint32_t> pieces(frames_of(fields[field]));
  if (pieces.empty()) return {field};
  auto first = static_cast<std::uint32_t>(fields.size());
  for (std::uint32_t earlier = 0; earlier < field; ++earlier) first += frames_of(fields[earlier]);
  std::iota(pieces.begin(), pieces.end(), first);
  return pieces;
}

bool is_empty(const Halo& halo) {
  for (int d = 0; d < 3; ++d) {
    if (halo.reach(d, -1) != 0 || halo.reach(d, 1) != 0) return false;
  }
  return true;
}

void validate_set(const Definition& definition, std::uint32_t id) {
  const FieldSpec& set = definition.fields[id];
  const auto refusal = [&](std::string_view what) {
    return Error("{} the frames '{}', which have no halo: load a frame into a field first", what,
                 set.name);
  };
  if (set.margin && !is_empty(*set.margin)) throw refusal("a margin is given for");
  if (std::ranges::count(definition.edges, id, &EdgeSpec::field) > 0)
    throw refusal("an edge is given for");
  for (const PhaseSpec& phase : definition.phases) {
    for (const FieldUse& use : phase.uses) {
      if (use.field == id && !is_empty(use.halo))
        throw refusal(fmt::format("phase '{}' reads beyond the tile in", phase.name));
    }
    for (const auto& [first, second] : phase.swaps) {
      if (first == id || second == id)
        throw Error("phase '{}' swaps the frames '{}': only fields can be", phase.name, set.name);
    }
  }
}

}  // namespace

void validate_frames(const Definition& definition) {
  Index all = 0;
  for (std::uint32_t id = 0; id < definition.fields.size(); ++id) {
    const FieldSpec& set = definition.fields[id];
    if (!set.frames) continue;
    if (*set.frames < 1 || *set.frames > kMaxFrames - all) {
      throw Error("'{}' has {} frames: it needs at least 1, and a program may have {} in all",
                  set.name, *set.frames, kMaxFrames);
    }
    all += *set.frames;
    validate_set(definition, id);
  }
}

std::vector<std::uint32_t> pieces_of(const Definition& definition, std::uint32_t field) {
  return pieces_among(definition.fields, field,
                      [](const FieldSpec& spec) { return spec.frames.value_or(0); });
}

std::vector<std::uint32_t> pieces_of(const wire::Schema& schema, std::uint32_t field) {
  if (std::cmp_greater_equal(field, schema.fields_size()))
    throw Error("there is no field {}", field);
  return pieces_among(schema.fields(), field, [](const wire::FieldSchema& listed) {
    if (listed.frames() > kMaxFrames) throw Error("the job's schema is damaged: too many frames");
    return listed.frames();
  });
}

std::uint32_t field_of_piece(const wire::Schema& schema, std::uint32_t piece) {
  const auto fields = static_cast<std::uint32_t>(schema.fields_size());
  if (piece < fields && schema.fields(static_cast<int>(piece)).frames() == 0) return piece;
  for (std::uint32_t field = 0, rest = piece - fields; piece >= fields && field < fields; ++field) {
    const std::uint32_t frames = schema.fields(static_cast<int>(field)).frames();
    if (rest < frames) return field;
    rest -= frames;
  }
  throw Error("there is no field {}", piece);
}

std::string name_frame(const Definition& definition, const PhaseSpec& phase,
                       std::optional<Index> frame) {
  bool has_frames = false;
  for (const FieldUse& use : phase.uses) {
    const FieldSpec& set = definition.fields[use.field];
    if (!set.frames) continue;
    has_frames = true;
    if (!frame) {
      throw breach(
          fmt::format("it ran phase '{}' without saying which frame of '{}' that is to use",
                      phase.name, set.name));
    }
    if (*frame < 0 || *frame >= *set.frames) {
      throw breach(fmt::format("it ran phase '{}' on frame {} (from 0), but '{}' has only {}",
                               phase.name, *frame, set.name, *set.frames));
    }
  }
  if (!frame) return "";
  if (has_frames) return detail::to_bytes(*frame);
  throw breach(
      fmt::format("it gave a frame to phase '{}', which stores and loads none", phase.name));
}

Index frame_in(const Definition& definition, std::string_view globals) {
  globals.remove_prefix(std::min(globals.size(), definition.first_globals.size()));
  return globals.size() == sizeof(Index) ? detail::from_bytes<Index>(globals) : 0;
}

}  // namespace bellows::grid
