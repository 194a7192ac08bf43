#include <zlib.h>

#include <map>
#include <set>
#include <string>

#include "sim/checks/checks.hpp"
#include "store/disk/files.hpp"

namespace bellows::sim {
namespace {

class SnapshotCheck : public Watcher {
 public:
  explicit SnapshotCheck(Cluster& cluster) : cluster_(cluster) {}

  void on_task_done(const protocol::Task& task) override {
    if (std::string_view(task.name) == "publish snapshot") look();
  }

  void on_fault(const Fault& /*fault*/) override { look(); }

  void on_end(const std::vector<wire::Event>& history) override {
    look();
    std::set<std::string> reported;
    for (const wire::Event& event : history) {
      if (event.event() == "snapshot" && !reported.insert(event.file()).second)
        cluster_.fail("snapshots: {} was reported twice", event.file());
      if (event.event() == "snapshot" && seen_.contains(event.file())) check_report(event);
      if (event.event() == "snapshot_lost")
        cluster_.fail("snapshots: {} was given up: {}", event.file(), event.why());
    }
    if (seen_.empty() && !cluster_.scenario().workload.takes_snapshots()) return;
    const auto expected = cluster_.scenario().workload.run_serially().snapshots;
    for (const auto& [path, bytes] : seen_) {
      if (!expected.contains(path) || expected.at(path) != bytes)
        cluster_.fail("snapshots: {} is not a serial run's", path);
    }
    for (const auto& [path, bytes] : expected) {
      if (!cluster_.job_disk().size(path)) cluster_.fail("snapshots: {} is missing", path);
    }
  }

 private:
  void check_report(const wire::Event& event) {
    const Bytes& file = seen_.at(event.file());
    const auto crc = crc32_z(0, reinterpret_cast<const Bytef*>(file.data()), file.size());
    if (event.bytes() != file.size() || event.crc32() != fmt::format("{:08x}", crc))
      cluster_.fail("snapshots: {} was reported with a wrong size or checksum", event.file());
  }

  void look() {
    for (const std::string folder : {"snapshots", "snapshots/coarse"}) {
      for (const std::string& name : cluster_.job_disk().list(folder)) {
        if (!name.ends_with(".h5")) continue;
        const std::string path = folder + '/' + name;
        const Bytes bytes = store::read_file(cluster_.job_disk(), path).value();
        if (seen_.try_emplace(path, bytes).first->second != bytes)
          cluster_.fail("snapshots: {} has changed", path);
      }
    }
  }

  Cluster& cluster_;
  std::map<std::string, Bytes> seen_;
};

}  // namespace

std::unique_ptr<Watcher> check_snapshots(Cluster& cluster) {
  return std::make_unique<SnapshotCheck>(cluster);
}

}  // namespace bellows::sim
