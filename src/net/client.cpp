#include "net/client.hpp"

#include <limits>
#include <utility>

#include "base/clock.hpp"
#include "net/tcp.hpp"

namespace bellows::net {

Client::Client(const Credentials& credentials, const wire::Settings& settings, int segment_bytes) {
  TcpOptions options = tcp_options(credentials, settings);
  options.segment_bytes = segment_bytes;
  // The answer to a request for a checkpoint can be long in coming.
  options.idle_timeout = std::numeric_limits<Seconds>::infinity();
  transport_ = make_tcp_transport(options);
}

std::optional<wire::Reply> Client::ask(const wire::Peer& node, const wire::Request& request,
                                       Seconds timeout) {
  const wire::Peer last = std::exchange(last_asked_, node);
  if (last.id != node.id || last.address != node.address) transport_->disconnect(last.id);

  wire::Message message;
  *message.mutable_request() = request;
  transport_->send(node, wire::Lane::kControl, message);

  const Seconds deadline = steady_seconds() + timeout;
  for (Seconds left = timeout; left > 0; left = deadline - steady_seconds()) {
    for (Event& event : transport_->poll(left)) {
      if (const auto* failure = std::get_if<LinkFailure>(&event)) {
        error_ = failure->why;
        return std::nullopt;
      }
      wire::Message& answer = std::get<Arrival>(event).message;
      if (answer.has_reply() && answer.reply().id() == request.id()) {
        return std::move(*answer.mutable_reply());
      }
    }
  }
  transport_->disconnect(node.id);
  error_ = node.address + ": no answer in time";
  return std::nullopt;
}

}  // namespace bellows::net
