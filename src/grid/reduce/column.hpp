#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/types.hpp"
#include "bellows/detail/definition.hpp"

namespace bellows::grid {

/// A reduction's elements as a program sees them: doubles or 64-bit integers.
using ReductionValues = AlignedBytes;

/// What a tile's partial holds before its kernel runs.
ReductionValues identity_of(const ReductionSpec& spec);

/// Of its result: those of all members, and then each one's own if it keeps them.
inline std::size_t elements_of(const ReductionSpec& spec) {
  return spec.size * (1 + spec.members);
}

/// One reduction over some of the tiles, in a form that merges exactly.
class Column {
 public:
  Column(const ReductionSpec& spec, const ReductionValues& partial, Index member = 0);

  /// From what the three accessors gave. Gives nothing if they do not fit together.
  static std::optional<Column> restore(std::uint32_t kind, std::uint32_t size, Bytes values);

  std::uint32_t kind() const { return static_cast<std::uint32_t>(kind_); }
  std::uint32_t size() const { return size_; }
  const Bytes& values() const { return values_; }

  bool is_like(const Column& other) const { return kind_ == other.kind_ && size_ == other.size_; }
  bool is_of(const ReductionSpec& spec) const {
    return kind_ == kind_of(spec) && size_ == elements_of(spec);
  }

  /// `other` must be like this one.
  void merge(const Column& other);

  /// This must be a column of `spec`.
  ReductionValues result(const ReductionSpec& spec) const;

 private:
  /// All but the first hold 64-bit integers. A double's is a key that sorts as the double does.
  enum class Kind : std::uint32_t { kExactSum, kWrappingSum, kMin, kMax };

  Column(Kind kind, std::uint32_t size, Bytes values)
      : kind_(kind), size_(size), values_(std::move(values)) {}

  static Kind kind_of(const ReductionSpec& spec);

  Kind kind_;
  std::uint32_t size_;
  Bytes values_;
};

}  // namespace bellows::grid
