#include "cli/client/writer.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "base/owners.hpp"
#include "node/watchdog.hpp"
#include "store/settings.hpp"

namespace bellows::cli {
namespace {

using node::Lookout;

constexpr Seconds kPollGap = 0.05;
constexpr Seconds kPatience = 1000;  // `amend` may wait three times for a program's main().

void wait_for(const Lookout::Other& writer, const Job& job, Seconds since) {
  if (steady_seconds() > since + kPatience) {
    throw Error("{} is being changed by another command ({}); let that end, and try again",
                job.name, writer.who);
  }
  node::watchdog::note_sign_of_life();
  sleep_for(kPollGap);
}

}  // namespace

// Each shows itself before it looks, so of two at least one sees the other. The one with the later
// name then steps back.
JobLock::JobLock(const Job& job) : job_name_(job.name) {
  if (is_colleagues(job.folder.way()))
    throw Error("permission denied for {}: only its owner can change it", job.name);
  const auto folder = job.folder.way() / node::kWritersFolder;
  Lookout lookout(folder, job.settings);
  for (const Seconds began = steady_seconds();;) {
    std::vector<Lookout::Other> others = lookout.look();
    if (presence_)
      std::erase_if(others, [&](const auto& other) { return other.name == presence_->name(); });
    if (others.empty() && presence_) return;
    if (others.empty()) {
      presence_.emplace(folder, job.settings, node::Presence::IfAbsent::kStayAbsent);
      continue;
    }
    if (presence_ && others.front().name < presence_->name()) presence_.reset();
    wait_for(others.front(), job, began);
  }
}

void JobLock::check_held() const {
  if (!is_held())
    throw Error("another command has taken over {} while this one stood still", job_name_);
}

void JobLock::write_settings(const Job& job) const {
  check_held();
  store::write_settings(*job.disk, job.settings);
}

void wait_for_writer(const Job& job) {
  Lookout lookout(job.folder.way() / node::kWritersFolder, job.settings);
  const Seconds began = steady_seconds();
  for (auto others = lookout.look(); !others.empty(); others = lookout.look())
    wait_for(others.front(), job, began);
}

Error doubt_about(const Job& job, const Lookout::Other& runner, std::string_view why) {
  return Error(
      "cannot tell whether {0} is paused or dead: {1}; look with `ps` on the machines that {2}/{3} "
      "names, and if those processes are gone, say so with `rm {2}/{3}/*`",
      runner.who, why, job.name, node::kRunnersFolder);
}

bool has_live_runner(const Job& job) {
  Lookout lookout(job.folder.way() / node::kRunnersFolder, job.settings);
  for (auto others = lookout.look(); !others.empty(); others = lookout.look()) {
    if (std::ranges::any_of(others, &Lookout::Other::is_alive)) return true;
    sleep_for(kPollGap);
  }
  return false;
}

// Nodes that outlive a job's end hold nothing that it needs.
std::optional<std::string> find_runner(const Job& job) {
  if (job.final_status()) return std::nullopt;
  const auto alive =
      Lookout(job.folder.way() / node::kRunnersFolder, job.settings).wait_until_deserted();
  if (alive.empty() || job.final_status()) return std::nullopt;
  if (std::ranges::all_of(alive, &Lookout::Other::is_in_doubt))
    throw doubt_about(job, alive.front(), "it is silent, but its lock is still held");
  return fmt::format("{} is alive ({}/{} lists all that may be)", alive.front().who, job.name,
                     node::kRunnersFolder);
}

}  // namespace bellows::cli
