#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "node/computation/sandbox.hpp"

namespace bellows::node {

/// What main() has put into the thread-local variables of the program, and of its own libraries.
/// One process runs all kernels on that thread, where they see it. So each thread of a node gets a
/// copy, as from OpenMP's `copyin`, with two exceptions:
///
/// - What a kernel sets by itself on a new thread is each thread's own: a buffer, its size, a
/// number.
/// - Threads cannot be given one address, as they may write there. And it is not known which other
///   variables go with it. So a program or library that leaves one hands down nothing.
///
/// The probe tells if that matters. Only for the thread of main(), unless it says otherwise.
class Bequest {
 public:
  static Bequest& of_main();

  /// As main() reaches run(), and before the runtime has set any variables of its own.
  void take_stock();

  bool is_empty() const { return pieces_.empty(); }

  /// For a new thread: which pieces it has written to, in a form for leave_out().
  Words find_written() const;
  void leave_out(const Words& written);

  /// From now on, any other thread gets its copy before it first runs the program's code.
  void hand_down();

 private:
  /// Of one variable, mostly. A larger one would more often take in parts of two.
  using Value = std::uint32_t;

  struct Piece {
    std::size_t module = 0;  ///< As the loader numbers those that have such variables.
    std::size_t offset = 0;
    Value first = 0;  ///< What a new thread has.
    Value value = 0;
    std::uint8_t bytes = 0;
    bool is_of_address = false;

    void* place_here() const;
  };

  void add_changes(std::size_t module, std::string_view first, std::string_view now);
  static void inherit();

  std::vector<Piece> pieces_;
};

}  // namespace bellows::node
