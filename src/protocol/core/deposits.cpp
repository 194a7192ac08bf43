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

}  // namespace

std::string finding_path(const NodeConfig& finder) {
  return fmt::format("{}/{}-{}", kFolder, finder.settings.amendments(), finder.info.id());
}

std::string specimen_path(const NodeConfig& owner) {
  return fmt::format("{}-{}", finding_path(owner), hash_bytes(owner.info.name()));
}

bool Deposits::Specimen::is_of(const std::string& name) const {
  return hash_bytes(name) == owners_name;
}

Deposits list_deposits(store::Disk& disk, const wire::Record& record,
                       const std::set<NodeId>& judged) {
  Deposits deposits;
  for (const std::string& name : disk.list(std::string(kFolder))) {
    const auto numbers = store::numbers_in(name);
    if (numbers.size() < 2 || numbers[0] > record.amendments()) continue;
    const auto path = fmt::format("{}/{}", kFolder, name);
    const bool is_specimen = numbers.size() > 2;
    if (numbers[0] < record.amendments() || (is_specimen && judged.contains(numbers[1]))) {
      store::try_remove(disk, path);
    } else if (is_specimen) {
      deposits.specimens.push_back({path, numbers[1], numbers[2]});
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
  return list_deposits(disk, record, {});
}

bool is_recorded(const wire::Record& record, const wire::Finding& finding) {
  return !finding.has_slip() &&
         std::ranges::any_of(record.disputes(), [&](const wire::Dispute& dispute) {
           return dispute.challenger() == finding.name() &&
                  are_of_same_superstep(dispute.comparison(), finding.difference());
         });
}

}  // namespace bellows::protocol
