#pragma once

#include <csetjmp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "grid/loop/time_loop.hpp"
#include "grid/program.hpp"
#include "node/computation/sandbox.hpp"
#include "node/state/byte_trace.hpp"
#include "node/state/changes.hpp"
#include "node/state/fork_server.hpp"
#include "node/state/rewind.hpp"

namespace bellows::node {

/// Numbers a program's functions: its phases, then its start kernels, then its loop.
using FunctionId = std::uint32_t;

/// Hashes of what one call gave. Both are zero if it threw.
struct Results {
  std::uint64_t values = 0;
  std::uint64_t lines = 0;

  bool operator==(const Results&) const = default;
};

/// Of a loop that has decided otherwise when its iteration was run again.
inline constexpr Results kContradiction{1, 1};

/// After so many, a function is taken to emit timings, and its lines are compared no more.
inline constexpr int kMostFalseAlarms = 3;

/// Copies that cannot repeat a function are seldom asked to.
struct Patience {
  void note(bool has_answered, Seconds began);

  bool was_unanswered = false;
  Seconds rests_until = 0;
};

/// Repeats calls of a program's functions in copies of the process as main() left it. A copy leaves
/// no trace: what it writes goes nowhere, and it ends if it starts a thread, say.
/// Thread-safe.
class Reference {
 public:
  using Copy = std::unique_ptr<ForkServer::Copy>;

  /// How long a copy may take to build the tables that this process has.
  static constexpr Seconds kToSetUp = 5;

  struct Question {
    FunctionId function = 0;
    Seconds limit = 0;  ///< Of processor time.
    Sight sight{};      ///< It holds for a copy's whole life.
    bool wants_footprint = false;
  };

  /// Of an iteration, in a copy that rewinds.
  struct Footprint {
    Seconds took = 0;  ///< Of processor time.
    std::vector<Patch> patches;
  };

  struct Followed {
    Results results;
    std::optional<Footprint> footprint;
  };

  struct Answer {
    Results results;
    bool has_written = false;       ///< The copy's variables are no longer as main() left them.
    std::vector<ByteTrace> traces;  ///< One for each byte that was asked about.
    std::vector<SetByte> set;       ///< Of the pieces that were asked about.
  };

  /// Call it on the thread of main(), before any of the program's functions has run. `changes` is
  /// used only in copies. Throws Error.
  Reference(std::shared_ptr<const grid::Definition> definition, Changes& changes);

  FunctionId loop() const { return kernels_.size(); }

  /// All that a call may depend on.
  Bytes input_of(FunctionId kernel, grid::KernelContext& tile) const;
  static Bytes input_of(const grid::LoopInput& input);

  /// Has `run` call the kernel on `tile`.
  Results record(FunctionId kernel, grid::KernelContext& tile, const grid::Kernel& run) const;
  static Results results_of(const grid::Decision& decision);

  /// In this process, on a copy of the tile. The loop never is, since it may have side effects.
  Results repeat_here(FunctionId kernel, const Bytes& input) const;

  Copy make_copy() const { return server_.make_copy(); }
  /// Gives nothing if the copy has ended. `bytes` are pieces of one byte each.
  static std::optional<Answer> ask(const Copy& copy, const Question& question, const Bytes& input,
                                   const std::vector<Piece>& bytes = {},
                                   const std::vector<Piece>& pieces = {},
                                   const std::function<void()>& meanwhile = {});
  /// For decisions in a row. After the first, the copy goes on with its own run of the loop.
  static std::optional<Followed> follow(const Copy& copy, const Question& question,
                                        const Bytes& input);
  /// Makes a past decision, for what that leaves in memory, which no rewinding undoes. False if it
  /// fails, and the copy has then ended.
  static bool recall(const Copy& copy, const Question& question, const Bytes& input);
  /// For a copy that has just `set` those bytes in that call. See find_blind_stores().
  static std::vector<SetByte> blind_stores(const Copy& copy, const Question& question,
                                           const Bytes& input, const std::vector<SetByte>& set);

  /// In a copy that has been changed, a call that exits or aborts counts as one that throws. So
  /// does a kernel's that follows a bad address.
  Copy make_copy_with(const std::vector<WordChange>& words) const;
  /// False if the copy has ended.
  static bool change(const Copy& copy, const std::vector<WordChange>& words);
  static std::optional<Bytes> read(const Copy& copy, const std::vector<Piece>& pieces);
  static std::vector<Piece> changed_pieces(const Copy& copy);

 private:
  Results repeat_kernel(FunctionId kernel, const Bytes& input) const;
  Results repeat_decision(std::string_view input, bool follows);
  Results repeat_in_copy(FunctionId function, const Bytes& input);
  Bytes follow_in_copy(const Question& question, const Bytes& input);
  void recall_in_copy(const Bytes& input) const;
  Bytes answer(std::string_view head, const Bytes& input);

  const std::shared_ptr<const grid::Definition> definition_;
  const std::vector<grid::PhaseSpec> kernels_;
  const std::shared_ptr<const grid::Definition> loops_definition_;
  Changes& changes_;
  const grid::TimeLoop copys_loop_{*loops_definition_};
  std::optional<grid::Decision> followed_;
  Seconds spent_following_ = 0;
  bool is_confined_ = false;
  bool must_catch_exits_ = false;
  bool has_exited_ = false;
  std::jmp_buf at_exit_{};
  const ForkServer server_;
};

}  // namespace bellows::node
