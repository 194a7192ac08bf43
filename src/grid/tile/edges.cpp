#include "grid/tile/edges.hpp"

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/check.hpp"
#include "grid/tile/array_shape.hpp"

namespace bellows::grid {
namespace {

/// The ghost cells of one field beyond one edge.
struct Ghosts {
  const EdgeSpec* rule = nullptr;
  int dimension = 0;
  int direction = 0;
  RawView view;
  Box box;
};

/// Lets a program's function write the ghost cells of one field, in the copy that the kernel reads.
class EdgeContext final : public KernelContext {
 public:
  EdgeContext(KernelContext& real, const Ghosts& ghosts, std::span<const Halo> halos)
      : KernelContext(real), real_(real), ghosts_(ghosts), halos_(halos) {}

  const Halo& halo(std::uint32_t field) const { return halos_[field]; }

  RawView read(std::uint32_t field) override { return real_.read(field); }
  RawView write(std::uint32_t field) override {
    if (field != ghosts_.rule->field) refuse();
    return ghosts_.view;
  }
  const AlignedBytes& read_list(std::uint32_t field) override { return real_.read_list(field); }
  AlignedBytes& write_list(std::uint32_t) override { refuse(); }
  void append(std::uint32_t, std::int64_t, std::string_view) override { refuse(); }
  void send(std::uint32_t, const Triple&, std::string_view) override { refuse(); }
  std::byte* partial(std::uint32_t) override { refuse(); }
  void emit(std::string_view) override { refuse(); }
  const std::string& draft(FileKind, std::string_view) override { refuse(); }

 private:
  [[noreturn]] void refuse() const {
    throw Error("the edge function of '{}' may change nothing but that field's ghost cells",
                ghosts_.view.name);
  }

