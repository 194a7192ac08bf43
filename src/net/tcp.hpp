#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>

#include "base/types.hpp"
#include "net/credentials.hpp"
#include "net/doorbell.hpp"
#include "net/ports.hpp"
#include "net/transport.hpp"
#include "wire/job.pb.h"

namespace bellows::net {

struct TcpOptions {
  NodeId id = 0;
  Credentials credentials;
  /// As for local_address(). Unset for a client, which listens nowhere.
  std::optional<std::string> listen;
  std::string bulk_listen;  ///< Empty: as `listen`.
  PortRange ports;
  bool encrypt = true;      ///< If not, connections go plain once both ends are authenticated.
  std::uint32_t lanes = 1;  ///< The most threads that carry tiles.
  std::uint32_t compute_threads = 1;  ///< No more than so many carry faces.
  std::string host;  ///< Nodes of one host share memory for their faces. Empty: with none.
  int segment_bytes =
      0;  ///< The most in a packet, both ways, if it dials. Zero: as the MTU allows.
  Seconds failure_timeout = 10;
  Seconds idle_timeout = 60;
  /// A channel then gives a face back. The protocol's thread can keep up with so slow a link.
  Seconds face_timeout = 1;
  std::size_t max_queued_bytes = std::size_t{8} << 30;  ///< For one peer on one lane.
  const Doorbell* doorbell = nullptr;                   ///< Must outlive the transport.
};

/// Options with a fresh random id, and what the job's settings say.
TcpOptions tcp_options(const Credentials& credentials, const wire::Settings& settings);

/// TCP with mutual TLS. A node dials each peer and lane on demand, and sends only on connections
/// that it dialled, so that each loss is seen by the sender. Throws Error.
std::unique_ptr<Transport> make_tcp_transport(const TcpOptions& options);

}  // namespace bellows::net
