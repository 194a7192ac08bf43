#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/types.hpp"
#include "net/credentials.hpp"
#include "net/transport.hpp"
#include "wire/client.pb.h"
#include "wire/job.pb.h"
#include "wire/peer.hpp"

namespace bellows::net {

/// Asks a job's nodes, and blocks for the answer. It listens nowhere, and keeps its connection from
/// one call to the next. For one thread at a time.
class Client {
 public:
  /// Throws Error if the credentials are damaged. For `segment_bytes`, see TcpOptions.
  Client(const Credentials& credentials, const wire::Settings& settings, int segment_bytes = 0);

  /// The reply with the request's id. Gives nothing at once if the connection fails, or after
  /// `timeout`; the request may then have been acted on all the same. A peer id of zero means
  /// whoever listens at the address.
  std::optional<wire::Reply> ask(const wire::Peer& node, const wire::Request& request,
                                 Seconds timeout);

  /// Why the last call gave nothing.
  const std::string& error() const { return error_; }

 private:
  std::unique_ptr<Transport> transport_;
  wire::Peer last_asked_;
  std::string error_;
};

}  // namespace bellows::net
