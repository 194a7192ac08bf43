#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "base/types.hpp"

namespace bellows::node {

/// Keeps this process as it is now, in a child that does nothing but make copies of itself. A copy
/// has only the thread that made the server. Thread-safe.
class ForkServer {
 public:
  /// A process that answers questions, one at a time, and ends with this object.
  class Copy {
   public:
    explicit Copy(int socket) : socket_(socket) {}
    Copy(const Copy&) = delete;
    Copy& operator=(const Copy&) = delete;
    ~Copy();

    /// Whose answers the socket is sure to hold, if they are short.
    static constexpr std::size_t kMostOpenQuestions = 64;

    /// It is sent with the next hear().
    void pose(std::string_view head, std::string_view body);
    /// The answer to the oldest open question. Nothing if the copy has ended.
    std::optional<Bytes> hear();
    /// The next question finds the copy as new. Call it first before any question: see rewind.hpp.
    void rewind();

   private:
    const int socket_;
    Bytes unsent_;
  };

  /// Runs once, in the server, and must leave that socket open.
  using Prepare = std::function<void(int socket)>;
  /// Runs in a copy, which ends if it throws.
  using Answer = std::function<Bytes(Bytes head, Bytes body)>;

  /// Throws Error.
  ForkServer(const Prepare& prepare, const Answer& answer);
  ForkServer(const ForkServer&) = delete;
  ForkServer& operator=(const ForkServer&) = delete;
  ~ForkServer();

  /// If no process can be had, it gives a copy that has ended.
  std::unique_ptr<Copy> make_copy() const;

 private:
  pid_t server_ = -1;
  int socket_ = -1;
};

}  // namespace bellows::node
