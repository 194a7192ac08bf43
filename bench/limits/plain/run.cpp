// Takes the place of the runtime, and runs a program as a plain code would: a step at a time, on
// one block for each MPI rank, with OpenMP threads if it is given more than one, and with no saves.
// So a program's twin has the very instructions of its kernels. It knows only fields that are
// updated in place, halos without corners, edges of zeros, and reductions of doubles.
//
// It prints the program's lines, `phase NAME SECONDS` with the median time of a step, and
// `checksum FIELD NUMBER`.

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <stdexcept>
#include <utility>

#include "bellows/program.hpp"
#include "bellows/unchecked.h"
#include "plain/block.hpp"

namespace plain {
namespace {

/// Rows and planes of a block for the cache. A phase's first steps try each in turn.
constexpr std::array<std::array<Index, 2>, 4> kBlockings{{{16, 32}, {8, 116}, {32, 32}, {16, 96}}};
constexpr std::size_t kTrials = 3 * kBlockings.size();
/// Steps that are timed together, since one of three has Kestrel's sums.
constexpr std::size_t kStepsInSample = 3;
/// Planes of a block in one call, so that a kernel's second loop finds them in the cache.
constexpr Index kPlanesInCall = 2;

using Partials = std::map<std::uint32_t, std::vector<double>>;

[[noreturn]] void lacks(const char* what) {
  throw std::runtime_error(fmt::format("the plain runtime has no {}", what));
}

class Call final : public grid::KernelContext {
 public:
  Call(Block& block, Partials& partials, const grid::LoopContext& loop, const Box& part)
      : block_(block), partials_(partials) {
    box = part;
    whole = block.box();
    step = loop.step;
    globals = loop.globals;
  }

  grid::RawView read(std::uint32_t field) override { return block_.view(field, box); }
  grid::RawView write(std::uint32_t field) override { return read(field); }
  const grid::AlignedBytes& read_list(std::uint32_t field) override { return block_.list(field); }
  grid::AlignedBytes& write_list(std::uint32_t field) override { return block_.list(field); }
  void append(std::uint32_t, std::int64_t, std::string_view) override { lacks("appends"); }
  void send(std::uint32_t, const bellows::Triple&, std::string_view) override {
    lacks("particles");
  }
  std::byte* partial(std::uint32_t reduction) override {
    return reinterpret_cast<std::byte*>(partials_.at(reduction).data());
  }
  void emit(std::string_view) override { lacks("output of kernels"); }
  const std::string& draft(grid::FileKind, std::string_view) override { lacks("files"); }

 private:
  Block& block_;
  Partials& partials_;
};

/// The times of one phase's steps.
class Timings {
 public:
  std::size_t next_blocking() const {
    return samples_ < kTrials ? samples_ % kBlockings.size() : best_;
  }

  void add(double seconds) {
    all_s_ += seconds;
    sample_s_ += seconds;
    if (++steps_ % kStepsInSample != 0) return;
    took_[next_blocking()].push_back(std::exchange(sample_s_, 0) / kStepsInSample);
    if (++samples_ > kTrials) return;
    for (std::size_t other = 0; other < took_.size(); ++other) {
      if (median_of(other) < median_of(best_)) best_ = other;
    }
  }

  double median_s() const {
    return samples_ > 0 ? median_of(best_) : all_s_ / static_cast<double>(steps_);
  }

 private:
  double median_of(std::size_t blocking) const {
    std::vector<double> sorted = took_[blocking];
    std::ranges::sort(sorted);
    return sorted.empty() ? INFINITY : sorted[sorted.size() / 2];
  }

  std::array<std::vector<double>, kBlockings.size()> took_;
  std::size_t steps_ = 0;
  std::size_t samples_ = 0;
  double all_s_ = 0;
  double sample_s_ = 0;
  std::size_t best_ = 0;
};

class Run final : public grid::LoopContext {
 public:
  explicit Run(const grid::Definition& definition) : definition_(definition), block_(definition) {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    globals = definition.first_globals;
  }

  void to_the_end() {
    for (const grid::Kernel& start : definition_.starts) call(start, block_.box());
    try {
      while (definition_.loop(*this)) ++iteration;
    } catch (const Stop&) {  // NOLINT(bugprone-empty-catch)
    }
    for (const auto& [phase, timings] : timings_)
      emit(fmt::format("phase {} {:.6f}", definition_.phases[phase].name, timings.median_s()));
    for (std::uint32_t id = 0; id < definition_.fields.size(); ++id) {
      if (definition_.fields[id].per_tile) continue;
      emit(fmt::format("checksum {} {}", definition_.fields[id].name, block_.checksum(id)));
    }
  }

