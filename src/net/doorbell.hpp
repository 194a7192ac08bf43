#pragma once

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

  /// The descriptor is readable from a ring until the next silence.
  void silence() const;
  int descriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

}  // namespace bellows::net
