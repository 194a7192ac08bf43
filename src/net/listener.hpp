#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "net/connection.hpp"

namespace bellows::net {

/// One listening socket, and the connections that others have opened to it. Their failures are not
/// reported: whoever dialled will notice, and only they know what was lost.
class Listener final : public Reactor::Work,
                       public Connection::Owner,
                       public std::enable_shared_from_this<Listener> {
 public:
  /// Listens on a free port among the station's. Throws Error.
  Listener(Station& station, const std::string& host);

  void start();
  Endpoint endpoint() const { return acceptor_.local_endpoint(); }

  /// Sends on the connection that a client opened, if it is still there.
  void answer(NodeId client, const wire::Message& message);
  bool has_queued() const;

 private:
  /// Has connected, and has yet to prove that it is of this job.
  struct Stranger {
    std::shared_ptr<Connection> connection;
    Clock::time_point deadline;
  };

  void serve() override;
  void greeted(Connection& connection) override;
  void ended(Connection& connection, Ending ending, const std::string& why) override;

  void make_room();
  void expire_strangers();
  void forget_stranger(const Connection& connection);

  Station& station_;
  const std::size_t max_silent_;
  const std::size_t max_speaking_;
  asio::ip::tcp::acceptor acceptor_;
  asio::steady_timer pause_;
  asio::steady_timer expiry_;
  bool expiry_set_ = false;
  std::deque<Stranger> strangers_;  // Oldest first.
  std::map<std::pair<NodeId, wire::Lane>, std::shared_ptr<Connection>> peers_;
};

}  // namespace bellows::net
