#include "node/relay.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>

#include "node/entry.hpp"

namespace bellows::node::relay {
namespace {

int channel = -1;
ssize_t passed_on = 0;

}  // namespace

void take_up() {
  if (std::getenv(kVariable) == nullptr) return;
  unsetenv(kVariable);
  channel = fcntl(kDescriptionDescriptor, F_DUPFD_CLOEXEC, kDescriptionDescriptor);
  sigset_t held;
  sigemptyset(&held);
  for (const int number : {SIGTERM, SIGINT}) sigaddset(&held, number);
  pthread_sigmask(SIG_BLOCK, &held, nullptr);
}

// The numbers stay in the socket, since the node may be a fork of this process.
void pass_on_signals() {
  if (channel < 0) return;
  pollfd other_end{.fd = channel};
  if (poll(&other_end, 1, 0) > 0 && (other_end.revents & POLLHUP) != 0) std::_Exit(EXIT_FAILURE);
  std::array<char, 64> numbers{};
  const ssize_t count = recv(channel, numbers.data(), numbers.size(), MSG_PEEK | MSG_DONTWAIT);
  if (passed_on < count) kill(getpid(), numbers[passed_on++]);
}

void tell_exit_code(int code) {
  const auto byte = static_cast<char>(code);
  if (channel >= 0) send(channel, &byte, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace bellows::node::relay
