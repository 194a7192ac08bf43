#include "cli/os/wrapping.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <optional>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "node/signals.hpp"

namespace bellows::cli {
namespace {

/// The outer side's first byte. It is the number of no signal.
constexpr char kGreeting = 0;
constexpr Seconds kPatienceAfterSignal = 5;  // With a wrapper that has yet to start its node.
constexpr int kLookGapMs = 100;

/// The stop signals and the end of a child, as something to poll for.
class Signals {
 public:
  Signals() {
    sigset_t awaited = node::stop_signals();
    sigaddset(&awaited, SIGCHLD);
    std::signal(SIGCHLD, SIG_DFL);
    sigprocmask(SIG_BLOCK, &awaited, nullptr);
    descriptor_ = signalfd(-1, &awaited, SFD_NONBLOCK | SFD_CLOEXEC);
    if (descriptor_ < 0) throw Error("cannot wait for signals: {}", std::strerror(errno));
  }

  /// Waits briefly for either. Gives whether `channel` can be read.
  bool wait_beside(int channel) const {
    std::array<pollfd, 2> watched{{{channel, POLLIN, 0}, {descriptor_, POLLIN, 0}}};
    return poll(watched.data(), watched.size(), kLookGapMs) > 0 && watched[0].revents != 0;
  }

  /// The next stop signal that has come, or zero.
  int take() {
    signalfd_siginfo caught{};
    while (read(descriptor_, &caught, sizeof caught) > 0) {
      if (caught.ssi_signo == SIGINT && std::exchange(was_interrupted_, true) &&
          node::may_be_echo(caught.ssi_code, static_cast<pid_t>(caught.ssi_pid)))
        continue;
      if (caught.ssi_signo != SIGCHLD) return static_cast<int>(caught.ssi_signo);
    }
    return 0;
  }

 private:
  int descriptor_;
  bool was_interrupted_ = false;
};

/// In a session of its own, so that a terminal's Ctrl-C reaches the node once.
pid_t start_child(const Launch& launch) {
  const auto die_with_us = die_with(getpid());
  const pid_t child = fork();
  if (child < 0) throw Error("cannot start another process: {}", std::strerror(errno));
  if (child > 0) return child;
  try {
    die_with_us();
    setsid();
    become(launch);
  } catch (const std::exception& error) {
    fmt::print(stderr, "bellows: {}\n", error.what());
  }
  _exit(EXIT_FAILURE);
}

std::optional<int> status_of(pid_t child) {
  int status = 0;
  return waitpid(child, &status, WNOHANG) == child ? std::optional(status) : std::nullopt;
}

[[noreturn]] void end_as(int status) {
  if (WIFEXITED(status)) _exit(WEXITSTATUS(status));
  constexpr int kSignalExit = 128;
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);
  std::signal(WTERMSIG(status), SIG_DFL);
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_UNBLOCK, &all, nullptr);
  raise(WTERMSIG(status));
  _exit(kSignalExit + WTERMSIG(status));  // The first process of a container cannot kill itself.
}

[[noreturn]] void end_with(int exit_code, const char* why) {
  fmt::print(stderr, "bellows: {}\n", why);
  _exit(exit_code);
}

/// The outer side's end of the wrapper's standard input.
class Channel {
 public:
  Channel() {
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends_.data()) != 0)
      throw Error("cannot open a local socket: {}", std::strerror(errno));
    tell(kGreeting);
  }

  int own_end() const { return ends_[0]; }
  int far_end() const { return ends_[1]; }
  void tell(char byte) const { send(own_end(), &byte, 1, MSG_DONTWAIT | MSG_NOSIGNAL); }

  /// The far end is kept until then, to see this by.
  bool was_greeting_read() {
    char next = 0;
    if (far_end() >= 0 &&
        (recv(far_end(), &next, 1, MSG_PEEK | MSG_DONTWAIT) != 1 || next != kGreeting))
      close(std::exchange(ends_[1], -1));
    return far_end() < 0;
  }

  void listen() {
    int status = 0;
    if (recv(own_end(), &status, sizeof status, MSG_WAITALL) == sizeof status) {
      nodes_status_ = status;
    } else {
      close(std::exchange(ends_[0], -1));
    }
  }

  /// Neither the wrapper nor anything that it has started holds it any more.
  bool has_ended() const { return own_end() < 0; }
  /// None if the inner side was killed, or the wrapper carries input only one way.
  std::optional<int> nodes_status() const { return nodes_status_; }

 private:
  std::array<int, 2> ends_{};
  std::optional<int> nodes_status_;
};

}  // namespace

void run_outside_wrapper(const Launch& launch) {
  Signals signals;
  Channel channel;
  Launch wrapped = launch;
  wrapped.input = channel.far_end();
  const pid_t wrapper = start_child(wrapped);
  std::optional<int> wrappers_status;
  std::optional<Seconds> signalled_at;
  while (!wrappers_status || !channel.has_ended()) {
    if (signals.wait_beside(channel.own_end())) channel.listen();
    if (!wrappers_status) wrappers_status = status_of(wrapper);
    while (const int number = signals.take()) {
      channel.tell(static_cast<char>(number));
      if (!signalled_at) signalled_at = steady_seconds();
    }
    const bool is_overdue = signalled_at && steady_seconds() > *signalled_at + kPatienceAfterSignal;
    if (channel.was_greeting_read() || (!wrappers_status && !is_overdue)) continue;
    kill(-wrapper, SIGKILL);
    if (signalled_at) end_with(EXIT_SUCCESS, "released before it had joined");
    if (*wrappers_status != 0) end_as(*wrappers_status);
    end_with(EXIT_FAILURE, "the command in --wrap has ended without starting the node");
  }
  end_as(channel.nodes_status().value_or(*wrappers_status));
}

void run_inside_wrapper(const Launch& node) {
  Signals signals;
  char byte = 0;
  if (read(STDIN_FILENO, &byte, 1) != 1 || byte != kGreeting)
    throw Error("the command in --wrap must pass its standard input on, as `docker run -i` does");
  const pid_t child = start_child(node);
  std::optional<int> status;
  while (!(status = status_of(child))) {
    if (signals.wait_beside(STDIN_FILENO))
      kill(child, read(STDIN_FILENO, &byte, 1) == 1 ? byte : SIGKILL);
    // From the wrapper, or from a scheduler that signals every process. To repeat this does no
    // harm.
    if (signals.take() != 0) kill(child, SIGTERM);
  }
  send(STDIN_FILENO, &*status, sizeof *status, MSG_NOSIGNAL);
  end_as(*status);
}

}  // namespace bellows::cli
