#include "grid/reduce/partial.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <limits>
#include <utility>

#include "wire/partial.pb.h"

namespace bellows::grid {
namespace {

std::size_t bytes_of(const std::vector<std::string>& lines) {
  std::size_t bytes = 0;
  for (const std::string& line : lines) bytes += line.size() + 1;
  return bytes;
}

}  // namespace

Partial::Partial(TileId tile, std::vector<Column> columns, std::vector<std::string> lines)
    : columns_(std::move(columns)), output_bytes_(bytes_of(lines)) {
  if (!lines.empty()) output_.emplace(tile, std::move(lines));
  trim_output();
}

void Partial::merge(const Partial& other) {
  mismatched_ |= other.mismatched_;
  merge_columns(other.columns_);
  if (other.output_cut_ && (!output_cut_ || *other.output_cut_ < *output_cut_)) {
    output_cut_ = other.output_cut_;
  }
  for (const auto& [tile, lines] : other.output_) add_lines(tile, lines);
  trim_output();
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

// A part of the tiles overflows no earlier than all of them do, so the cut is the same in any
// order.
void Partial::trim_output() {
  while (!output_.empty()) {
    const auto last = std::prev(output_.end());
    const bool beyond_cut = output_cut_ && last->first >= *output_cut_;
    if (!beyond_cut && output_bytes_ <= kMaxOutputBytes) return;
    if (!beyond_cut) output_cut_ = last->first;
    output_bytes_ -= bytes_of(last->second);
    output_.erase(last);
  }
}

std::vector<std::string> Partial::lines() const {
  std::vector<std::string> all;
  for (const auto& [tile, lines] : output_) all.insert(all.end(), lines.begin(), lines.end());
  if (output_cut_) {
    all.push_back(fmt::format("(output dropped from tile {} on: a superstep may emit {} KiB)",
                              *output_cut_, kMaxOutputBytes >> 10));
  }
  return all;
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
  if (output_cut_) message.set_output_cut(*output_cut_);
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
  partial.mismatched_ = message.mismatched();
  if (message.has_output_cut()) partial.output_cut_ = message.output_cut();
  for (const auto& encoded : message.output()) {
    partial.add_lines(encoded.tile(), {encoded.lines().begin(), encoded.lines().end()});
  }
  partial.trim_output();
  return partial;
}

}  // namespace bellows::grid
