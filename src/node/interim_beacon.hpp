#pragma once

#include <memory>
#include <stop_token>

#include "ledger/etcd.hpp"
#include "store/disk/disk.hpp"
#include "wire/message.pb.h"

namespace bellows::node {

/// Keeps a holder's beacon changing from the end of one incarnation to the start of the next, for
/// as long as this lives. Whatever the process waits for meanwhile, the job sees that it is alive.
class InterimBeacon {
 public:
  InterimBeacon(wire::Beacon beacon, std::shared_ptr<store::Disk> job,
                std::shared_ptr<ledger::Etcd> etcd);
  ~InterimBeacon() { stop_.request_stop(); }
  InterimBeacon(const InterimBeacon&) = delete;
  InterimBeacon& operator=(const InterimBeacon&) = delete;

 private:
  std::stop_source stop_;
};

}  // namespace bellows::node
