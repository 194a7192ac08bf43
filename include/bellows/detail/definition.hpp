#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "bellows/detail/aligned.hpp"
#include "bellows/geometry.hpp"
#include "bellows/handles.hpp"
#include "bellows/snapshot.hpp"

// A program with its types erased: what Program builds and the runtime runs. Programs need not
// name anything in this file.

namespace bellows::grid {

/// Where a field lies in memory, and which of its cells a kernel may touch.
struct RawView {
  std::byte* first = nullptr;  ///< The tile's first own cell.
  Index stride_j = 0;          ///< In cells, as is the next.
  Index stride_k = 0;
  Index width = 1;     ///< Values in a cell.
  Index stride_m = 0;  ///< Between the arrays, if each of a cell's values has its own. Else zero.
  Box box;             ///< The tile's own cells.
  Box bounds;          ///< With the margin.
  Box allowed;
  bool allows_corners = true;
  /// By dimension: the points just above the box are its staggered face, and so no halo.
  std::array<bool, 3> has_face_above{};
  const char* name = "";

  /// From `first` to one value of a cell, in values.
  constexpr Index offset(const Triple& cell, Index component = 0) const {
    const Index cells = cell[0] - box.lower[0] + (cell[1] - box.lower[1]) * stride_j +
                        (cell[2] - box.lower[2]) * stride_k;
    return stride_m == 0 ? cells * width + component : cells + component * stride_m;
  }
};

enum class FileKind : std::uint8_t { kAppend, kReplace };

/// What the runtime lends to one run of a kernel. Each call throws if the phase did not declare it.
class KernelContext {
 public:
  virtual RawView read(std::uint32_t field) = 0;
  virtual RawView write(std::uint32_t field) = 0;
  virtual const AlignedBytes& read_list(std::uint32_t field) = 0;
  virtual AlignedBytes& write_list(std::uint32_t field) = 0;
  virtual void append(std::uint32_t field, std::int64_t order, std::string_view item) = 0;
  virtual void send(std::uint32_t list, const Triple& cell, std::string_view item) = 0;
  virtual std::byte* partial(std::uint32_t reduction) = 0;
  virtual void emit(std::string_view line) = 0;
  /// The path of a new file, which holds until the call ends.
  virtual const std::string& draft(FileKind kind, std::string_view name) = 0;

  Box box;    ///< The cells that this call computes.
  Box whole;  ///< Those of the tile. They are the same, unless the phase declares any_box().
  std::uint32_t tile = 0;
  Index member = 0;
  std::uint64_t step = 0;
  std::string_view globals;
  bool is_debut = false;  ///< The job has never run this kernel before. Spot checks ask that.
  bool is_audit_sample = false;  ///< An audit is computing it again. They ask that too.

 protected:
  ~KernelContext() = default;
};

/// Which member a call of the loop is about. None: all of them.
using WhichMember = std::optional<Index>;

/// What the runtime lends to the body of the time loop. run() and cell() return when their
/// superstep is done. If the job is rolled back meanwhile, they throw something that the body must
/// let pass.
class LoopContext {
 public:
  virtual void run(Phase phase, std::optional<Index> frame = std::nullopt) = 0;
  virtual const std::byte* result(std::uint32_t reduction, WhichMember member) = 0;
  virtual const std::byte* cell(std::uint32_t field, const Triple& index, Index component,
                                WhichMember member) = 0;
  /// What it gives holds until the next.
  virtual std::span<const std::byte> gather(std::uint32_t field, WhichMember member) = 0;
  virtual void scatter(std::uint32_t field, std::span<const std::byte> values,
                       WhichMember member) = 0;
  virtual void emit(std::string_view line) = 0;
  virtual void record(std::string_view name, double value) = 0;
  /// The path of a new file, which holds until the iteration ends.
  virtual const std::string& draft(FileKind kind, std::string_view name) = 0;
  virtual void snapshot(const Snapshot& options, std::span<const std::uint32_t> fields,
                        WhichMember member) = 0;
  virtual void allow_export() = 0;

  std::uint64_t step = 0;
  std::uint64_t iteration = 0;
  /// Bring them up to date before a superstep, a snapshot or an export, and read them again after a
  /// superstep.
  std::string globals;

 protected:
  ~LoopContext() = default;
};

using Kernel = std::function<void(KernelContext&)>;

/// What an element is made of. It need not be filled in for a number.
struct CellType {
  std::string name;               ///< Of a struct's member.
  std::size_t offset = 0;         ///< Within that struct.
  std::vector<std::size_t> dims;  ///< Of an array, the slowest first. The rest is of its items.
  std::string number;             ///< As FieldSpec::type.
  std::size_t bytes = 0;
  std::vector<CellType> members;
  std::vector<CellType> hidden_reals{};  ///< In a class whose members are not known.
  bool may_hide_more_reals = false;
};

struct FieldSpec {
  std::string name;
  std::string type;               ///< "f32", "f64", "i8" to "u64", or "opaque".
  CellType cell;                  ///< Of one value.
  std::size_t element_bytes = 0;  ///< Of a whole cell.
  bool per_tile = false;
  std::string outside;  ///< One value: what lies beyond a fixed edge.
  /// Zeroes the padding bytes of `count` values. Null for types that cannot have any.
  std::function<void(std::byte* elements, std::size_t count)> clear_padding{};
  std::array<bool, 3> staggered{};
  std::size_t width = 1;    ///< Values of `type` in a cell.
  bool width_last = false;  ///< Each of them lies in an array of its own.
  std::optional<Halo> margin{};
  /// Its kernels work out the strides for themselves, and may use the margin as scratch.
  bool has_fixed_layout = false;
  std::optional<Index> frames{};  ///< How many, if it is a set of stored frames.
  Triple coarsen{1, 1, 1};
  bool has_width = false;  ///< It was declared with one, so even a width of 1 is an axis.
  std::string units{};
  std::vector<std::string> components{};  ///< Empty, or a name for each of `width`.

