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

  /// Every part that a kernel has computed needs this, and soon. See grid/tile/normal_form.hpp.
  void normalise_cells(const Box& part);

  /// Gives what the kernel has made of a field in such a part, packed.
  void read_new_cells(std::uint32_t field, const Box& part, const TakePart& take);

  /// Puts the new values in place of the old.
  Partial settle();
  /// The same, and then makes the phase's swaps, and clears what it discards.
  Partial finish();

 private:
  void require(std::uint32_t field, bool per_tile, Access least) const;
  FieldData& destination(std::uint32_t field);
  std::byte* array_of(std::uint32_t field, FieldData& data) const;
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
  std::uint64_t lent_ = 0;  ///< Fields that a kernel has asked for. Several may share a bit.
  Output output_;
  Drafts drafts_;
};

}  // namespace bellows::grid
