#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.hpp"
#include "base/types.hpp"
#include "bellows/detail/definition.hpp"
#include "grid/tile/array_shape.hpp"

namespace bellows::grid {

/// A byte to put where a correct kernel cannot notice it. All other such places hold zeros.
struct Poison {
  enum class Place : std::uint8_t { kBeyondHalo, kUnwrittenCells };

  std::optional<std::uint32_t> field;  ///< None: in every field.
  std::optional<Place> place;          ///< None: in both.
  std::byte byte{};
};

/// How a rehearsal lays out its copies.
struct Stage {
  /// How many cells lie around each copy, beyond those that the real tile has. With none, a copy
  /// has the real strides, and there is spare room only before its first row and after its last.
  /// So it always is for a field whose layout is fixed.
  Index guard_cells = 4;
  bool forbids_stray_writes = true;
};

/// A run of a kernel on private copies of a tile, which leaves the tile as it was.
class Rehearsal final : public KernelContext {
 public:
  /// Everything that the kernel produced, by a name fit for a message.
  using Outcome = std::map<std::string, Bytes>;

  Rehearsal(const Definition& definition, const PhaseSpec& phase, KernelContext& real,
            const Poison& poison, const Stage& stage = {});

  /// Throws what the kernel throws, and Error if it wrote where it may not.
  Outcome run();

  RawView read(std::uint32_t field) override;
  RawView write(std::uint32_t field) override;
  const std::vector<std::byte>& read_list(std::uint32_t field) override;
  std::vector<std::byte>& write_list(std::uint32_t field) override;
  std::byte* partial(std::uint32_t reduction) override;
  void emit(std::string_view line) override;

 private:
  using Array = std::vector<std::byte>;

  struct Copy {
    ArrayShape shape;
    Array input;
    Array output;  ///< Unused if the field is updated in place.
  };

  ArrayShape shape_of(std::uint32_t field) const;
  Copy copy_of(std::uint32_t field) const;
  std::byte filler(std::uint32_t field, Poison::Place place) const;
  RawView view(std::uint32_t field, Array& array, bool is_writing) const;
  Array& destination(std::uint32_t field, Copy& copy) const;
  void check_writes(std::uint32_t field, Copy copy) const;
  Bytes take_result(std::uint32_t field, Copy& copy) const;

  const Definition& definition_;
  const PhaseSpec& phase_;
  KernelContext& real_;
  Poison poison_;
  Stage stage_;
  std::vector<Access> access_;
  std::vector<Halo> halos_;
  std::map<std::uint32_t, Copy> copies_;
  std::map<std::uint32_t, Array> partials_;
  Bytes output_;
};

/// A start kernel as a phase that updates everything and has no halos.
PhaseSpec as_phase(const Definition& definition, Kernel start);

/// What to say of a kernel that noticed poison in this place.
Error accusation(const Definition& definition, const PhaseSpec& phase, std::uint32_t field,
                 Poison::Place place);

}  // namespace bellows::grid
