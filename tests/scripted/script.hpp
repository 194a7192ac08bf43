#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sim/actors/client.hpp"
#include "sim/actors/faults.hpp"
#include "sim/world/cluster.hpp"

namespace bellows::sim {

using Names = std::vector<std::string>;

/// A simulated job that suffers only the faults that a test deals it. A seed tells another story
/// after every change to the protocol; a script goes on passing through the same flaw.
///
/// Machines are given by number. The first coordinates, and each is a host of its own.
class Script : public ::testing::TestWithParam<int>, private Watcher {
 protected:
  static constexpr Seconds kTimeout = 4;

  /// Starts a job on the first `nodes` machines, and runs it until it has a save, if it can. With a
  /// `rack_size`, each rack has an uplink half as fast as a link.
  void begin(int nodes, int spare_machines = 0, int rack_size = 0);
  /// Ends the job, and expects the right answer and no broken promise.
  void TearDown() override;

  /// Marks the test of a bug that is still open, by its page in journal/bugs. The test is counted
  /// as skipped if the first promise that it breaks has `words` in it. Otherwise it fails.
  void expect_to_fail(std::string page, std::string words) {
    open_bug_ = OpenBug{std::move(page), std::move(words)};
  }
  /// A promise of the test's own. Once one is broken, no more time passes.
  void require(bool is_kept, const std::string& otherwise) {
    if (!is_kept) cluster_->fail("{}", otherwise);
  }

  void run_for(Seconds time);
  void run_until(const std::function<bool()>& done);
  void run_until_event(const std::string& kind);

  Cluster& cluster() { return *cluster_; }
  Client& client() { return *client_; }
  Machine& machine(int number) { return cluster_->machines().at(number); }
  Process& node(int number) { return *machine(number).process; }
  void start(int number) { cluster_->start(machine(number)); }
  bool works(int number);

  // What a story needs to know of the job, however the protocol keeps it.
  Process& coordinator() { return cluster_->process(cluster_->record().coordinator()); }
  Process& owner_of(TileId tile);
  TileId first_tile_of(int number);
  /// Whether that machine's node really has a saved copy of the tile.
  bool holds(int number, TileId tile);
  /// The node that has one besides the owner.
  Process& second_holder_of(TileId tile);
  /// The machines that hold some tile which the first machine does not, and the rest of the
  /// `nodes`.
  std::pair<std::vector<int>, std::vector<int>> holders_and_others(int nodes);
  /// The job has stopped for a recovery, and has yet to choose what to go on from.
  bool is_taking_stock() const { return !cluster_->record().has_restore(); }
  /// It computes nothing, and only writes its save.
  bool is_only_writing() const { return cluster_->record().restore().write_only(); }
  wire::Restore::Source restored_from() const { return cluster_->record().restore().source(); }
  Step restored_step() const { return cluster_->record().restore().cursor().step(); }

  /// Both ways, between every machine of one list and every one of the other.
  void cut(const std::vector<int>& near, const std::vector<int>& far, Seconds lasts);
  void refuse(int number, Ways ways, Seconds lasts) {
    sim::refuse(*cluster_, machine(number), ways, lasts);
  }
  void fill_disk(Seconds lasts);
  /// The disk refuses a write request, so that hidden copies can come back only over the network.
  void prevent_rescue() { cluster_->job_volume()->set_failing("summons"); }
  void take_ledger_away(Seconds lasts);

  /// The `node` of each such event so far.
  Names events(const std::string& kind) const;
  Names warnings() const;

  // To be set before begin().
  std::function<void(Scenario&)> adjust_;
  std::function<void()> prepare_;  ///< Once there are machines, and before any has a node.
  bool checks_last_copy_ = false;
  bool is_timed_ = false;  ///< Whether stalls and deadlines are judged too.

  std::vector<wire::Reply> releases_;

 private:
  struct OpenBug {
    std::string page;
    std::string words;
  };

  void on_event(const wire::Event& event) override { events_.push_back(event); }
  void on_reply(const wire::Request& asked, const wire::Reply& reply, Seconds) override;

  std::unique_ptr<Cluster> cluster_;
  std::unique_ptr<Client> client_;
  std::vector<std::unique_ptr<Watcher>> checks_;
  std::vector<wire::Event> events_;
  std::optional<OpenBug> open_bug_;
};

}  // namespace bellows::sim