  void run(bellows::Phase id, std::optional<Index> frame) override {
    if (frame) lacks("frames");
    if (step++ == definition_.most_steps) throw Stop();
    const grid::PhaseSpec& phase = definition_.phases[id.id];
    const double began = MPI_Wtime();
    for (const grid::FieldUse& use : phase.uses) {
      if (use.access > grid::Access::kUpdate || use.halo.corners) lacks("copies or corners");
      if (use.halo.depth > 0) block_.exchange(use.field);
    }
    phase.any_box ? sweep(phase, kBlockings[timings_[id.id].next_blocking()]) : reduce(phase);
    for (const auto& [first, second] : phase.swaps) block_.swap(first, second);
    for (const std::uint32_t field : phase.discards) block_.clear(field);
    timings_[id.id].add(MPI_Wtime() - began);
  }

  const std::byte* result(std::uint32_t reduction, grid::WhichMember) override {
    return reinterpret_cast<const std::byte*>(results_.at(reduction).data());
  }
  const std::byte* cell(std::uint32_t, const bellows::Triple&, Index, grid::WhichMember) override {
    lacks("cells");
  }
  const std::string& draft(grid::FileKind, std::string_view) override { lacks("files"); }
  void emit(std::string_view line) override {
    if (rank_ == 0) fmt::print("{}\n", line);
  }
  void snapshot(const bellows::Snapshot&, std::span<const std::uint32_t>,
                grid::WhichMember) override {
    lacks("snapshots");
  }
  std::span<const std::byte> gather(std::uint32_t, grid::WhichMember) override { lacks("gathers"); }
  void scatter(std::uint32_t, std::span<const std::byte>, grid::WhichMember) override {
    lacks("scatters");
  }
  void record(std::string_view, double) override {}
  void allow_export() override {}

 private:
  struct Stop {};

  void call(const grid::Kernel& kernel, const Box& part) {
    Call context(block_, results_, *this, part);
    kernel(context);
  }

  void sweep(const grid::PhaseSpec& phase, const std::array<Index, 2>& blocking) {
    const Box& all = block_.box();
#pragma omp parallel for collapse(2) schedule(dynamic)
    for (Index k = all.lower[2]; k < all.upper[2]; k += blocking[1]) {
      for (Index j = all.lower[1]; j < all.upper[1]; j += blocking[0]) {
        const Index end = std::min(k + blocking[1], all.upper[2]);
        for (Index plane = k; plane < end; plane += kPlanesInCall) {
          call(phase.kernel, {{all.lower[0], j, plane},
                              {all.upper[0], std::min(j + blocking[0], all.upper[1]),
                               std::min(plane + kPlanesInCall, end)}});
        }
      }
    }
  }

  /// Any other phase has one call, on one thread.
  void reduce(const grid::PhaseSpec& phase) {
    for (const std::uint32_t id : phase.reductions) {
      const grid::ReductionSpec& spec = definition_.reductions[id];
      if (spec.integer || spec.combine == bellows::Combine::kMin) lacks("such reductions");
      results_[id].assign(spec.size, spec.combine == bellows::Combine::kSum ? 0 : -INFINITY);
    }
    call(phase.kernel, block_.box());
    for (const std::uint32_t id : phase.reductions) {
      const bool is_sum = definition_.reductions[id].combine == bellows::Combine::kSum;
      MPI_Allreduce(MPI_IN_PLACE, results_[id].data(), static_cast<int>(results_[id].size()),
                    MPI_DOUBLE, is_sum ? MPI_SUM : MPI_MAX, MPI_COMM_WORLD);
    }
  }

  const grid::Definition& definition_;
  Block block_;
  int rank_ = 0;
  Partials results_;
  std::map<std::uint32_t, Timings> timings_;
};

}  // namespace
}  // namespace plain

void bellows_unchecked_environment(const char*) {}

int bellows::node::run_program(std::shared_ptr<grid::Definition> definition,
                               std::optional<std::string>& /*final_globals*/) {
  int provided = 0;
  MPI_Init_thread(nullptr, nullptr, MPI_THREAD_FUNNELED, &provided);
  plain::Run(*definition).to_the_end();
  MPI_Finalize();
  return 0;
}
