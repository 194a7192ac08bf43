#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "sim/scenario.hpp"
#include "sim/world/ledger.hpp"
#include "sim/world/network.hpp"
#include "sim/world/process.hpp"
#include "sim/world/watcher.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::sim {

enum class Verbosity : std::uint8_t { kQuiet, kStory, kMessages };

/// Everything that exists in one run, and what an all-seeing observer knows of it.
class Cluster {
 public:
  Cluster(std::uint64_t seed, const Overrides& overrides, Verbosity verbosity);
  Cluster(std::uint64_t seed, const std::function<Scenario(Random&)>& make_scenario,
          Verbosity verbosity);

  Seconds now() const { return timeline_.now(); }
  Timeline& timeline() { return timeline_; }
  Random& random() { return random_; }
  Scenario& scenario() { return scenario_; }
  Network& network() { return network_; }
  Ledger& ledger() { return ledger_; }
  const std::shared_ptr<Volume>& job_volume() { return job_volume_; }
  store::Disk& job_disk() { return *job_disk_; }  ///< As a client sees it.
  std::deque<Machine>& machines() { return machines_; }

  /// Starts a node, unless the machine has one.
  /// With `earlier`, it is that process which joins again, with its saved copies.
  void start(Machine& machine, const Process* earlier = nullptr,
             protocol::Node::Legacy legacy = {});
  std::vector<Process*> alive();
  Process& process(NodeId id) { return *processes_.at(id); }

  /// The last that was written to the ledger, whatever has become of the ledger since.
  const wire::Record& record() const { return record_; }
  const wire::Member* member(NodeId id) const;

  /// Tells the watchers of the events that have become readable.
  void read_history();
  std::vector<wire::Event> whole_history();
  bool finished() const { return finished_; }

  void add(Watcher& watcher) { watchers_.push_back(&watcher); }

  template <class Hook, class... Args>
  void tell(Hook hook, const Args&... args) {
    for (Watcher* watcher : watchers_) (watcher->*hook)(args...);
  }

  template <class... Args>
  void note(fmt::format_string<Args...> format, Args&&... args) const {
    if (verbosity_ != Verbosity::kQuiet) print(fmt::format(format, std::forward<Args>(args)...));
  }
  void trace(const std::string& from, const std::string& to, const wire::Message& message) const;

  /// A promise is broken. The run ends after the current action.
  template <class... Args>
  void fail(fmt::format_string<Args...> format, Args&&... args) {
    if (!failure_.empty()) return;
    failure_ = fmt::format(format, std::forward<Args>(args)...);
    note("BROKEN {}", failure_);
  }
  const std::string& failure() const { return failure_; }

 private:
  void on_write(const Bytes& value, bool was_overtaken);
  void print(const std::string& line) const;

  Verbosity verbosity_;
  Random random_;
  Scenario scenario_;
  Timeline timeline_;
  Network network_;
  Ledger ledger_;
  std::shared_ptr<Volume> job_volume_ = std::make_shared<Volume>();
  std::shared_ptr<store::Disk> job_disk_;
  store::HistoryReader history_;
  std::deque<Machine> machines_;
  std::map<NodeId, std::unique_ptr<Process>> processes_;
  std::vector<Watcher*> watchers_;
  wire::Record record_;
  bool finished_ = false;
  std::string failure_;
};

}  // namespace bellows::sim
