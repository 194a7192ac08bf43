#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/types.hpp"
#include "bellows/detail/definition.hpp"
#include "grid/reduce/column.hpp"

// Calls of a kernel on boxes of a tile, for phases that declare any_box(). See journal/any-box.md.
namespace bellows::grid {

/// What a phase has declared. The spans are by field.
struct BoxPlan {
  const Definition& definition;
  const PhaseSpec& phase;
  std::span<const Access> access;
  std::span<const Halo> halos;
};

/// The points of a field that a call on `box` computes. The boxes of the tile `whole` share its
/// points out: a staggered point between two of them belongs to the upper one.
Box points_of(const FieldSpec& field, Box box, const Box& whole);

/// Cuts a tile across its last dimension, into parts whose cells are still in a core's own cache
/// when the kernel returns. As in a sweep, no cut is within a halo's depth of a fixed edge, and a
/// phase that reduces is not cut: MAXVAL and its like give a NaN for a part that has only NaNs.
std::vector<Box> slabs_of(const BoxPlan& plan, const Box& tile);

/// All but the cells that calls on boxes of one tile have produced in one superstep. Neither the
/// boxes nor their order leave a trace in it. One thread at a time may use it. While it is empty it
/// owns no memory.
class BoxResults {
 public:
  bool empty() const { return items_.empty() && partials_.empty(); }

  /// Takes in those of other boxes of the same tile and superstep.
  void merge(BoxResults other);

  /// Hands them to the tile, as one call of its kernel would have, and is then empty. Items go by
  /// their order and then by their bytes, and lines by their text.
  void deliver(KernelContext& tile);

 private:
  friend class BoxCall;

  struct Item {
    std::uint32_t list = kNoId;  ///< None, for a line of output.
    std::int64_t order = 0;
    std::size_t begin = 0;  ///< In `bytes_`.
    std::size_t size = 0;
  };

  struct Reduced {
    std::uint32_t reduction = 0;
    const ReductionSpec* spec = nullptr;
    ReductionValues values;
  };

  void add(std::uint32_t list, std::int64_t order, std::string_view bytes);
  std::string_view bytes_of(const Item& item) const;
  /// Leaves one partial for each reduction.
  void fold();

  std::vector<Item> items_;
  Bytes bytes_;
  std::vector<Reduced> partials_;
  std::size_t folded_ = 0;  ///< The partials from here on are the latest call's.
};

/// Lends a kernel one box of what `tile` lends. It changes nothing in `tile` but the box's cells,
/// so calls on several threads may share that. All its arguments must outlive it.
class BoxCall final : public KernelContext {
 public:
  BoxCall(const BoxPlan& plan, KernelContext& tile, const Box& part, BoxResults& results);

  RawView read(std::uint32_t field) override;
  RawView write(std::uint32_t field) override;
  const AlignedBytes& read_list(std::uint32_t field) override;
  AlignedBytes& write_list(std::uint32_t field) override;
  void append(std::uint32_t field, std::int64_t order, std::string_view item) override;
  void send(std::uint32_t list, const Triple& cell, std::string_view item) override {
    tile_.send(list, cell, item);
  }
  std::byte* partial(std::uint32_t reduction) override;
  void emit(std::string_view line) override;
  const std::string& draft(FileKind kind, std::string_view name) override;

 private:
  void narrow(RawView& view, std::uint32_t field, bool is_destination) const;
  bool appends_to(std::uint32_t field) const;

  const BoxPlan plan_;
  KernelContext& tile_;
  BoxResults& results_;
};

/// Has `run` make one call on all of `tile`: through a BoxCall, if the phase declares any_box().
template <class Run>
void call_on_tile(const BoxPlan& plan, KernelContext& tile, const Run& run) {
  if (!plan.phase.any_box) return run(tile);
  BoxResults results;
  BoxCall call(plan, tile, tile.box, results);
  run(call);
  results.deliver(tile);
}

}  // namespace bellows::grid
