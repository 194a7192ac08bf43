#include "net/doorbell.hpp"

#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <cerrno>
#include <cmath>
#include <cstring>

#include "base/check.hpp"

namespace bellows::net {

Doorbell::Doorbell() : descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (descriptor_ < 0) throw Error("cannot make an eventfd: {}", std::strerror(errno));
}

Doorbell::~Doorbell() {
  close(descriptor_);
}

void Doorbell::ring() const {
  eventfd_write(descriptor_, 1);
}

void Doorbell::wait(Seconds timeout) const {
  pollfd rung{.fd = descriptor_, .events = POLLIN};
  const timespec limit{.tv_sec = static_cast<time_t>(timeout),
                       .tv_nsec = static_cast<long>(std::fmod(timeout, 1) * 1e9)};
  ppoll(&rung, 1, &limit, nullptr);
}

void Doorbell::silence() const {
  eventfd_t rings = 0;
  eventfd_read(descriptor_, &rings);
}

}  // namespace bellows::net
