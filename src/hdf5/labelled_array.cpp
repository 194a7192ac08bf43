#include "hdf5/labelled_array.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "grid/labels.hpp"

namespace bellows {
namespace hdf5 {
namespace {

std::unique_ptr<ArrayFile> open_file(const std::string& path) {
  if (!is_classic_netcdf(path)) return open_hdf5(path);
  return open_classic_netcdf(path);
}

/// Moves `place` to where its links lead, and opens the file there.
std::unique_ptr<ArrayFile> open_home(Place& place) {
  auto file = open_file(place.path);
  const auto target = file->target_of(place.name);
  if (!target) return file;
  place = *target;
  return open_file(place.path);
}

Variable find_numbers(const ArrayFile& file, const std::string& name) {
  constexpr std::size_t kMostNames = 12;
  if (!file.has(name)) {
    std::vector<std::string> names = file.names();
    if (names.size() > kMostNames) {
      names.resize(kMostNames);
      names.emplace_back("...");
    }
    throw Error("it doesn't exist; the file has [{}]", fmt::join(names, ", "));
  }
  Variable variable = file.describe(name);
  if (variable.type.empty()) throw Error("it does not hold numbers");
  return variable;
}

std::optional<std::size_t> find_members(const Variable& variable, std::optional<Index> member) {
  const auto found =
      std::ranges::find(variable.dimensions, grid::kMemberAxisName, &Dimension::name);
  if (!member || found == variable.dimensions.end()) return std::nullopt;
  if (*member < 0 || *member >= found->size)
    throw Error("it has no member {} (from 0), but only {}", *member, found->size);
  return found - variable.dimensions.begin();
}

}  // namespace

LabelledArray::LabelledArray(Hdf5Dataset dataset, std::optional<int> rank, Form form,
                             MemberChoice choice)
    : dataset_(std::move(dataset)),
      place_{dataset_.path, dataset_.name},
      file_(open_home(place_)),
      variable_(find_numbers(*file_, place_.name)),
      encoding_(variable_),
      member_dimension_(find_members(variable_, dataset_.member)),
      axes_(axes_of_a_member(rank, form)),
      units_(variable_.units()),
      unit_factor_(unit_factor(units_, dataset_.units)) {
  if (member_dimension_ && dataset_.member) {
    member_place_ =
        place_of_member(*file_, variable_.dimensions[*member_dimension_], *dataset_.member, choice);
  }
}

Axes LabelledArray::axes_of_a_member(std::optional<int> rank, Form form) const {
  if (!member_dimension_) {
    const auto unchosen = find_members(variable_, 0);
    if (unchosen && variable_.shape()[*unchosen] > 1 &&
        (!rank || std::ssize(variable_.dimensions) > *rank))
      throw Error("it has {} members; say which to read", variable_.shape()[*unchosen]);
    return axes_of(*file_, place_.name, variable_, rank, form);
  }
  Variable one = variable_;
  one.dimensions.erase(one.dimensions.begin() + static_cast<std::ptrdiff_t>(*member_dimension_));
  Axes axes = axes_of(*file_, place_.name, one, rank, form);
  for (std::size_t& dimension : axes.dimensions)
    dimension += dimension >= *member_dimension_ ? 1 : 0;
  return axes;
}

std::optional<Index> LabelledArray::members() const {
  if (!member_dimension_) return std::nullopt;
  return variable_.dimensions[*member_dimension_].size;
}

std::vector<Index> LabelledArray::extent() const {
  std::vector<Index> sizes;
  for (const InputAxis& axis : axes()) sizes.push_back(axis.size);
  return sizes;
}

bool LabelledArray::holds_integers() const {
  return encoding_.gives_integers() && unit_factor_ == std::trunc(unit_factor_);
}

bool LabelledArray::is_plainly(const std::string& type) const {
  return variable_.type == type && encoding_.is_plain() && unit_factor_ == 1 && !dataset_.missing;
}

void LabelledArray::check_whole() const {
  file_->check_whole(place_.name);
  const std::vector<Index> shape = variable_.shape();
  if (!encoding_.is_in_doubt() || shape.empty() || std::ranges::count(shape, 0) > 0) return;
  constexpr Index kBlockCells = 1 << 20;
  std::vector<Index> first(shape.size(), 0), block = shape, size = shape;
  Index cells = shape.back();
  for (std::size_t d = shape.size() - 1; d-- > 0; cells *= block[d])
    block[d] = std::clamp<Index>(kBlockCells / cells, 1, shape[d]);
  std::optional<int> seen;
  while (first[0] < shape[0]) {
    for (std::size_t d = 0; d < shape.size(); ++d)
      size[d] = std::min(block[d], shape[d] - first[d]);
    const std::vector<Number> stored = file_->read(place_.name, first, size);
    for (std::size_t at = 0; at < stored.size(); at += shape.back())
      encoding_.check_row(std::span(stored).subspan(at, shape.back()), seen);
    for (std::size_t d = shape.size() - 1; (first[d] += block[d]) >= shape[d] && d > 0; --d)
      first[d] = 0;
  }
}

void LabelledArray::verify() const {
  file_->verify(place_.name);
  for (const Dimension& dimension : variable_.dimensions) {
    for (const std::string& coordinates : dimension.coordinates) file_->verify(coordinates);
  }
}

Number LabelledArray::value_of(Number stored, const Triple& cell) const {
  const char* why = encoding_.why_missing(stored);
  if (dataset_.missing && (why != nullptr || std::isnan(stored))) return *dataset_.missing;
  if (why != nullptr) {
    throw Error("cell {} is missing, as its {:g} is {}; give such cells a value",
                fmt::join(cell.begin(), cell.begin() + std::ssize(axes()), ","),
                static_cast<double>(stored), why);
  }
  const Number value = encoding_.value_of(stored);
  return unit_factor_ == 1 ? value : static_cast<double>(value) * unit_factor_;
}

std::vector<Number> LabelledArray::read(const Box& box) const {
  const std::size_t rank = variable_.dimensions.size();
  std::vector<Index> first(rank, 0), size(rank, 1);
  if (member_dimension_) first[*member_dimension_] = member_place_;
  for (int a = 0; a < 3; ++a) {
    const Index cells = a < std::ssize(axes()) ? axes()[a].size : 1;
    if (box.lower[a] < 0 || box.size(a) < 1 || box.upper[a] > cells)
      throw Error("it has no cells from {} to {}", box.lower, box.upper);
    if (a >= std::ssize(axes())) continue;
    first[axes_.dimensions[a]] = axes()[a].is_reversed ? cells - box.upper[a] : box.lower[a];
    size[axes_.dimensions[a]] = box.size(a);
  }
  const std::vector<Number> stored = file_->read(place_.name, first, size);

  Triple stride{};
  Index origin = 0;  // Where cell 0,0,0 would be in `stored`.
  for (int a = 0; a < std::ssize(axes()); ++a) {
    stride[a] = axes()[a].is_reversed ? -1 : 1;
    for (std::size_t d = axes_.dimensions[a] + 1; d < rank; ++d) stride[a] *= size[d];
    origin -= stride[a] * (axes()[a].is_reversed ? box.upper[a] - 1 : box.lower[a]);
  }
  std::vector<Number> values;
  values.reserve(stored.size());
  box.for_each([&](Index i, Index j, Index k) {
    values.push_back(
        value_of(stored[origin + i * stride[0] + j * stride[1] + k * stride[2]], {i, j, k}));
  });
  return values;
}

}  // namespace hdf5

InputArray::InputArray(const Hdf5Dataset& dataset, std::optional<int> rank) {
  hdf5::about(dataset, [&] {
    array_ = std::make_shared<hdf5::LabelledArray>(dataset, rank);
    array_->check_whole();
  });
}

InputArray InputArray::table(const Hdf5Dataset& dataset) {
  InputArray table;
  hdf5::about(dataset, [&] {
    table.array_ = std::make_shared<hdf5::LabelledArray>(dataset, 2, hdf5::Form::kTable);
    table.array_->check_whole();
  });
  return table;
}

const std::vector<InputAxis>& InputArray::axes() const {
  return array_->axes();
}
std::vector<Index> InputArray::extent() const {
  return array_->extent();
}
const std::string& InputArray::stated_units() const {
  return array_->stated_units();
}

bool InputArray::is_export() const {
  return array_->is_export();
}

void InputArray::verify() const {
  hdf5::about(array_->dataset(), [&] { array_->verify(); });
}

std::vector<double> InputArray::read(const Box& box) const {
  const auto values = hdf5::about(array_->dataset(), [&] { return array_->read(box); });
  return {values.begin(), values.end()};
}

std::vector<Index> extent_of(const Hdf5Dataset& dataset) {
  return hdf5::about(dataset, [&] { return hdf5::LabelledArray(dataset, {}).extent(); });
}

std::optional<DatasetShapes> datasets_in(const std::string& path) {
  if (!hdf5::is_classic_netcdf(path) && !hdf5::is_hdf5(path)) return std::nullopt;
  try {
    const auto file = hdf5::open_file(path);
    DatasetShapes shapes;
    for (const std::string& name : file->names()) {
      const hdf5::Variable variable = file->outline(name);
      if (!variable.type.empty()) shapes[name] = variable.shape();
    }
    return shapes;
  } catch (const Error& error) {
    throw Error("cannot read {}: {}", path, error.what());
  }
}

}  // namespace bellows
