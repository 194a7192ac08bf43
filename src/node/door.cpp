#include "node/door.hpp"

#include "base/check.hpp"
#include "base/clock.hpp"
#include "grid/loop/takeover.hpp"
#include "grid/user_code.hpp"
#include "net/client.hpp"
#include "node/computation/computation.hpp"
#include "node/computation/file_calls.hpp"
#include "node/computation/input_watch.hpp"
#include "node/job_folder.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/history/history.hpp"
#include "store/settings.hpp"

namespace bellows::node {
namespace {

constexpr Seconds kAskTimeout = 1;
constexpr Seconds kRetryGap = 0.2;

}  // namespace

void tell_coordinator(const store::Folder& folder, const wire::Settings& settings,
                      const wire::Request::Unfit& unfit) {
  wire::Request request;
  request.set_id(1);
  *request.mutable_unfit() = unfit;
  net::Client client(net::load_credentials(folder.way()), settings);
  const auto job = store::posix_disk(folder);
  const Seconds give_up = steady_seconds() + settings.failure_timeout_s();
  for (; steady_seconds() < give_up; sleep_for(kRetryGap)) {
    const auto head = store::read_head(*job);
    if (!head || head->coordinator.address.empty()) continue;
    const auto reply = client.ask(head->coordinator, request, kAskTimeout);
    if (reply && !reply->retry()) return;
  }
}

wire::Settings pass_the_door(const grid::Definition& definition, const Options& options,
                             const store::Folder& folder) {
  const auto job = store::posix_disk(folder);
  const std::optional<wire::Settings> settings = store::read_settings(*job);
  if (!settings) throw Error("{} holds no job; make one with `bellows create`", options.job);
  // main() may have taken minutes, with the arguments and the inputs of an earlier computation.
  if (settings->computation().folder() != options.computation) throw replaced_error(options.job);
  const std::optional<std::string> difference = find_difference(definition, *settings, job);
  if (!difference) return *settings;
  wire::Request::Unfit unfit;
  unfit.set_node(options.name);
  unfit.set_why(grid::one_line(*difference));
  // A job that is starting would otherwise wait for this node.
  tell_coordinator(folder, *settings, unfit);
  throw Error("{}", *difference);
}

std::shared_ptr<const grid::Definition> with_input_checks(const grid::Definition& definition,
                                                          std::shared_ptr<store::Disk> job,
                                                          const wire::Settings& settings) {
  auto checked = std::make_shared<grid::Definition>(definition);
  checked->takeover = grid::takeover_of(settings.computation());
  Inputs* const inputs = watched_inputs();
  if (inputs == nullptr) return checked;
  // Never destroyed, since a kernel may outlast the node.
  auto* const watch = new InputWatch(*inputs, job, settings);
  grid::call_watch = watch;
  checked->starts.emplace_back([watch](grid::KernelContext&) { watch->check_large_inputs(); });
  return checked;
}

}  // namespace bellows::node
