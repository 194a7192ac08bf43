#include "protocol/core/beacons.hpp"

#include <fmt/core.h>

#include <functional>
#include <utility>

#include "base/check.hpp"
#include "store/disk/files.hpp"

namespace bellows::protocol {
namespace {

constexpr const char* kFolder = "beacons";

std::string path_of(const std::string& name) {
  return fmt::format("{}/{:016x}", kFolder, std::hash<std::string>()(name));
}

}  // namespace

void write_beacon(store::Disk& job, const wire::Beacon& beacon) {
  const std::string path = path_of(beacon.name());
  const std::string draft = path + ".new";
  job.remove(draft);
  const auto file = job.create(draft);
  if (!file) return;
  file->append(beacon.SerializeAsString());
  file->close();
  job.rename(draft, path);
}

void remove_beacon(store::Disk& job, const std::string& name) {
  job.remove(path_of(name));
}

/// One bad file must not hide the others. But a look that could read none has not found silence.
std::vector<wire::Beacon> read_beacons(store::Disk& job) {
  std::vector<wire::Beacon> beacons;
  std::string failure;
  for (const auto& file : job.list(kFolder)) {
    if (file.ends_with(".new")) continue;
    const auto path = fmt::format("{}/{}", kFolder, file);
    wire::Beacon beacon;
    try {
      if (!beacon.ParseFromString(
              job.read(path, 0, std::min(job.size(path).value_or(0), store::kMaxRecordBytes))))
        continue;
    } catch (const Error& error) {
      failure = error.what();
      continue;
    }
    if (beacon.beat() != 0) beacons.push_back(std::move(beacon));
  }
  if (beacons.empty() && !failure.empty()) throw Error("{}", failure);
  return beacons;
}

}  // namespace bellows::protocol
