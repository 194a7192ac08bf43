#include "node/network.hpp"

#include <fmt/format.h>

#include <memory>
#include <optional>
#include <random>
#include <vector>

#include "base/check.hpp"
#include "ledger/members.hpp"
#include "net/address.hpp"
#include "net/mtu.hpp"
#include "node/door.hpp"
#include "node/watchdog.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/history/history.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::node {
namespace {

/// With no address if there has been none, or JOB cannot be read just now.
wire::Peer last_coordinator(const store::Folder& job) try {
  return store::read_head(*store::posix_disk(job)).value_or(store::Head{}).coordinator;
} catch (const Error&) {
  return {};
}

/// Hundreds may join a large job at once, and their tests would fill the coordinator's link.
/// Nothing for a small job, or if JOB cannot be read just now.
std::string some_worker_of_a_large_job(const store::Folder& job) try {
  constexpr int kLarge = 32;
  const auto disk = store::posix_disk(job);
  const auto layouts = store::list_layouts(*disk);
  if (layouts.empty()) return "";
  const wire::Record record = store::read_layout(*disk, layouts.back());
  std::vector<std::string> addresses;
  for (const wire::Member& member : record.members()) {
    if (member.working()) addresses.push_back(member.info().address());
  }
  if (std::ssize(addresses) < kLarge) return "";
  return addresses[std::random_device()() % addresses.size()];
} catch (const Error&) {
  return "";
}

std::optional<asio::ip::address> address_in_job(const store::Folder& job) {
  const auto members = ledger::read_members(job.way());
  const std::string url = members.empty() ? last_coordinator(job).address : members[0].client_url;
  const auto endpoint = net::endpoint_of(url.substr(url.rfind('/') + 1), wire::Lane::kControl);
  return endpoint ? std::optional(endpoint->address()) : std::nullopt;
}

}  // namespace

std::string address_to_listen_on(const std::string& listen, const store::Folder& job) {
  return listen.empty() ? "" : net::local_address(listen, address_in_job(job)).to_string();
}

void check_mtu(const std::string& node, const store::Folder& job, const wire::Settings& settings,
               const net::Credentials& credentials, const TimedCalls& job_calls) {
  const auto coordinator = std::make_shared<wire::Peer>();
  const auto worker = std::make_shared<std::string>();
  try {
    job_calls([worker, job] { *worker = some_worker_of_a_large_job(job); });
    if (!worker->empty() && net::has_sound_path(credentials, settings, *worker)) return;
    job_calls([coordinator, job] { *coordinator = last_coordinator(job); });
  } catch (const Error&) {
    return;  // The node can join without JOB.
  }
  const auto fault = net::find_mtu_fault(credentials, settings, *coordinator);
  watchdog::note_sign_of_life();
  if (!fault) return;
  wire::Request::Unfit unfit;
  unfit.set_node(node);
  // Otherwise the fault may be at either end. The job need not be using its bulk network just now.
  unfit.set_is_sick(fault->nodes.size() > 1 && !fault->loses_all);
  const std::string ends =
      fmt::format("between its machine and {} (at {})",
                  fmt::join(fault->nodes.rbegin(), fault->nodes.rend(), " or "), fault->address);
  unfit.set_why(fault->loses_all ? "nothing passes " + ends + "; check the network of --bulk-listen"
                                 : "small packets pass " + ends +
                                       ", but full-sized ones are lost; compare the MTU of its "
                                       "interface with that of the switch's ports");
  tell_coordinator(job, settings, unfit);
  throw Error("this node cannot join: {}", unfit.why());
}

}  // namespace bellows::node
