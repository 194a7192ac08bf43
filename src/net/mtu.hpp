#pragma once

#include <optional>
#include <string>
#include <vector>

#include "net/credentials.hpp"
#include "wire/job.pb.h"
#include "wire/peer.hpp"

namespace bellows::net {

/// Small packets pass between this machine and others, and full-sized ones vanish. That is what a
/// switch does whose port has a smaller MTU than the machines.
struct MtuFault {
  std::vector<std::string> nodes;  ///< All that were tried: one or two, on different machines.
  std::string address;             ///< Of the first of them, on the network that has the fault.
  bool loses_all = false;          ///< Small ones too, but only on the bulk lane's own network.
};

/// Whether full-sized packets pass at once between here and a node on another machine, on both of
/// its networks. That clears this machine, at no cost to the coordinator's link.
bool has_sound_path(const Credentials& credentials, const wire::Settings& settings,
                    const std::string& address);

/// Tests the paths from here to a running job, on both of its networks if it has two. It takes one
/// exchange with the coordinator if all is well, and ten or twenty seconds to be sure of a fault. A
/// job that does not answer, or is not running, shows none.
std::optional<MtuFault> find_mtu_fault(const Credentials& credentials,
                                       const wire::Settings& settings,
                                       const wire::Peer& coordinator);

}  // namespace bellows::net
