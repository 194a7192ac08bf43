#include "node/door.hpp"

#include "base/check.hpp"
#include "base/clock.hpp"
#include "grid/user_code.hpp"
#include "net/client.hpp"
#include "node/computation/computation.hpp"
#include "node/computation/file_calls.hpp"
#include "node/job_folder.hpp"
#include "store/disk/posix_disk.hpp"
#include "store/history/history.hpp"
#include "store/settings.hpp"

namespace bellows::node {
namespace {

constexpr Seconds kAskTimeout = 1;
constexpr Seconds kRetryGap = 0.2;

/// A job that is starting would otherwise wait for this node. It may not have a coordinator yet.
void tell_coordinator(store::Disk& job, const wire::Settings& settings, const Options& options,
                      const std::string& why) {
  wire::Request request;
  request.set_id(1);
  request.mutable_unfit()->set_node(options.name);
  request.mutable_unfit()->set_why(grid::one_line(why));
  net::Client client(net::load_credentials(options.job), settings);
  const Seconds give_up = steady_seconds() + settings.failure_timeout_s();
  for (; steady_seconds() < give_up; sleep_for(kRetryGap)) {
    const auto head = store::read_head(job);
    if (!head || head->coordinator.address.empty()) continue;
    const auto reply = client.ask(head->coordinator, request, kAskTimeout);
    if (reply && !reply->retry()) return;
  }
}

}  // namespace

wire::Settings pass_the_door(const grid::Definition& definition, const Options& options) {
  const auto job = store::posix_disk(options.job);
  const std::optional<wire::Settings> settings = store::read_settings(*job);
  if (!settings) throw Error("{} holds no job; make one with `bellows create`", options.job);
  // main() may have taken minutes, with the arguments and the inputs of an earlier computation.
  if (settings->computation().folder() != options.computation) throw replaced_error(options.job);
  const std::optional<std::string> difference = find_difference(definition, *settings);
  if (!difference) return *settings;
  tell_coordinator(*job, *settings, options, *difference);
  throw Error("{}", *difference);
}

std::shared_ptr<const grid::Definition> with_input_checks(const grid::Definition& definition) {
  auto checked = std::make_shared<grid::Definition>(definition);
  checked->starts.emplace_back([](grid::KernelContext&) {
    if (const Inputs* const inputs = watched_inputs()) inputs->check_unchanged();
  });
  return checked;
}

}  // namespace bellows::node
