#pragma once

#include <string>
#include <vector>

#include "hdf5/array_file.hpp"

namespace bellows::hdf5 {

/// How a variable's stored numbers stand for its values, by the attributes of the NetCDF and CF
/// conventions.
class Encoding {
 public:
  /// Throws if one of those attributes makes no sense.
  explicit Encoding(const Variable& variable);

  Number value_of(Number stored) const;

  /// What marks this number as no value, in words that follow "it is". Null if it is one.
  const char* why_missing(Number stored) const;

  /// Whether every number stands for itself.
  bool is_plain() const { return !is_packed() && wrap_ == 0 && marks_.empty(); }
  bool gives_integers() const;

 private:
  struct Mark {
    enum class Test { kEqual, kBelow, kAbove } test;
    Number number;
    bool is_unpacked;  ///< It is compared with the value, and not with the stored number.
    const char* why;
  };

  bool is_packed() const { return scale_ != 1 || offset_ != 0; }
  Number with_true_sign(Number stored) const;
  void add_mark(const Attribute& attribute, Number number, Mark::Test test, const char* why);

  std::string type_;
  Number wrap_ = 0;  ///< Added to an integer that was stored with the other signedness.
  double scale_ = 1;
  double offset_ = 0;
  bool unpacks_to_float_ = false;
  std::vector<Mark> marks_;
};

}  // namespace bellows::hdf5
