#include "node/state/fork_server.hpp"

#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "node/computation/fence.hpp"
#include "node/state/rewind.hpp"

namespace bellows::node {
namespace {

/// False if the other process has gone.
template <class Byte, class Call>
bool transfer(Call call, int socket, Byte* data, std::size_t size) {
  while (size > 0) {
    const ssize_t done = call(socket, data, size, MSG_NOSIGNAL);
    if (done < 0 && errno == EINTR) continue;
    if (done <= 0) return false;
    data += done;
    size -= done;
  }
  return true;
}

Bytes size_of(std::string_view bytes) {
  const std::size_t size = bytes.size();
  return {reinterpret_cast<const char*>(&size), sizeof size};
}

/// In one piece, so that the other process wakes once.
bool send_bytes(int socket, std::string_view bytes) {
  const Bytes whole = size_of(bytes).append(bytes);
  return transfer(send, socket, whole.data(), whole.size());
}

std::optional<Bytes> receive_bytes(int socket) {
  std::size_t size = 0;
  if (!transfer(recv, socket, reinterpret_cast<char*>(&size), sizeof size)) return std::nullopt;
  Bytes bytes(size, '\0');
  if (!transfer(recv, socket, bytes.data(), size)) return std::nullopt;
  return bytes;
}

/// A message that carries one descriptor to another process.
struct Envelope {
  explicit Envelope(int descriptor) {
    *CMSG_FIRSTHDR(&message) = {CMSG_LEN(sizeof descriptor), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(control.data() + CMSG_LEN(0), &descriptor, sizeof descriptor);
  }
  int descriptor() const {
    int descriptor = -1;
    std::memcpy(&descriptor, control.data() + CMSG_LEN(0), sizeof descriptor);
    return descriptor;
  }

  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
};

/// False for a message with no head, which asks for a rewinding.
[[gnu::noinline]] bool answer_question(const ForkServer::Answer& answer, int socket) {
  std::optional<Bytes> head = receive_bytes(socket);
  if (head && head->empty()) return false;
  std::optional<Bytes> body = receive_bytes(socket);
  if (!head || !body || !send_bytes(socket, answer(std::move(*head), std::move(*body))))
    fence::end_process();
  return true;
}

[[gnu::noinline]] void answer_questions(const ForkServer::Answer& answer, int socket) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (;;) {
    if (answer_question(answer, socket)) continue;
    can_rewind() ? rewind_memory() : prepare_to_rewind(__builtin_frame_address(0));
  }
}

/// They are ending too. While one is left, the program's file cannot be written.
void wait_for_copies() {
  const Seconds give_up = steady_seconds() + 1;
  while (waitpid(-1, nullptr, WNOHANG) == 0 && steady_seconds() < give_up) sleep_for(0.001);
}

/// It ends when its parent does. A signal to the process group, which asks a node to leave, must
/// not end it earlier.
[[noreturn]] void make_copies(const ForkServer::Prepare& prepare, const ForkServer::Answer& answer,
                              int socket) try {
  sigset_t all;
  sigfillset(&all);
  sigdelset(&all, SIGSYS);
  sigprocmask(SIG_SETMASK, &all, nullptr);
  std::signal(SIGCHLD, SIG_IGN);
  prctl(PR_SET_NAME, "bellows-copy");
  prepare(socket);
  for (;;) {
    Envelope envelope(-1);
    if (TEMP_FAILURE_RETRY(recvmsg(socket, &envelope.message, 0)) <= 0) break;
    if (fork() == 0) {
      close(socket);
      answer_questions(answer, envelope.descriptor());
    }
    close(envelope.descriptor());
  }
  wait_for_copies();
  fence::end_process();
} catch (...) {
  fence::end_process();
}

}  // namespace

ForkServer::Copy::~Copy() {
  if (socket_ >= 0) close(socket_);
}

void ForkServer::Copy::rewind() {
  unsent_ += size_of({});
}

void ForkServer::Copy::pose(std::string_view head, std::string_view body) {
  for (const std::string_view part : {head, body}) unsent_.append(size_of(part)).append(part);
}

std::optional<Bytes> ForkServer::Copy::hear() {
  const Bytes questions = std::exchange(unsent_, {});
  const bool is_sent = transfer(send, socket_, questions.data(), questions.size());
  return is_sent ? receive_bytes(socket_) : std::nullopt;
}

ForkServer::ForkServer(const Prepare& prepare, const Answer& answer) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0 ||
      (server_ = fork()) < 0) {
    throw Error("cannot start the process that checks the program for hidden state: {}",
                std::strerror(errno));
  }
  close(ends[server_ == 0 ? 0 : 1]);
  if (server_ == 0) make_copies(prepare, answer, ends[1]);
  socket_ = ends[0];
}

ForkServer::~ForkServer() {
  shutdown(socket_, SHUT_RDWR);
  close(socket_);
  TEMP_FAILURE_RETRY(waitpid(server_, nullptr, 0));
}

std::unique_ptr<ForkServer::Copy> ForkServer::make_copy() const {
  std::array ends{-1, -1};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) == 0) {
    const Envelope envelope(ends[1]);
    TEMP_FAILURE_RETRY(sendmsg(socket_, &envelope.message, MSG_NOSIGNAL));
    close(ends[1]);
  }
  return std::make_unique<Copy>(ends[0]);
}

}  // namespace bellows::node
