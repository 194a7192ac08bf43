#include "protocol/core/deposits.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/hash.hpp"
#include "protocol/core/differences.hpp"
#include "store/disk/files.hpp"

namespace bellows::protocol {
namespace {

constexpr std::string_view kFolder = "audits";

/// Nothing if it has gone, or is damaged.
std::optional<wire::Finding> read_finding(store::Disk& disk, const std::string& path) {
  auto bytes = store::read_file(disk, path);
  try {
    wire::Finding finding;
    if (bytes && finding.ParseFromString(store::without_checksum(std::move(*bytes), path)))
      return finding;
    return std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

Deposits::AuditSample audit_sample_at(const std::string& path,
                                      const std::vector<std::uint64_t>& numbers) {
  Deposits::AuditSample audit_sample{path, numbers[1], numbers[2]};
  if (numbers.size() < 6) return audit_sample;
  audit_sample.phase = static_cast<std::uint32_t>(numbers[3]);
  audit_sample.owners_host = numbers[4];
  audit_sample.kind = static_cast<Deposits::AuditSample::Kind>(numbers[5]);
  return audit_sample;
}

}  // namespace

std::string finding_path(const NodeConfig& finder) {
  return fmt::format("{}/{}-{}", kFolder, finder.settings.amendments(), finder.info.id());
}

std::string audit_sample_path(const NodeConfig& owner, std::uint32_t phase,
                              Deposits::AuditSample::Kind kind) {
  Deposits::AuditSample audit_sample{.owners_host = hash_bytes(owner.info.host()), .kind = kind};
  // A host has only one, however often the job is resumed there.
  if (!audit_sample.is_of_host()) {
    audit_sample.owner = owner.info.id();
    audit_sample.owners_name = hash_bytes(owner.info.name());
    audit_sample.phase = phase;
  }
  return audit_sample.path_under(owner.settings.amendments());
}

std::string Deposits::AuditSample::path_under(std::uint32_t amendments) const {
  return fmt::format("{}/{}-{}-{}-{}-{}-{}", kFolder, amendments, owner, owners_name,
                     phase.value_or(0), owners_host, static_cast<int>(kind));
}

bool Deposits::AuditSample::is_from(const std::string& host) const {
  return hash_bytes(host) == owners_host;
}

bool Deposits::AuditSample::is_of(const std::string& name) const {
  return hash_bytes(name) == owners_name;
}

Deposits list_deposits(store::Disk& disk, const wire::Record& record,
                       const std::function<bool(const Deposits::AuditSample&)>& is_cleared) {
  Deposits deposits;
  for (const std::string& name : disk.list(std::string(kFolder))) {
    const auto numbers = store::numbers_in(name);
    if (numbers.size() < 2 || numbers[0] > record.amendments()) continue;
    const auto path = fmt::format("{}/{}", kFolder, name);
    const bool is_audit_sample = numbers.size() > 2;
    if (numbers[0] < record.amendments() ||
        (is_audit_sample && is_cleared(audit_sample_at(path, numbers)))) {
      store::try_remove(disk, path);
    } else if (is_audit_sample) {
      deposits.audit_samples.push_back(audit_sample_at(path, numbers));
    } else if (auto finding = read_finding(disk, path); finding && is_recorded(record, *finding)) {
      store::try_remove(disk, path);
    } else if (finding) {
      deposits.findings.push_back(std::move(*finding));
    }
  }
  return deposits;
}

Deposits list_deposits(store::Disk& disk, std::uint32_t amendments) {
  wire::Record record;
  record.set_amendments(amendments);
  return list_deposits(disk, record, [](const Deposits::AuditSample&) { return false; });
}

void drop_later_deposits(store::Disk& disk, std::uint32_t amendments) {
  for (const std::string& name : disk.list(std::string(kFolder))) {
    const auto numbers = store::numbers_in(name);
    if (!numbers.empty() && numbers[0] > amendments)
      disk.remove(fmt::format("{}/{}", kFolder, name));
  }
}

bool is_recorded(const wire::Record& record, const wire::Finding& finding) {
  return !finding.has_slip() &&
         std::ranges::any_of(record.disputes(), [&](const wire::Dispute& dispute) {
           return dispute.challenger() == finding.name() &&
                  are_of_same_superstep(dispute.comparison(), finding.difference());
         });
}

}  // namespace bellows::protocol
