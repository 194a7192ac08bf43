#include "node/interim_beacon.hpp"

#include <functional>
#include <system_error>
#include <thread>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "protocol/core/beacons.hpp"
#include "protocol/core/tuning.hpp"

namespace bellows::node {
namespace {

using Show = std::function<void(const wire::Beacon&)>;

void beat(const std::stop_token& stop, wire::Beacon beacon, const Show& show) {
  while (true) {
    sleep_for(protocol::tuning::kBeaconInterval);
    if (stop.stop_requested()) return;
    beacon.set_beat(beacon.beat() + 1);
    try {
      show(beacon);
    } catch (const Error&) {
      continue;  // The other place may take it.
    }
  }
}

/// Either place may hang, so each has a thread that nobody waits for.
void start(const std::stop_source& stop, const wire::Beacon& beacon, Show show) try {
  std::thread(beat, stop.get_token(), beacon, std::move(show)).detach();
} catch (const std::system_error&) {
  return;  // The node may yet rejoin in time.
}

}  // namespace

InterimBeacon::InterimBeacon(wire::Beacon beacon, std::shared_ptr<store::Disk> job,
                             std::shared_ptr<ledger::Etcd> etcd) {
  for (auto& save : *beacon.mutable_inventory()->mutable_saves()) save.clear_cursor();
  start(stop_, beacon,
        [job = std::move(job)](const auto& it) { protocol::write_beacon(*job, it); });
  start(stop_, beacon, [etcd = std::move(etcd)](const auto& it) {
    etcd->put_beacon(it.name(), it.SerializeAsString());
  });
}

}  // namespace bellows::node
