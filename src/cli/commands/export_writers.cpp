#include "cli/commands/export_writers.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <optional>
#include <stop_token>
#include <thread>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/client/coordinator_client.hpp"
#include "cli/os/process.hpp"
#include "cli/show/text.hpp"

namespace bellows::cli {
namespace {

namespace fs = std::filesystem;

/// A node that is not reached leaves more to the others, and that is all.
void invite_nodes(const Job& job, const fs::path& folder, const std::stop_token& stop) try {
  constexpr Seconds kTimeout = 0.5;
  const auto status = job.final_status() ? std::nullopt : CoordinatorClient(job).glance();
  if (!status) return;
  net::Client client(net::load_credentials(job.folder.way()), job.settings);
  wire::Request request;
  request.set_join_export(folder);
  for (const wire::NodeStatus& node : status->nodes()) {
    if (stop.stop_requested()) return;
    if (node.state() == "leaving" || node.state() == "sick") continue;
    request.set_id(node.info().id());
    client.ask({node.info().id(), node.info().address()}, request, kTimeout);
  }
} catch (const Error& error) {
  complain(fmt::format("warning: the job's nodes cannot write: {}", error.what()));
}

Launch launch_of(const Job& job, const fs::path& folder, const std::string& launcher) {
  Launch launch{.command = {"/bin/sh", "-c", fmt::format("exec {} \"$@\"", launcher), "sh",
                            this_program(), "join-export", job.path, folder}};
  launch.environment = own_environment();
  return launch;
}

class Writers {
 public:
  Writers(const Job& job, const fs::path& folder, const std::string& launcher) {
    if (!launcher.empty()) launcher_.emplace(launch_of(job, folder, launcher), folder / "log");
    inviting_ = std::jthread(
        [&job, folder](const std::stop_token& stop) { invite_nodes(job, folder, stop); });
  }
  Writers(const Writers&) = delete;
  Writers& operator=(const Writers&) = delete;

  /// A launcher that still waits for machines is given a moment to withdraw its request.
  ~Writers() {
    constexpr Seconds kToWithdraw = 2;
    constexpr Seconds kBetweenLooks = 0.01;
    if (!launcher_) return;
    if (launcher_->gave_up())
      complain(fmt::format("warning: --with failed: {}", launcher_->last_words()));
    if (launcher_->running()) ::kill(-launcher_->pid(), SIGTERM);
    const Seconds deadline = steady_seconds() + kToWithdraw;
    while (launcher_->running() && steady_seconds() < deadline) sleep_for(kBetweenLooks);
  }

 private:
  std::optional<Child> launcher_;
  std::jthread inviting_;
};

}  // namespace

std::shared_ptr<void> invite_writers(const Job& job, const fs::path& folder,
                                     const std::string& launcher) {
  return std::make_shared<Writers>(job, folder, launcher);
}

}  // namespace bellows::cli
