#include "hdf5/encoding.hpp"

#include <cmath>

#include "base/check.hpp"

namespace bellows::hdf5 {
namespace {

/// An attribute of `count` numbers, or of any count if that is zero. It has none if it is absent.
Attribute numbers_of(const Variable& variable, const std::string& name, std::size_t count) {
  const auto found = variable.attributes.find(name);
  if (found == variable.attributes.end()) return {};
  const std::size_t size = found->second.numbers.size();
  if (size == 0) throw Error("its {} is not stored as a number; make it one", name);
  if (count != 0 && size != count)
    throw Error("its {} has {} numbers, and should have {}", name, size, count);
  return found->second;
}

}  // namespace

Encoding::Encoding(const Variable& variable) : type_(variable.type) {
  const int bits = std::stoi(type_.substr(1));
  const std::string is_unsigned = lower_case(variable.text("_Unsigned"));
  if (type_[0] == 'i' && is_unsigned == "true") wrap_ = std::ldexp(1.0L, bits);
  if (type_[0] == 'u' && is_unsigned == "false") wrap_ = -std::ldexp(1.0L, bits);

  const Attribute scale = numbers_of(variable, "scale_factor", 1);
  const Attribute offset = numbers_of(variable, "add_offset", 1);
  for (const Number number : scale.numbers) scale_ = static_cast<double>(number);
  for (const Number number : offset.numbers) offset_ = static_cast<double>(number);
  if (scale_ == 0 || !std::isfinite(scale_) || !std::isfinite(offset_))
    throw Error("its scale_factor is {} and its add_offset {}, which give no values", scale_,
                offset_);
  // Values have the type of these attributes, if that can hold the stored numbers.
  unpacks_to_float_ = (scale.type == "f32" || offset.type == "f32") && scale.type != "f64" &&
                      offset.type != "f64" && (bits <= 16 || type_ == "f32");

  using enum Mark::Test;
  const auto mark_each = [&](const char* name, std::size_t count, Mark::Test test,
                             const char* why) {
    const Attribute attribute = numbers_of(variable, name, count);
    for (const Number number : attribute.numbers) add_mark(attribute, number, test, why);
  };
  mark_each("_FillValue", 1, kEqual, "the _FillValue");
  mark_each("missing_value", 0, kEqual, "the missing_value");
  mark_each("valid_min", 1, kBelow, "below the valid_min");
  mark_each("valid_max", 1, kAbove, "above the valid_max");
  if (const Attribute range = numbers_of(variable, "valid_range", 2); !range.numbers.empty()) {
    add_mark(range, range.numbers[0], kBelow, "below the valid_range");
    add_mark(range, range.numbers[1], kAbove, "above the valid_range");
  }
  if (variable.has_netcdf_fill && wrap_ == 0 && !variable.attributes.contains("_FillValue"))
    add_mark({.type = type_}, netcdf_fill(type_), kEqual, "NetCDF's default _FillValue");
}

void Encoding::add_mark(const Attribute& attribute, Number number, Mark::Test test,
                        const char* why) {
  if (std::isnan(number)) return;
  // A mark is in the terms of the stored numbers, unless it is a real bound on packed integers.
  const bool is_unpacked =
      is_packed() && test != Mark::Test::kEqual && attribute.type[0] == 'f' && type_[0] != 'f';
  if (type_ == "f32") number = static_cast<float>(number);
  marks_.push_back({test, is_unpacked ? number : with_true_sign(number), is_unpacked, why});
}

Number Encoding::with_true_sign(Number stored) const {
  const bool has_wrapped = wrap_ > 0 ? stored < 0 : wrap_ < 0 && stored >= -wrap_ / 2;
  return has_wrapped ? stored + wrap_ : stored;
}

Number Encoding::value_of(Number stored) const {
  const Number number = with_true_sign(stored);
  if (!is_packed()) return number;
  if (!unpacks_to_float_) return static_cast<double>(number) * scale_ + offset_;
  return static_cast<float>(number) * static_cast<float>(scale_) + static_cast<float>(offset_);
}

const char* Encoding::why_missing(Number stored) const {
  for (const Mark& mark : marks_) {
    const Number number = mark.is_unpacked ? value_of(stored) : with_true_sign(stored);
    const bool is_marked = mark.test == Mark::Test::kEqual   ? number == mark.number
                           : mark.test == Mark::Test::kBelow ? number < mark.number
                                                             : number > mark.number;
    if (is_marked) return mark.why;
  }
  return nullptr;
}

bool Encoding::gives_integers() const {
  return type_[0] != 'f' && scale_ == std::trunc(scale_) && offset_ == std::trunc(offset_);
}

}  // namespace bellows::hdf5
