#include "cli/client/writer.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/clock.hpp"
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
  sleep_for(kPollGap);
}

}  // namespace

// Each shows itself before it looks, so of two at least one sees the other. The one with the later
// name then steps back.
JobLock::JobLock(const Job& job) : job_name_(job.name) {
  const auto folder = job.path / node::kWritersFolder;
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
  Lookout lookout(job.path / node::kWritersFolder, job.settings);
  const Seconds began = steady_seconds();
  for (auto others = lookout.look(); !others.empty(); others = lookout.look())
    wait_for(others.front(), job, began);
}

// Nodes that outlive a job's end hold nothing that it needs.
std::optional<std::string> find_runner(const Job& job) {
  if (job.final_status()) return std::nullopt;
  const auto alive = Lookout(job.path / node::kRunnersFolder, job.settings).wait_until_deserted();
  if (alive.empty() || job.final_status()) return std::nullopt;
  return fmt::format("{} is alive ({}/{} lists all that may be)", alive.front().who, job.name,
                     node::kRunnersFolder);
}

}  // namespace bellows::cli
