#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "grid/loop/time_loop.hpp"
#include "grid/program.hpp"
#include "node/computation/sandbox.hpp"
#include "node/state/fork_server.hpp"

namespace bellows::node {

/// Hashes of what one decision gave. Both are zero if it threw.
struct Results {
  std::uint64_t values = 0;
  std::uint64_t lines = 0;

  bool operator==(const Results&) const = default;
};

/// Repeats the loop's decisions in copies of the process as main() left it. A copy leaves no trace:
/// what it writes goes nowhere. Thread-safe.
class Reference {
 public:
  using Copy = std::unique_ptr<ForkServer::Copy>;

  struct Question {
    Seconds limit = 0;  ///< Of processor time.
    Sight sight{};      ///< It holds for a copy's whole life.
  };

  /// Call it on the thread of main(), before any of the program's functions has run. Throws Error.
  explicit Reference(std::shared_ptr<const grid::Definition> definition);

  static Results results_of(const grid::Decision& decision);

  Copy make_copy() const { return server_.make_copy(); }
  /// For decisions in a row. After the first, the copy goes on with its own run of the loop. Gives
  /// nothing if the copy has ended.
  static std::optional<Results> follow(const Copy& copy, const Question& question,
                                       const grid::LoopInput& input);
  /// Its two halves, so that several questions can be open.
  static void pose(const Copy& copy, const Question& question, const grid::LoopInput& input);
  static std::optional<Results> hear(const Copy& copy);

 private:
  Results repeat_decision(std::string_view input);
  Bytes answer(std::string_view head, const Bytes& input);

  const std::shared_ptr<const grid::Definition> definition_;
  const grid::TimeLoop copys_loop_{*definition_};
  std::optional<grid::Decision> followed_;
  bool is_confined_ = false;
  const ForkServer server_;
};

}  // namespace bellows::node
