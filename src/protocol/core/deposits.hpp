#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "protocol/core/config.hpp"
#include "wire/message.pb.h"

// A *deposit* is what a node leaves in the job's folder for whoever comes after it: a specimen that
// nobody has judged, or a finding that the coordinator may not have heard of. The file is the only
// account of it, so it outlives its node, the coordinator and the ledger.
namespace bellows::protocol {

std::string specimen_path(const NodeConfig& owner);
std::string finding_path(const NodeConfig& finder);

struct Deposits {
  struct Specimen {
    std::string path;
    NodeId owner = 0;
    std::uint64_t owners_name = 0;  ///< Its hash.

    bool is_of(const std::string& name) const;
  };
  std::vector<Specimen> specimens;
  std::vector<wire::Finding> findings;
};

/// Leaves out, and deletes, the specimens of owners that are `judged`, the differences that the
/// record has, and all that an earlier program left, which this one cannot compute again.
/// Not for the protocol's thread.
Deposits list_deposits(store::Disk& disk, const wire::Record& record,
                       const std::set<NodeId>& judged);
/// For those who have no record.
Deposits list_deposits(store::Disk& disk, std::uint32_t amendments);

/// By name, since a resume forgets the challengers' ids.
bool is_recorded(const wire::Record& record, const wire::Finding& finding);

}  // namespace bellows::protocol
