#include "net/client.hpp"

#include <chrono>
#include <limits>
#include <utility>

#include "net/tcp.hpp"

namespace bellows::net {

class Client::Parts {
 public:
  std::unique_ptr<Transport> transport;
  wire::Peer last_asked;
  std::string error;
};

Client::Client(const Credentials& credentials, const wire::Settings& settings)
    : parts_(std::make_unique<Parts>()) {
  TcpOptions options = tcp_options(credentials, settings);
  // The answer to a request for a checkpoint can be long in coming.
  options.idle_timeout = std::numeric_limits<Seconds>::infinity();
  parts_->transport = make_tcp_transport(options);
}

Client::~Client() = default;

std::optional<wire::Reply> Client::ask(const wire::Peer& node, const wire::Request& request,
                                       Seconds timeout) {
  Transport& transport = *parts_->transport;
  const wire::Peer last = std::exchange(parts_->last_asked, node);
  if (last.id != node.id || last.address != node.address) transport.disconnect(last.id);

  wire::Message message;
  *message.mutable_request() = request;
  transport.send(node, wire::Lane::kControl, message);

  const auto start = std::chrono::steady_clock::now();
  for (Seconds left = timeout; left > 0;) {
    for (Event& event : transport.poll(left)) {
      if (const auto* failure = std::get_if<LinkFailure>(&event)) {
        parts_->error = failure->why;
        return std::nullopt;
      }
      wire::Message& answer = std::get<Arrival>(event).message;
      if (answer.has_reply() && answer.reply().id() == request.id()) {
        return std::move(*answer.mutable_reply());
      }
    }
    left =
        timeout - std::chrono::duration<Seconds>(std::chrono::steady_clock::now() - start).count();
  }
  transport.disconnect(node.id);
  parts_->error = node.address + ": no answer in time";
  return std::nullopt;
}

const std::string& Client::error() const {
  return parts_->error;
}

}  // namespace bellows::net
