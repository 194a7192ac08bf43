#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <new>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.hpp"
#include "base/types.hpp"
#include "bellows/detail/definition.hpp"
#include "grid/drafts.hpp"
#include "grid/slip.hpp"
#include "grid/tile/array_shape.hpp"

namespace bellows::grid {

/// What to put where a correct kernel cannot notice it. All other such places hold zeros.
struct Poison {
  enum class Place : std::uint8_t { kBeyondHalo, kUnwrittenCells };
  /// One byte all over; or beyond the halo, the tile's own cells: the nearest, or any.
  enum class Kind : std::uint8_t { kByte, kNearestCells, kOtherCells };

  Kind kind = Kind::kByte;
  std::byte byte{};
  std::optional<std::uint32_t> field;  ///< None: in every field.
  std::optional<Place> place;          ///< None: in both.

  Poison in(std::uint32_t one_field, Place one_place) const {
    return {kind, byte, one_field, one_place};
  }
};

/// As floating-point numbers the bytes are a NaN, which survives arithmetic, and two that survive a
/// minimum or a maximum. But they fail a test for a label, or for a like value, just as zeros do.
/// Only the program's own values pass that.
inline constexpr std::array kPoisons{
    Poison{.byte = std::byte{0xff}}, Poison{.kind = Poison::Kind::kOtherCells},
    Poison{.kind = Poison::Kind::kNearestCells}, Poison{.byte = std::byte{0x47}},
    Poison{.byte = std::byte{0xc7}}};

/// Among zeros, a write beyond a box is not seen while the field is still zero.
inline constexpr Poison kPoisonForWrites{.byte = std::byte{0x47}};

/// How a rehearsal lays out its copies.
struct Stage {
  /// Which writes are an error. The harmless ones are to the margin, or the old values, of a field
  /// that the phase changes, since the real tile keeps neither.
  enum class Forbids : std::uint8_t { kNoWrites, kHarmfulWrites, kStrayWrites };

  /// How many cells lie around each copy, beyond those that the real tile has. With none, a copy
  /// has the real strides, and there is spare room only before its first row and after its last.
  /// So it always is for a field whose layout is fixed.
  Index guard_cells = 4;
  Forbids forbids = Forbids::kStrayWrites;
};

/// A run of a kernel on private copies of a tile, which leaves the tile as it was.
class Rehearsal final : public KernelContext {
 public:
  /// Everything that the kernel produced, or its hash, by a name fit for a message.
  using Outcome = std::map<std::string, Bytes>;

  Rehearsal(const Definition& definition, const PhaseSpec& phase, KernelContext& real,
            const Poison& poison, const Stage& stage = {});

  /// Throws what the kernel throws, and a slip if it wrote where it may not. With any_box(), it can
  /// be called on `parts` of the box in turn.
  Outcome run(std::span<const Box> parts = {});

  RawView read(std::uint32_t field) override;
  RawView write(std::uint32_t field) override;
  const AlignedBytes& read_list(std::uint32_t field) override;
  AlignedBytes& write_list(std::uint32_t field) override;
  void append(std::uint32_t field, std::int64_t order, std::string_view item) override;
  void send(std::uint32_t list, const Triple& cell, std::string_view item) override;
  std::byte* partial(std::uint32_t reduction) override;
  void emit(std::string_view line) override;
  const std::string& draft(FileKind kind, std::string_view name) override;

 private:
  /// Leaves new bytes as they are, since each copy is filled at once.
  template <class T>
  struct Unfilled : OnCacheLine<T> {
    void construct(T*) {}
  };
  using Cells = std::vector<std::byte, Unfilled<std::byte>>;
  using List = AlignedBytes;

  /// The outputs are unused if the field is updated in place.
  struct Copy {
    ArrayShape shape;
    Cells input;
    Cells output;
    List list_input;
    List list_output;
  };

  ArrayShape shape_of(std::uint32_t field) const;
  Box results_box(std::uint32_t field, const ArrayShape& shape) const;
  bool is_poisoned(std::uint32_t field, Poison::Place place) const;
  char filler(std::uint32_t field, Poison::Place place) const;
  char output_filler(std::uint32_t field) const;
  void call_kernel(std::span<const Box> parts);
  Cells input_of(std::uint32_t field, const ArrayShape& shape) const;
  Cells output_of(std::uint32_t field, const ArrayShape& shape) const;
  RawView view(std::uint32_t field, Cells& cells, bool is_writing) const;
  Cells& destination(std::uint32_t field, Copy& copy) const;
  std::optional<Box> writable(std::uint32_t field, bool is_destination) const;
  bool has_spoilt_input(std::uint32_t field, const Copy& copy) const;
  bool has_spoilt_output(std::uint32_t field, Copy& copy) const;
  void check_writes(std::uint32_t field, Copy& copy) const;
  Bytes result_of(std::uint32_t field, Copy& copy);

  const Definition& definition_;
  const PhaseSpec& phase_;
  KernelContext& real_;
  Drafts drafts_;
  Poison poison_;
  Stage stage_;
  std::vector<Access> access_;
  std::vector<Halo> halos_;
  std::map<std::uint32_t, Copy> copies_;
  std::map<std::uint32_t, List> partials_;
  std::map<std::uint32_t, std::uint64_t> appended_;  ///< A hash for each list.
  Bytes output_;
};

/// Only for comparing the runs of one binary on one machine.
std::uint64_t hash_of(const Rehearsal::Outcome& outcome);

/// A start kernel as a phase that updates everything and has no halos.
PhaseSpec as_phase(const Definition& definition, Kernel start);

/// The parts of a field's array that a call may read, relative to its box: its points first.
std::vector<Box> readable(const Definition& definition, std::uint32_t field, Access access,
                          const Halo& halo, KernelContext& call);

/// What to say of a kernel that noticed poison in this place.
ProgramError accusation(const Definition& definition, const PhaseSpec& phase,
                        const KernelContext& call, std::uint32_t field, Poison::Place place);

/// Of one that has broken the promise of any_box().
ProgramError box_slip(std::string_view what);

/// Of a kernel whose two runs, one after the other, had these outcomes.
ProgramError unrepeatable(const Rehearsal::Outcome& one, const Rehearsal::Outcome& other);

/// Of one that gave another outcome for the same input at some other time or place.
ProgramError hidden_state(std::string_view when);

}  // namespace bellows::grid
