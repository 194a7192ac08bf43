#include "node/bystander.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <utility>

#include "base/check.hpp"
#include "grid/check/rehearsal.hpp"
#include "grid/user_code.hpp"

namespace bellows::node {
namespace {

/// A FrozenInput's bytes follow it.
struct Request {
  std::uint64_t phase = 0;
  std::uint64_t bytes = 0;
};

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

bool send_all(int socket, const void* data, std::size_t size) {
  return transfer(send, socket, static_cast<const char*>(data), size);
}

bool receive_all(int socket, void* data, std::size_t size) {
  return transfer(recv, socket, static_cast<char*>(data), size);
}

/// A kernel that fails here ends the process, and that is the answer.
[[noreturn]] void serve(const grid::Definition& definition, int socket) try {
  const int nowhere = open("/dev/null", O_WRONLY);
  dup2(nowhere, STDOUT_FILENO);
  dup2(nowhere, STDERR_FILENO);
  for (Request request; receive_all(socket, &request, sizeof request);) {
    Bytes bytes(request.bytes, '\0');
    if (!receive_all(socket, bytes.data(), bytes.size())) break;
    grid::FrozenInput input(std::move(bytes));
    const grid::PhaseSpec& phase = definition.phases.at(request.phase);
    const std::uint64_t hash = grid::run_user_code({"phase", phase.name.c_str()}, [&] {
      return grid::hash_of(grid::Rehearsal(definition, phase, input, {}).run());
    });
    if (!send_all(socket, &hash, sizeof hash)) break;
  }
  _exit(EXIT_SUCCESS);
} catch (...) {
  _exit(EXIT_FAILURE);
}

class Child {
 public:
  explicit Child(const grid::Definition& definition) {
    std::array<int, 2> ends{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0 || (id_ = fork()) < 0)
      throw Error("check mode cannot start its second process: {}", std::strerror(errno));
    close(ends[id_ == 0 ? 0 : 1]);
    if (id_ == 0) serve(definition, ends[1]);
    socket_ = ends[0];
  }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child() {
    shutdown(socket_, SHUT_RDWR);
    close(socket_);
    waitpid(id_, nullptr, 0);
  }

  std::optional<std::uint64_t> ask(std::uint32_t phase, const Bytes& input) const {
    const Request request{phase, input.size()};
    std::uint64_t hash = 0;
    const bool has_answered = send_all(socket_, &request, sizeof request) &&
                              send_all(socket_, input.data(), input.size()) &&
                              receive_all(socket_, &hash, sizeof hash);
    return has_answered ? std::optional(hash) : std::nullopt;
  }

 private:
  pid_t id_ = -1;
  int socket_ = -1;
};

}  // namespace

grid::Bystander start_bystander(const grid::Definition& definition) {
  return [child = std::make_shared<Child>(definition)](std::uint32_t phase,
                                                       const grid::FrozenInput& input) {
    return child->ask(phase, input.bytes());
  };
}

}  // namespace bellows::node
