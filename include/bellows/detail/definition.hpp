#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "bellows/geometry.hpp"
#include "bellows/handles.hpp"

// A program with its types erased: what Program builds and the runtime runs. Programs need not
// name anything in this file.

namespace bellows::grid {

/// Where a field lies in memory. Strides count elements.
struct RawView {
  std::byte* first = nullptr;  ///< The tile's first own cell.
  Index stride_j = 0;
  Index stride_k = 0;
};

/// What the runtime lends to one run of a kernel. Each call throws if the phase did not declare it.
class KernelContext {
 public:
  virtual RawView read(std::uint32_t field) = 0;
  virtual RawView write(std::uint32_t field) = 0;
  virtual const std::vector<std::byte>& read_list(std::uint32_t field) = 0;
  virtual std::vector<std::byte>& write_list(std::uint32_t field) = 0;
  virtual std::byte* partial(std::uint32_t reduction) = 0;
  virtual void emit(std::string_view line) = 0;

  Box box;
  std::uint32_t tile = 0;
  std::uint64_t step = 0;
  std::string_view globals;

 protected:
  ~KernelContext() = default;
};

/// What the runtime lends to the decision between two supersteps.
class DecisionContext {
 public:
  virtual const std::byte* result(std::uint32_t reduction) = 0;
  virtual void emit(std::string_view line) = 0;

  std::uint64_t step = 0;
  Phase phase;
  std::string globals;

 protected:
  ~DecisionContext() = default;
};

using Kernel = std::function<void(KernelContext&)>;

struct FieldSpec {
  std::string name;
  std::string type;  ///< "f32", "f64", "i8" to "u64", or "opaque".
  std::size_t element_bytes = 0;
  bool per_tile = false;
  std::string outside;  ///< One element: what lies beyond a fixed edge.
  /// Zeroes the padding bytes of `count` elements. Null for types that cannot have any.
  void (*clear_padding)(std::byte* elements, std::size_t count) = nullptr;
};

/// Every element takes eight bytes: a double, or a std::int64_t.
struct ReductionSpec {
  Combine combine = Combine::kSum;
  bool integer = false;
  std::size_t size = 1;
};

enum class Access : std::uint8_t { kNone, kRead, kUpdate, kWrite, kOverwrite };

struct FieldUse {
  std::uint32_t field = 0;
  Access access = Access::kRead;
  Halo halo{.depth = 0};
};

struct PhaseSpec {
  std::string name;
  std::vector<FieldUse> uses;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> swaps;
  std::vector<std::uint32_t> reductions;
  Kernel kernel;
};

struct Definition {
  Grid grid;
  std::vector<FieldSpec> fields;
  std::vector<ReductionSpec> reductions;
  std::vector<PhaseSpec> phases;
  std::vector<Kernel> starts;
  std::string first_globals;
  Phase first_phase{0};
  std::function<Phase(DecisionContext&)> between;
  std::vector<std::function<void()>> preflights;
  std::uint64_t expected_steps = 0;
};

}  // namespace bellows::grid
