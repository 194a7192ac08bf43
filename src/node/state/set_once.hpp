#pragma once

#include <atomic>
#include <cstdint>
#include <list>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "node/state/reference.hpp"

namespace bellows::node {

/// Tells a table from a value that one call has left for another, as soon as it is set: the call
/// that reads it may come much later, or on another node. Either of these shows such a value.
///
/// - Two calls in new copies set it differently.
/// - A call stores it blindly, and another call does not. What all calls store alike is scratch,
///   such as a loop's index.
///
/// See journal/values-set-once.md. Thread-safe.
class SetOnce {
 public:
  struct Call {
    Reference::Question question;
    TileId tile = 0;
    std::uint64_t round = 0;  ///< A kernel's superstep, or the loop's iteration.
    bool ends_round = true;   ///< A copy that repeats it runs all that the round does.
    bool saw_change = false;
    const Bytes& input;
    std::vector<Piece> asked;  ///< What the copy was asked about.
  };

  explicit SetOnce(const Reference& reference)
      : reference_(reference), first_rounds_(reference.loop() + 1) {}

  /// For every call. `round` is asked only for a function's first.
  template <class Round>
  void note_call(FunctionId function, const Round& round) {
    if (first_rounds_[function].load(std::memory_order_relaxed) == 0)
      first_rounds_[function] = round() + 1;
  }

  /// Whether `call` would settle a doubt, and so should be judged.
  bool awaits(const Call& call);
  /// The bytes that are in doubt, which the copy must be asked about.
  std::vector<Piece> doubted(const Call& call);
  /// `copy` was new, and has just made `call`, which has `set` those bytes. Throws a slip.
  void judge(const Call& call, std::vector<SetByte> set, const Reference::Copy& copy);
  /// Frees the inputs that were kept of kernels' calls.
  void forget_kernels();

 private:
  /// What one call has set, to be held against the same caller's later ones.
  struct Build {
    FunctionId function = 0;
    TileId tile = 0;
    std::uint64_t round = 0;
    Bytes input;
    std::vector<SetByte> set;
    bool is_tested = false;
  };

  struct BlindStore {
    char value = 0;
    std::uint64_t round = 0;
    bool may_be_scratch = false;
    int tests = 0;
  };

  bool is_test_of(const BlindStore& store, const Call& call) const;
  bool is_test_of(const Build& build, const Call& call) const;
  void compare_builds(const Call& call, const std::vector<SetByte>& set);
  const Variable* confirm(const Call& call, const std::vector<SetByte>& set,
                          const Build& earlier) const;
  void test_blind_stores(const Call& call, const std::vector<SetByte>& set);
  void look_for_blind_stores(const Call& call, std::vector<SetByte> set,
                             const Reference::Copy& copy);

  const Reference& reference_;
  std::vector<std::atomic<std::uint64_t>> first_rounds_;  ///< Plus one.
  std::mutex mutex_;
  std::list<Build> builds_;
  std::map<std::pair<FunctionId, Piece>, BlindStore> blind_stores_;
};

}  // namespace bellows::node
