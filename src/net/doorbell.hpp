#pragma once

#include "base/types.hpp"

namespace bellows::net {

/// Wakes the thread that waits in Transport::poll().
class Doorbell {
 public:
  Doorbell();
  ~Doorbell();
  Doorbell(const Doorbell&) = delete;
  Doorbell& operator=(const Doorbell&) = delete;

  /// Safe from any thread, and from a signal handler.
  void ring() const;

  /// Returns once it has rung since the last silence, or after `timeout`.
  void wait(Seconds timeout) const;

  /// The descriptor is readable from a ring until the next silence.
  void silence() const;
  int descriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

}  // namespace bellows::net
