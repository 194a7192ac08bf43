#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <vector>

#include "bellows/detail/definition.hpp"

namespace bellows::bindings {

/// The bytes of a record that belong to none of its members.
class Padding {
 public:
  Padding() = default;
  explicit Padding(const grid::CellType& record) : record_bytes_(record.bytes) {
    std::vector<bool> is_used(record.bytes);
    mark(record, is_used.begin());
    for (std::size_t at = 0; at < record.bytes; ++at) {
      if (!is_used[at]) gaps_.push_back({at, {}});
    }
  }

  /// From a record in which just the members' bits are set.
  explicit Padding(std::span<const std::byte> mask) : record_bytes_(mask.size()) {
    for (std::size_t at = 0; at < mask.size(); ++at) {
      if (mask[at] != ~std::byte{}) gaps_.push_back({at, mask[at]});
    }
  }

  bool exists() const { return !gaps_.empty(); }

  /// Zeroes it in so many records.
  void operator()(std::byte* records, std::size_t count) const {
    for (; count > 0 && exists(); --count, records += record_bytes_) {
      for (const auto& [at, kept] : gaps_) records[at] &= kept;
    }
  }

 private:
  struct Gap {
    std::size_t at;
    std::byte kept;  ///< The bits of a bit-field.
  };

  static void mark(const grid::CellType& type, std::vector<bool>::iterator first) {
    std::size_t items = 1;
    for (const std::size_t length : type.dims) items *= length;
    for (; items > 0; --items, first += static_cast<std::ptrdiff_t>(type.bytes)) {
      if (type.members.empty()) std::fill_n(first, type.bytes, true);
      for (const grid::CellType& member : type.members)
        mark(member, first + static_cast<std::ptrdiff_t>(member.offset));
    }
  }

  std::size_t record_bytes_ = 0;
  std::vector<Gap> gaps_;
};

}  // namespace bellows::bindings
