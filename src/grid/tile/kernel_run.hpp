#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/buffer.hpp"
#include "bellows/detail/definition.hpp"
#include "grid/drafts.hpp"
#include "grid/reduce/column.hpp"
#include "grid/reduce/partial.hpp"
#include "grid/tile/blueprint.hpp"
#include "grid/user_code.hpp"

namespace bellows::grid {

/// One field of one tile: its cells with their margin, or its list.
struct FieldData {
  Buffer cells;
  AlignedBytes list;
};

/// For these cells. See grid/tile/normal_form.hpp.
void normalise(const FieldSpec& field, const ArrayShape& shape, std::byte* array, const Box& box);

/// One run of a kernel on one tile. It lends the kernel what its phase declared, and nothing else.
class KernelRun final : public KernelContext {
 public:
  /// `phase` is null for the start kernels.
  KernelRun(const Blueprint& blueprint, const Blueprint::PhasePlan& plan, const PhaseSpec* phase,
            std::span<FieldData> fields, std::span<const ArrayShape> shapes);

  RawView read(std::uint32_t field) override;
  RawView write(std::uint32_t field) override;
  const AlignedBytes& read_list(std::uint32_t field) override;
  AlignedBytes& write_list(std::uint32_t field) override;
  void append(std::uint32_t field, std::int64_t order, std::string_view item) override;
  void send(std::uint32_t list, const Triple& cell, std::string_view item) override;
  std::byte* partial(std::uint32_t reduction) override;
  void emit(std::string_view line) override;
  const std::string& draft(FileKind kind, std::string_view name) override;

  /// Lends each field `arrays[of_field[field]]`, in place of its own array.
  void use_arrays(std::span<std::byte* const> arrays, std::span<const std::uint32_t> of_field) {
    arrays_ = arrays;
    array_of_field_ = of_field;
  }

  /// Puts the new values in place of the old.
  Partial settle();
  /// The same, and then makes the phase's swaps.
  Partial finish();

 private:
  void require(std::uint32_t field, bool per_tile, Access least) const;
  FieldData& destination(std::uint32_t field);
  RawView view(std::uint32_t field, FieldData& data, bool is_writing) const;
  void settle(std::uint32_t field);

  const Blueprint& blueprint_;
  const Blueprint::PhasePlan& plan_;
  const PhaseSpec* phase_;
  std::span<FieldData> fields_;
  std::span<const ArrayShape> shapes_;
  std::span<std::byte* const> arrays_;
  std::span<const std::uint32_t> array_of_field_;
  std::vector<FieldData> copies_;          ///< By field; empty if all changes are in place.
  std::vector<ReductionValues> partials_;  ///< In the phase's order.
  Output output_;
  Drafts drafts_;
};

}  // namespace bellows::grid