  KernelContext& real_;
  const Ghosts& ghosts_;
  std::span<const Halo> halos_;
};

/// Dimensions are filled in order, and each takes in the ghost cells of those before it. That gives
/// the corners what a code on one array would have there.
Box ghost_box(const Grid& grid, const Box& tile, Box box, const Halo& halo, int dimension,
              int direction) {
  for (int d = 0; d < 3; ++d) {
    if (d == dimension || !halo.corners) continue;
    if (d < dimension || !touches(grid, tile, d, -1)) box.lower[d] -= halo.reach(d, -1);
    if (d < dimension || !touches(grid, tile, d, 1)) box.upper[d] += halo.reach(d, 1);
  }
  const Index edge = direction < 0 ? box.lower[dimension] : box.upper[dimension];
  box.lower[dimension] = edge - (direction < 0 ? halo.reach(dimension, -1) : 0);
  box.upper[dimension] = edge + (direction < 0 ? 0 : halo.reach(dimension, 1));
  return box;
}

std::vector<Ghosts> find_ghosts(const Definition& definition, std::span<const Halo> halos,
                                KernelContext& tile) {
  std::vector<Ghosts> found;
  for (int side = 0; side < 6; ++side) {
    const int dimension = side / 2;
    const int direction = side % 2 == 0 ? -1 : 1;
    if (!touches(definition.grid, tile.box, dimension, direction)) continue;
    for (const EdgeSpec& rule : definition.edges) {
      const Halo& halo = halos[rule.field];
      if ((rule.edges >> side & 1U) == 0 || halo.reach(dimension, direction) == 0) continue;
      const RawView view = tile.read(rule.field);
      const Box points = points_of(definition.fields[rule.field], tile.box);
      found.push_back({&rule, dimension, direction, view,
                       ghost_box(definition.grid, tile.box, points, halo, dimension, direction)});
    }
  }
  return found;
}

/// Calls `copy(to, from, component)` for each value of each ghost cell. A staggered field has a
/// point on the edge itself, and is mirrored about that.
template <class Copy>
void for_each_source(const FieldSpec& spec, const Ghosts& ghosts, Copy copy) {
  const int d = ghosts.dimension;
  const RawView& view = ghosts.view;
  const Index nearest = ghosts.direction < 0 ? view.box.lower[d] : view.box.upper[d] - 1;
  const Index twice_the_edge = 2 * nearest + (spec.staggered[d] ? 0 : ghosts.direction);
  const bool mirrors = ghosts.rule->kind == EdgeSpec::Kind::kMirror;
  const auto bytes = static_cast<Index>(spec.value_bytes());
  const auto pitch = [&](const Triple& step) {
    return (view.offset(step) - view.offset({})) * bytes;
  };
  const Triple pitches{pitch({1, 0, 0}), pitch({0, 1, 0}), pitch({0, 0, 1})};
  for (Index at = ghosts.box.lower[d]; at < ghosts.box.upper[d]; ++at) {
    Box layer = ghosts.box;
    layer.lower[d] = at;
    layer.upper[d] = at + 1;
    const Index to_source = ((mirrors ? twice_the_edge - at : nearest) - at) * pitches[d];
    for (Index m = 0; m < view.width; ++m) {
      std::byte* const first = view.first + view.offset(layer.lower, m) * bytes;
      Box{.upper = {layer.size(0), layer.size(1), layer.size(2)}}.for_each(
          [=](Index i, Index j, Index k) {
            std::byte* const to = first + i * pitches[0] + j * pitches[1] + k * pitches[2];
            copy(to, to + to_source, static_cast<std::size_t>(m));
          });
    }
  }
}

template <class T>
void copy_with_signs(const FieldSpec& spec, const Ghosts& ghosts) {
  const std::vector<int>& signs = ghosts.rule->signs;
  for_each_source(spec, ghosts, [&](std::byte* to, const std::byte* from, std::size_t m) {
    const T value = *reinterpret_cast<const T*>(from);
    *reinterpret_cast<T*>(to) = signs[signs.size() > 1 ? m : 0] < 0 ? -value : value;
  });
}

void copy_from_inside(const FieldSpec& spec, const Ghosts& ghosts) {
  if (spec.type == "f64") return copy_with_signs<double>(spec, ghosts);
  if (spec.type == "f32") return copy_with_signs<float>(spec, ghosts);
  for_each_source(spec, ghosts, [&](std::byte* to, const std::byte* from, std::size_t) {
    std::memcpy(to, from, spec.value_bytes());
  });
}

/// So that a function which leaves a cell alone, or reads one too early, sees the same every time.
void reset(const FieldSpec& spec, const Ghosts& ghosts) {
  const ArrayShape shape(spec, ghosts.view.box, ghosts.view.bounds);
  shape.fill(shape.array_of(ghosts.view), shape.relative(ghosts.box), spec.outside);
}

}  // namespace

bool touches(const Grid& grid, const Box& box, int dimension, int direction) {
  if (static_cast<std::size_t>(dimension) >= grid.extent.size() || grid.periodic[dimension])
    return false;
  return direction < 0 ? box.lower[dimension] == 0 : box.upper[dimension] == grid.extent[dimension];
}

void fill_edges(const Definition& definition, std::span<const Halo> halos, KernelContext& tile) {
  if (definition.edges.empty()) return;
  const std::vector<Ghosts> all = find_ghosts(definition, halos, tile);
  const auto is_own = [](const Ghosts& ghosts) {
    return ghosts.rule->kind == EdgeSpec::Kind::kFunction;
  };
  if (std::ranges::any_of(all, is_own)) {
    for (const Ghosts& ghosts : all) reset(definition.fields[ghosts.rule->field], ghosts);
  }
  for (const Ghosts& ghosts : all) {
    if (is_own(ghosts)) {
      EdgeContext context(tile, ghosts, halos);
      const auto edge =
          static_cast<Edges>(kLowX << (2 * ghosts.dimension + (ghosts.direction > 0)));
      ghosts.rule->function(context, ghosts.box, edge);
    } else {
      copy_from_inside(definition.fields[ghosts.rule->field], ghosts);
    }
  }
}

const Halo& halo_at_edge(const KernelContext& context, std::uint32_t field) {
  return dynamic_cast<const EdgeContext&>(context).halo(field);
}

}  // namespace bellows::grid