  void set_coarsen(const Triple& factors) {
    for (int d = 0; d < 3; ++d) coarsen[d] = factors[d] == 0 ? 1 : factors[d];
  }
  std::size_t value_bytes() const { return element_bytes / width; }
};

/// How the ghost cells of a field are filled, beyond some of the grid's edges.
struct EdgeSpec {
  enum class Kind : std::uint8_t { kMirror, kExtend, kFunction };

  std::uint32_t field = 0;
  Edges edges = 0;
  Kind kind = Kind::kMirror;
  std::vector<int> signs{1};  ///< One for all of a cell's values, or one for each.
  std::function<void(KernelContext&, const Box& ghosts, Edges edge)> function{};
};

/// Every element takes eight bytes: a double, or a std::int64_t.
struct ReductionSpec {
  Combine combine = Combine::kSum;
  bool integer = false;
  std::size_t size = 1;
  std::string name{};       ///< May be empty.
  std::size_t members = 0;  ///< So many have a result of their own, besides that of all.
};

enum class Access : std::uint8_t { kNone, kRead, kUpdate, kWrite, kOverwrite };

struct FieldUse {
  std::uint32_t field = 0;
  Access access = Access::kRead;
  Halo halo{.depth = 0};
};

/// What a phase hands to the tile's neighbours: a list's items, or a field's ghost cells.
struct HandoverSpec {
  std::uint32_t field = 0;
  bool is_of_items = false;
  Halo reach;  ///< With corners, and with every side spelt out.
};

struct PhaseSpec {
  std::string name;
  std::vector<FieldUse> uses;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> swaps;
  std::vector<std::uint32_t> reductions;
  Kernel kernel;
  bool any_box = false;
  std::vector<std::uint32_t> appends{};  ///< Lists. They are not among the `uses`.
  std::vector<HandoverSpec> handovers{};
  std::uint32_t summed = kNoId;  ///< The field that it sums over the members, in place of a kernel.
  std::vector<std::uint32_t> discards{};  ///< Fields. They are among the `uses` too.
};

/// What the user has said to `bellows amend`, for where the job's record cannot tell.
struct Takeover {
  /// Which go with the cells, if the program comes to others than the job has.
  enum class Globals : std::uint8_t { kMustAgree, kOld, kNew };

  Globals globals = Globals::kMustAgree;
  bool are_reductions_in_order = false;  ///< Those without names are listed as they were before.
};

/// Of the list Definition::transit. No program can give a field such a name.
inline constexpr std::string_view kTransitName = "(in transit)";

struct Definition {
  Grid grid;
  std::optional<Index> members{};
  std::optional<Coordinates> coordinates{};
  TileLimits tile_limits;
  std::vector<FieldSpec> fields;
  std::vector<EdgeSpec> edges;
  std::vector<ReductionSpec> reductions;
  std::vector<PhaseSpec> phases;
  std::vector<Kernel> starts;
  std::string first_globals;
  std::function<bool(LoopContext&)> loop;  ///< One iteration. It gives whether to go on.
  bool is_in_check_mode = false;           ///< The loop is run twice.
  bool marks_debuts = false;               ///< See KernelContext::is_debut.
  Takeover takeover{};
  std::uint64_t most_steps = std::numeric_limits<std::uint64_t>::max();
  std::vector<std::function<void()>> preflights;
  std::string premise{};  ///< See Program::premise().
  std::uint64_t expected_steps = 0;
  /// The runtime's own list, if any phase has handovers or sums over the members. It tells what is
  /// on its way to other tiles.
  std::uint32_t transit = kNoId;

  Index member_count() const { return members.value_or(1); }

  void set_members(Index count) {
    members = count;
    for (std::uint32_t id = 0; id < reductions.size(); ++id) {
      if (reductions[id].members > 0) reduce_per_member(id);
    }
  }

  void reduce_per_member(std::uint32_t reduction) {
    reductions.at(reduction).members = static_cast<std::size_t>(std::max<Index>(member_count(), 1));
  }

  Phase add_sum_over_members(std::uint32_t field) {
    const std::string name = field < fields.size() ? fields[field].name : "?";
    add_transit();
    PhaseSpec& phase = phases.emplace_back();
    phase.name = "(sum " + name + " over members)";
    phase.uses = {{field, Access::kUpdate}, {transit, Access::kUpdate}};
    phase.kernel = [](KernelContext&) {};
    phase.summed = field;
    return {static_cast<std::uint32_t>(phases.size() - 1)};
  }

  void add_transit() {
    if (transit != kNoId) return;
    transit = static_cast<std::uint32_t>(fields.size());
    FieldSpec& list = fields.emplace_back();
    list.name = kTransitName;
    list.type = "u8";
    list.element_bytes = 1;
    list.per_tile = true;
  }

  void add_handover(PhaseSpec& phase, std::uint32_t field, bool is_of_items, const Halo& halo) {
    add_transit();
    if (phase.handovers.empty()) phase.uses.push_back({transit, Access::kWrite});
    if (!is_of_items) phase.uses.push_back({field, Access::kWrite});
    Halo reach{.depth = 0, .corners = true, .below = {}, .above = {}};
    for (int d = 0; d < 3 && d < std::ssize(grid.extent); ++d) {
      reach.below[d] = halo.reach(d, -1);
      reach.above[d] = halo.reach(d, 1);
      reach.depth = std::max({reach.depth, reach.below[d], reach.above[d]});
    }
    phase.handovers.push_back({field, is_of_items, reach});
  }
};

}  // namespace bellows::grid
