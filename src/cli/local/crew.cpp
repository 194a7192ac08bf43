#include "cli/local/crew.hpp"

#include <csignal>

#include "base/clock.hpp"
#include "cli/local/nodes.hpp"

namespace bellows::cli {

// All are killed before any is waited for, so that none has time to mourn the others.
Crew::~Crew() {
  for (auto& [name, child] : own_) child.kill();
  tether_.cut();
}

void Crew::start(const std::vector<std::string>& names, node::Options node) {
  for (const std::string& name : names) {
    node.name = name;
    const auto entry = own_.try_emplace(name, node_launch(job_, node), log_path(job_, name)).first;
    known_.insert(entry->second.pid());
  }
}

std::vector<Crew::Exit> Crew::take_roll() {
  for (const auto& [pid, socket] : tether_.tied()) known_.insert(pid);
  std::vector<Exit> exits;
  for (auto entry = own_.begin(); entry != own_.end();) {
    auto& [name, child] = *entry;
    const bool gone = !child.running();
    if (gone && (child.gave_up() || child.was_killed()))
      exits.push_back({name, child.last_words(), child.was_killed()});
    entry = gone ? own_.erase(entry) : std::next(entry);
  }
  return exits;
}

void Crew::give_notice() {
  constexpr Seconds kGap = 1;
  if (notified_at_ && steady_seconds() < *notified_at_ + kGap) return;
  notified_at_ = steady_seconds();
  for (auto& [name, child] : own_) {
    if (child.running()) kill(child.pid(), SIGTERM);
  }
  for (const auto& [pid, socket] : tether_.tied()) {
    if (pid > 0) kill(pid, SIGTERM);
  }
}

bool Crew::empty() {
  return own_.empty() && tether_.tied().empty();
}

}  // namespace bellows::cli
