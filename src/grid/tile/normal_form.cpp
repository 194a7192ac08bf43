#include "grid/tile/normal_form.hpp"

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "grid/tile/word_search.hpp"

namespace bellows::grid {
namespace {

constexpr std::uint32_t kNegativeFloatNan = 0xffc0'0000;
constexpr std::uint64_t kNegativeDoubleNan = 0xfff8'0000'0000'0000;

template <class Word>
void clear_signs(std::span<std::byte> values, Word negative_nan) {
  const Word positive_nan = negative_nan & ~Word{0} >> 1;
  for (std::size_t at = 0; at + sizeof(Word) <= values.size(); at += sizeof(Word)) {
    if (std::memcmp(&values[at], &negative_nan, sizeof(Word)) == 0)
      std::memcpy(&values[at], &positive_nan, sizeof(Word));
  }
}

/// False if they are not real numbers.
bool normalise_numbers(std::string_view number, std::span<std::byte> values) {
  if (number == "f32") clear_signs(values, kNegativeFloatNan);
  if (number == "f64") clear_signs(values, kNegativeDoubleNan);
  return number == "f32" || number == "f64";
}

const std::vector<CellType>& members_of(const CellType& type) {
  return type.members.empty() ? type.hidden_reals : type.members;
}

/// `first` is where one value of that type begins.
void normalise_members(const CellType& type, std::byte* first) {
  std::size_t items = 1;
  for (const std::size_t length : type.dims) items *= length;
  const std::vector<CellType>& members = members_of(type);
  if (normalise_numbers(type.number, {first, items * type.bytes}) || members.empty()) return;
  for (std::size_t item = 0; item < items; ++item) {
    for (const CellType& member : members)
      normalise_members(member, first + item * type.bytes + member.offset);
  }
}

/// The real numbers in a field's values.
class Reals {
 public:
  explicit Reals(const FieldSpec& field) {
    note(field.type);
    if (!exist()) note(field.cell, field.value_bytes());
  }

  bool exist() const { return has_floats_ || has_doubles_; }

  /// Most rows have none, which a search for the upper word of one shows quickly.
  bool may_be_negative_nans(const Rows& rows) const {
    return is_packed_ || (has_floats_ && has_word(rows, kNegativeFloatNan)) ||
           (has_doubles_ && has_word(rows, kNegativeDoubleNan >> 32));
  }

 private:
  void note(std::string_view number) {
    has_floats_ |= number == "f32";
    has_doubles_ |= number == "f64";
  }

  /// `places` has every bit that is set in an offset or a size on the way to the type.
  void note(const CellType& type, std::size_t places) {
    places |= type.offset | type.bytes;
    note(type.number);
    is_packed_ |= type.number.starts_with('f') && places % sizeof(float) != 0;
    for (const CellType& member : members_of(type)) note(member, places);
  }

  bool has_floats_ = false;
  bool has_doubles_ = false;
  bool is_packed_ = false;  ///< Some may lie across words.
};

void clear_signs(const FieldSpec& field, std::span<std::byte> values) {
  if (normalise_numbers(field.type, values)) return;
  const std::size_t each = field.value_bytes();
  for (std::size_t at = 0; at + each <= values.size(); at += each)
    normalise_members(field.cell, &values[at]);
}

void normalise(const FieldSpec& field, const Reals& reals, const Rows& rows) {
  const bool may_have_nans = reals.may_be_negative_nans(rows);
  if (!may_have_nans && field.clear_padding == nullptr) return;
  for (std::size_t nth = 0; nth < rows.count; ++nth) {
    const Rows row{rows.first + nth * rows.pitch, rows.bytes};
    if (field.clear_padding != nullptr)
      field.clear_padding(row.first, row.bytes / field.value_bytes());
    if (may_have_nans && reals.may_be_negative_nans(row))
      clear_signs(field, {row.first, row.bytes});
  }
}

bool may_hide_reals(const CellType& type) {
  return type.may_hide_more_reals || std::ranges::any_of(type.members, may_hide_reals);
}

}  // namespace

bool may_cut_tiles(const Definition& definition, const PhaseSpec& phase) {
  const auto hides = [&](std::uint32_t field) {
    return may_hide_reals(definition.fields[field].cell);
  };
  const auto writes_such = [&](const FieldUse& use) {
    return use.access > Access::kRead && hides(use.field);
  };
  return phase.any_box && std::ranges::none_of(phase.uses, writes_such) &&
         std::ranges::none_of(phase.appends, hides);
}

void normalise(const FieldSpec& field, std::span<std::byte> values) {
  if (!values.empty()) normalise(field, Reals(field), {values.data(), values.size()});
}

void normalise(const FieldSpec& field, const ArrayShape& shape, std::byte* array, const Box& box) {
  const Reals reals(field);
  if (!reals.exist() && field.clear_padding == nullptr) return;
  Box first_rows = box;
  first_rows.upper[1] = box.lower[1] + 1;
  const auto count = static_cast<std::size_t>(box.size(1));
  shape.for_each_row(first_rows, [&](Index row) {
    normalise(field, reals, {array + row, shape.row_bytes(box), count, shape.row_pitch()});
  });
}

void normalise_doubles(std::span<std::byte> values) {
  clear_signs(values, kNegativeDoubleNan);
}

}  // namespace bellows::grid
