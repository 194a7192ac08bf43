#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/check.hpp"
#include "hdf5/axes.hpp"
#include "hdf5/encoding.hpp"
#include "hdf5/member_axis.hpp"

namespace bellows::hdf5 {

/// Calls `use`, and says in any error which dataset that was about.
auto about(const Hdf5Dataset& dataset, const auto& use) {
  try {
    return use();
  } catch (const Error& error) {
    throw Error("cannot read '{}' from {}: {}", dataset.name, dataset.path, error.what());
  }
}

/// What is behind InputArray and load(): a variable, with its encoding, axes and units applied.
class LabelledArray {
 public:
  LabelledArray(Hdf5Dataset dataset, std::optional<int> rank, Form form = Form::kGrid,
                MemberChoice choice = MemberChoice::kByNumber);

  const Hdf5Dataset& dataset() const { return dataset_; }
  const std::vector<InputAxis>& axes() const { return axes_.axes; }
  const std::string& stated_units() const { return units_; }
  std::vector<Index> extent() const;

  /// How many the dataset has, if Hdf5Dataset::member chooses among them. Otherwise none.
  std::optional<Index> members() const;

  bool holds_integers() const;

  /// Whether its values are stored just as a field of `type` holds them, so that none can be bad.
  bool is_plainly(const std::string& type) const;

  /// Throws unless all of its cells are there. Reads them only if its labels leave a doubt.
  void check_whole() const;
  void verify() const;
  bool is_export() const { return file_->is_export(); }

  /// With x varying fastest. Throws for a missing cell that nothing is to replace.
  std::vector<Number> read(const Box& box) const;

 private:
  Axes axes_of_a_member(std::optional<int> rank, Form form) const;
  Number value_of(Number stored, const Triple& cell) const;

  Hdf5Dataset dataset_;
  Place place_;  ///< Where any links lead.
  std::unique_ptr<ArrayFile> file_;
  Variable variable_;
  Encoding encoding_;
  std::optional<std::size_t> member_dimension_;
  Index member_place_ = 0;  ///< Along that dimension.
  Axes axes_;
  std::string units_;
  double unit_factor_;
};

}  // namespace bellows::hdf5
