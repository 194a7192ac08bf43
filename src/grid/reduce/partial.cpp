#include "grid/reduce/partial.hpp"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/hash.hpp"
#include "grid/drafts.hpp"
#include "grid/slip.hpp"
#include "grid/user_code.hpp"
#include "grid/validate.hpp"
#include "wire/output.hpp"
#include "wire/partial.pb.h"

namespace bellows::grid {
namespace {

std::size_t bytes_of(const std::vector<std::string>& lines) {
  std::size_t bytes = 0;
  for (const std::string& line : lines) bytes += line.size() + kLineOverheadBytes;
  return bytes;
}

}  // namespace

Partial::Partial(TileId tile, std::vector<Column> columns, std::vector<std::string> lines)
    : columns_(std::move(columns)), output_bytes_(bytes_of(lines)) {
  if (!lines.empty()) output_.emplace(tile, std::move(lines));
  bound_output();
}

void Partial::hold_to_long_stretch() {
  is_of_long_stretch_ = overflowed_ || !output_.empty();
  bound_output();
}

void Partial::add_seams(const std::string& field, std::uint64_t term) {
  if (term != 0 && (seams_[field] += term) == 0) seams_.erase(field);
}

void Partial::add_gathered(TileId tile, Bytes part) {
  if (part.empty()) return;
  gathered_bytes_ += part.size();
  mismatched_ |= !gathered_.emplace(tile, std::move(part)).second;
  bound_results();
}

void Partial::bound_results() {
  std::size_t bytes = gathered_bytes_;
  for (const Column& column : columns_) bytes += column.values().size();
  if (bytes <= kMaxPartialBytes) return;
  is_too_large_ = true;
  gathered_bytes_ = 0;
  columns_.clear();
  gathered_.clear();
}

void Partial::check_size() const {
  if (!is_too_large_) return;
  throw beyond_limit(
      fmt::format("the tiles together gave over {} MiB to one superstep's reductions or gather: "
                  "keep large results in fields",
                  kMaxPartialBytes >> 20));
}

void Partial::merge(const Partial& other) {
  mismatched_ |= other.mismatched_;
  merge_columns(other.columns_);
  for (const auto& [field, term] : other.seams_) add_seams(field, term);
  overflowed_ |= other.overflowed_;
  is_of_long_stretch_ |= other.is_of_long_stretch_;
  for (const auto& [tile, lines] : other.output_) add_lines(tile, lines);
  bound_output();
  is_too_large_ |= other.is_too_large_;
  for (const auto& [tile, part] : other.gathered_) add_gathered(tile, part);
  bound_results();
}

void Partial::merge_columns(const std::vector<Column>& columns) {
  if (columns.empty()) return;
  if (columns_.empty()) {
    columns_ = columns;
  } else if (std::ranges::equal(columns_, columns, &Column::is_like)) {
    for (std::size_t i = 0; i < columns.size(); ++i) columns_[i].merge(columns[i]);
  } else {
    mismatched_ = true;
  }
}

void Partial::add_lines(TileId tile, const std::vector<std::string>& lines) {
  if (lines.empty()) return;
  if (output_.emplace(tile, lines).second) {
    output_bytes_ += bytes_of(lines);
  } else {
    mismatched_ = true;  // A tile was counted twice.
  }
}

void Partial::bound_output() {
  overflowed_ |= output_bytes_ > (is_of_long_stretch_ ? kMaxBoxOutputBytes : kMaxOutputBytes);
  if (!overflowed_) return;
  output_.clear();
  output_bytes_ = 0;
}

std::vector<std::string> Partial::lines() const {
  if (overflowed_ && is_of_long_stretch_)
    throw too_much_output("the tiles of a phase with any_box()", kMaxBoxOutputBytes);
  if (overflowed_) throw too_much_output("the tiles together");
  if (!seams_.empty()) {
    throw Error(
        "two tiles differ on points of the staggered field '{}' that both of them hold: every "
        "kernel that changes it must compute the points at both ends of its tile, and alike",
        seams_.begin()->first);
  }
  std::vector<std::string> all;
  for (const auto& [tile, lines] : output_) all.insert(all.end(), lines.begin(), lines.end());
  return all;
}

std::uint64_t Partial::hash() const {
  if (is_identity()) return 0;
  const auto has_files = [](const auto& tile) {
    return std::ranges::any_of(tile.second,
                               [](std::string_view line) { return wire::is_file_record(line); });
  };
  if (std::ranges::none_of(output_, has_files)) return hash_bytes(encode());
  Partial rest = *this;
  rest.output_.clear();
  for (const auto& [tile, lines] : output_) rest.add_lines(tile, emitted_lines(lines));
  return rest.hash();
}

std::size_t Partial::rough_bytes() const {
  std::size_t bytes = output_bytes_ + gathered_bytes_;
  for (const Column& column : columns_) bytes += column.values().size();
  return bytes;
}

Bytes Partial::encode() const {
  wire::Partial message;
  for (const Column& column : columns_) {
    auto& encoded = *message.add_columns();
    encoded.set_kind(column.kind());
    encoded.set_size(column.size());
    encoded.set_values(column.values());
  }
  for (const auto& [tile, lines] : output_) {
    auto& encoded = *message.add_output();
    encoded.set_tile(tile);
    encoded.mutable_lines()->Add(lines.begin(), lines.end());
  }
  for (const auto& [field, term] : seams_) {
    auto& encoded = *message.add_seams();
    encoded.set_field(field);
    encoded.set_term(term);
  }
  for (const auto& [tile, part] : gathered_) {
    auto& encoded = *message.add_gathered();
    encoded.set_tile(tile);
    encoded.set_part(part);
  }
  message.set_is_too_large(is_too_large_);
  message.set_overflowed(overflowed_);
  message.set_is_of_long_stretch(is_of_long_stretch_);
  message.set_mismatched(mismatched_);
  return message.SerializeAsString();
}

std::optional<Partial> Partial::decode(std::string_view bytes) {
  wire::Partial message;
  if (bytes.size() > std::numeric_limits<int>::max() ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return std::nullopt;
  }
  Partial partial;
  for (auto& encoded : *message.mutable_columns()) {
    auto column =
        Column::restore(encoded.kind(), encoded.size(), std::move(*encoded.mutable_values()));
    if (!column) return std::nullopt;
    partial.columns_.push_back(std::move(*column));
  }
  for (const auto& encoded : message.seams()) partial.add_seams(encoded.field(), encoded.term());
  partial.mismatched_ = message.mismatched();
  partial.is_of_long_stretch_ = message.is_of_long_stretch();
  partial.overflowed_ = message.overflowed();
  for (const auto& encoded : message.output()) {
    partial.add_lines(encoded.tile(), {encoded.lines().begin(), encoded.lines().end()});
  }
  partial.bound_output();
  partial.is_too_large_ = message.is_too_large();
  for (auto& encoded : *message.mutable_gathered())
    partial.add_gathered(encoded.tile(), std::move(*encoded.mutable_part()));
  return partial;
}

}  // namespace bellows::grid
