#include "grid/reduce/column.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "base/check.hpp"
#include "grid/reduce/exact_sum.hpp"

namespace bellows::grid {
namespace {

using Word = std::int64_t;
constexpr Word kLeast = std::numeric_limits<Word>::min();
constexpr Word kGreatest = std::numeric_limits<Word>::max();

Word load(const void* words, std::size_t index) {
  Word word = 0;
  std::memcpy(&word, static_cast<const char*>(words) + index * sizeof word, sizeof word);
  return word;
}

/// Replaces each word by `change(word, index)`.
template <class Buffer, class Change>
void transform_words(Buffer& words, Change change) {
  for (std::size_t i = 0; i < words.size() / sizeof(Word); ++i) {
    const Word word = change(load(words.data(), i), i);
    std::memcpy(words.data() + i * sizeof word, &word, sizeof word);
  }
}

/// Turns a double's bits into an integer that sorts alike, with -0 below +0; and back again.
Word flip_negative(Word bits) {
  return bits < 0 ? bits ^ kGreatest : bits;
}

/// A NaN wins both a minimum and a maximum, so that it cannot go unnoticed.
Word key_of(Word bits, Combine combine) {
  if (!std::isnan(std::bit_cast<double>(bits))) return flip_negative(bits);
  return combine == Combine::kMin ? kLeast : kGreatest;
}

Word bits_of(Word key) {
  constexpr auto kNan = std::bit_cast<Word>(std::numeric_limits<double>::quiet_NaN());
  return key == kLeast || key == kGreatest ? kNan : flip_negative(key);
}

}  // namespace

ReductionValues identity_of(const ReductionSpec& spec) {
  ReductionValues values(spec.size * sizeof(Word));
  if (spec.combine == Combine::kSum) return values;
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  const bool min = spec.combine == Combine::kMin;
  const Word identity =
      spec.integer ? (min ? kGreatest : kLeast) : std::bit_cast<Word>(min ? kInfinity : -kInfinity);
  transform_words(values, [=](Word, std::size_t) { return identity; });
  return values;
}

Column::Kind Column::kind_of(const ReductionSpec& spec) {
  if (spec.combine == Combine::kSum) return spec.integer ? Kind::kWrappingSum : Kind::kExactSum;
  return spec.combine == Combine::kMin ? Kind::kMin : Kind::kMax;
}

Column::Column(const ReductionSpec& spec, const ReductionValues& partial, Index member)
    : kind_(kind_of(spec)), size_(static_cast<std::uint32_t>(elements_of(spec))) {
  BELLOWS_CHECK(partial.size() == spec.size * sizeof(Word));
  ReductionValues spread;
  if (spec.members > 0) {
    BELLOWS_CHECK(static_cast<std::size_t>(member) < spec.members);
    spread = identity_of({spec.combine, spec.integer, size_});
    std::ranges::copy(partial, spread.data());
    std::ranges::copy(partial, spread.data() + (1 + member) * partial.size());
  }
  const ReductionValues& all = spec.members > 0 ? spread : partial;
  if (kind_ == Kind::kExactSum) {
    values_ = exact_sums({reinterpret_cast<const double*>(all.data()), size_});
    return;
  }
  values_.assign(reinterpret_cast<const char*>(all.data()), all.size());
  if (spec.integer) return;
  transform_words(values_, [&](Word bits, std::size_t) { return key_of(bits, spec.combine); });
}

std::optional<Column> Column::restore(std::uint32_t kind, std::uint32_t size, Bytes values) {
  const auto known = static_cast<Kind>(kind);
  if (known > Kind::kMax) return std::nullopt;
  const bool valid = known == Kind::kExactSum ? valid_exact_sums(values, size)
                                              : values.size() == size * sizeof(Word);
  if (!valid) return std::nullopt;
  return Column(known, size, std::move(values));
}

void Column::merge(const Column& other) {
  BELLOWS_CHECK(is_like(other));
  if (kind_ == Kind::kExactSum) {
    values_ = add_exact_sums(values_, other.values_);
    return;
  }
  transform_words(values_, [kind = kind_, others = other.values_.data()](Word word, std::size_t i) {
    const Word theirs = load(others, i);
    if (kind == Kind::kMin) return std::min(word, theirs);
    if (kind == Kind::kMax) return std::max(word, theirs);
    return static_cast<Word>(static_cast<std::uint64_t>(word) + static_cast<std::uint64_t>(theirs));
  });
}

ReductionValues Column::result(const ReductionSpec& spec) const {
  BELLOWS_CHECK(is_of(spec));
  ReductionValues result(size_ * sizeof(Word));
  if (kind_ == Kind::kExactSum) {
    round_exact_sums(values_, {reinterpret_cast<double*>(result.data()), size_});
    return result;
  }
  transform_words(result, [&](Word, std::size_t i) {
    const Word word = load(values_.data(), i);
    return spec.integer ? word : bits_of(word);
  });
  return result;
}

}  // namespace bellows::grid
