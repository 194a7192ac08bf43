#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/core/config.hpp"
#include "wire/message.pb.h"

// A *deposit* is what a node leaves in the job's folder for whoever comes after it: an audit sample
// that nobody has judged, or a finding that the coordinator may not have heard of. The file is the
// only account of it, so it outlives its node, the coordinator and the ledger.
namespace bellows::protocol {

std::string finding_path(const NodeConfig& finder);

struct Deposits {
  /// All of this is in the file's name, so that one audit sample replaces only its like.
  struct AuditSample {
    enum class Kind : std::uint8_t {
      kOrdinary,
      kLatest,  ///< Of a node that was left alone. Its earlier one may be of when it was sound.
      /// Stands for a host whose nodes have judged only one another. It is kept in case another
      /// host comes, and nothing waits for it otherwise.
      kOfHost,
    };

    std::string path;
    NodeId owner = 0;
    std::uint64_t owners_name = 0;       ///< Its hash.
    std::optional<std::uint32_t> phase;  ///< An older Bellows gave neither this nor what follows.
    std::uint64_t owners_host = 0;       ///< Its hash.
    Kind kind = Kind::kOrdinary;

    bool is_of(const std::string& name) const;
    bool is_from(const std::string& host) const;
    bool is_of_host() const { return kind == Kind::kOfHost; }
    /// Where it belongs in a job that has had so many amendments.
    std::string path_under(std::uint32_t amendments) const;
  };
  std::vector<AuditSample> audit_samples;
  std::vector<wire::Finding> findings;
};

std::string audit_sample_path(const NodeConfig& owner, std::uint32_t phase,
                              Deposits::AuditSample::Kind kind);

/// Leaves out, and deletes, the audit samples that are cleared, the differences that the record
/// has, and all that an earlier program left, which this one cannot compute again. Not for the
/// protocol's thread.
Deposits list_deposits(store::Disk& disk, const wire::Record& record,
                       const std::function<bool(const Deposits::AuditSample&)>& is_cleared);
/// Deletes what an amendment that failed has left.
void drop_later_deposits(store::Disk& disk, std::uint32_t amendments);
/// For those who have no record.
Deposits list_deposits(store::Disk& disk, std::uint32_t amendments);

/// By name, since a resume forgets the challengers' ids.
bool is_recorded(const wire::Record& record, const wire::Finding& finding);

}  // namespace bellows::protocol
