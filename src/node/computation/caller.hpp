#pragma once

#include <atomic>
#include <cstdint>

// Tells the program's file calls from the runtime's own.
namespace bellows::node {

/// Whose code a thread runs. One that the program starts goes on with the work of its parent.
enum class Work : std::uint8_t { kRuntime, kProgram };
Work own_work();
void set_own_work(Work work);

/// The calls that this thread makes meanwhile are not the program's.
class Inside {
 public:
  Inside();
  Inside(const Inside&) = delete;
  Inside& operator=(const Inside&) = delete;
  ~Inside();

  /// Whether this thread has one. Other threads may read it while this one lives.
  static const std::atomic<bool>& flag();

 private:
  bool was_;
};

}  // namespace bellows::node
