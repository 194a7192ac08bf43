#pragma once

#include <sys/types.h>

#include <atomic>
#include <csignal>
#include <cstdint>

namespace bellows::node {

/// Tells whether some instructions of this process have been run. A breakpoint costs nothing until
/// a thread trips it, and is then gone. A process has one of these, and one thread at a time may
/// call it.
class Breakpoints {
 public:
  struct Point {
    std::uintptr_t instruction = 0;
    std::uint8_t first_byte = 0;
    Point* next = nullptr;
    bool is_set = false;
    std::atomic<pid_t> tripped_by = 0;
  };

  /// It is never destroyed, since a thread may trip a point while the process exits.
  static Breakpoints& of_process();

  /// It grows whenever a point is tripped or that is forgotten. Any thread may ask.
  std::uint64_t events() const { return events_; }

  /// One that has been tripped stays so. Null if the system does not let the code be changed.
  const Point* set(std::uintptr_t instruction);
  /// Those that the calling thread has tripped can be set again.
  void forget_own_trips();

 private:
  Breakpoints() = default;
  static void on_trap(int signal, siginfo_t* info, void* context);
  Point* find(std::uintptr_t instruction) const;

  std::atomic<Point*> points_ = nullptr;
  std::atomic<std::uint64_t> events_ = 0;
  struct sigaction usual_{};
};

}  // namespace bellows::node
