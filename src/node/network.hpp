#pragma once

#include <string>

#include "net/credentials.hpp"
#include "node/timed_calls.hpp"
#include "store/disk/folder.hpp"
#include "wire/job.pb.h"

// What a node finds out about the network before it joins.
namespace bellows::node {

/// The IP address that a --listen stands for. Where there is a choice, it is the one that leads to
/// the job's ledger, or else to its coordinator. Throws Error.
std::string address_to_listen_on(const std::string& listen, const store::Folder& job);

/// Throws Error, having told the coordinator, if full-sized packets do not pass between this
/// machine and a running job. Such a node could join, and would spoil each grow that it was in.
void check_mtu(const std::string& node, const store::Folder& job, const wire::Settings& settings,
               const net::Credentials& credentials, const TimedCalls& job_calls);

}  // namespace bellows::node
