#include "node/state/verdicts.hpp"

#include <fmt/format.h>

#include "node/state/vouching.hpp"

namespace bellows::node {
namespace {

std::string describe(const Variable& variable) {
  using enum Variable::Kind;
  if (variable.kind == kCaptured) return "what a kernel or the loop has captured";
  if (variable.kind == kBlock) return "memory that main() has allocated";
  if (variable.kind == kScratch) return "gfortran's length of a `character(:)` function's result";
  const std::string of_library = variable.library.empty() ? "" : " of " + variable.library;
  if (!variable.name.empty()) {
    return fmt::format("{}'{}'{}", variable.is_thread_local() ? "the thread-local " : "",
                       variable.name, variable.kind == kOfMain ? " of main()" : of_library);
  }
  if (variable.kind == kOfMain) return "a variable of main()";
  return (variable.is_thread_local() ? "a thread-local variable" : "a static variable") +
         of_library;
}

std::string last_resort(const Variable& variable, const std::string& word) {
  using enum Variable::Kind;
  if (variable.kind == kObject && variable.end > variable.begin) return "";  // It is an array.
  if (const auto dot = variable.name.find("._"); dot != std::string::npos) {
    return fmt::format(
        "; a library's object may fill a cache when it is only read, so take NumPy arrays out of "
        "it "
        "before run(), or if nothing writes to it, give `--unchecked {}`",
        variable.name.substr(0, dot));
  }
  if (!variable.name.empty() || variable.kind == kBlock) {
    return fmt::format("; if no result depends on it, give `--unchecked {}`",
                       variable.kind == kBlock ? kUncheckedMalloc : word);
  }
  if (variable.kind == kCaptured) return "";
  return variable.kind == kStatic ? "; to learn its name, do not strip the file"
                                  : "; to learn its name, compile with -g";
}

}  // namespace

std::string explain_change(const Variable& variable, const std::string& word,
                           bool is_through_pointer) {
  const bool is_nameless =
      variable.kind == Variable::Kind::kCaptured || variable.kind == Variable::Kind::kBlock;
  return fmt::format(
      "the program has changed {}{} after run(), which no other node would see: keep state in the "
      "globals or a field, build tables before run(), and make scratch local or ask the tile for "
      "it{}",
      is_through_pointer && !is_nameless ? "memory that belongs to " : "", describe(variable),
      last_resort(variable, word));
}

std::string explain_shared_change(const Variable& variable, const std::string& word) {
  return fmt::format(
      "the program has changed {} while a call on another thread could read it: change a local "
      "copy instead{}",
      describe(variable), last_resort(variable, word));
}

std::string explain_turns(const Variable& variable) {
  return fmt::format(
      "calls keep writing to {}, or beside it, so they run one at a time; use a local variable "
      "instead",
      describe(variable));
}

std::string explain_value_of_main(const Variable& variable, const std::string& word) {
  return fmt::format(
      "main() has set {}, which the threads of a node would not see: make it an ordinary "
      "variable{}",
      describe(variable), last_resort(variable, word));
}

std::string explain_other_thread() {
  return "run() was not called on the thread of main(), whose variables then cannot be frozen: "
         "call "
         "it there, or if no call changes them, give `--unchecked main`";
}

std::string explain_own_allocator() {
  return "the program has its own malloc(), whose blocks cannot be frozen: link that as a shared "
         "library, or if no call changes what main() has allocated, give `--unchecked malloc`";
}

std::string explain_bad_address() {
  return "the program has asked the system to write to a bad address, or to change its memory "
         "after run(), which no other node would see: use a local variable";
}

grid::ProgramError unconfirmed_draw() {
  return grid::breach(
      "it draws from rand() or the like, whose state no other node has, in an iteration that "
      "cannot be repeated for a check: seed it in each iteration, or keep a generator in the "
      "globals");
}

// It is no mere impurity. A second try would lack the state, and so succeed with a wrong answer.
grid::ProgramError other_decision() {
  return grid::slip(
      "it is impure: it decides otherwise in a process that has run only main(), so it depends on "
      "a clock, or on what an earlier call has left in a library or an unchecked variable: keep "
      "that in the globals");
}

}  // namespace bellows::node
