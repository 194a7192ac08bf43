#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <list>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "protocol/node.hpp"
#include "protocol/work/save/copies.hpp"
#include "sim/scenario.hpp"
#include "sim/world/carrier.hpp"
#include "sim/world/channels.hpp"
#include "sim/world/network.hpp"
#include "sim/world/volume.hpp"

namespace bellows::sim {

class Cluster;
class Process;

/// What becomes of a kernel that never ends.
enum class Ailment : std::uint8_t { kCrash, kHang };

/// A place for one node at a time, and what is wrong with it.
struct Machine {
  MachineSpec spec;
  std::string name;
  Port port = 0;
  Process* process = nullptr;  ///< Null while it is free.
  double slowdown = 1;
  Seconds next_kernel_delay = 0;
  /// For a script: what World::time_beside_kernels() gives. It costs the kernels nothing.
  std::function<Seconds()> time_beside_kernels = [] { return 0.0; };
  Seconds kernel_ends_at = 0;  ///< For a script: a node that is fenced off joins no sooner.
  /// What a kernel does here on that tile in that superstep, for a program with a fault of its own.
  std::function<std::optional<Ailment>(TileId, Step)> poison;
  /// Whether a kernel on that tile, from that step, gets its process killed.
  std::function<bool(TileId, Step)> is_deadly;
  Step steps_ahead = 0;  ///< How far into its stretch a kernel is taken to be, when it ails.
  /// Whether a kernel that runs here now gives a wrong result. To be set before a node starts.
  std::function<bool()> errs;
  /// The same for a decision that it makes in an open stretch.
  std::function<bool()> misjudges;
  /// Edits each message that comes here, to stand for a flaw that no fault has shown yet.
  std::function<void(wire::Message&)> garbles;
  Seconds clock_skew = 0;
  int ledger_cuts = 0;
  std::optional<Seconds> swaps_time_out;  ///< After so long, while reads are answered.
  MountHealth mount;
};

/// One incarnation of a node, and the world as it sees it.
class Process : public protocol::World, public Endpoint {
 public:
  Process(Cluster& cluster, Machine& machine, NodeId id, const Process* earlier,
          protocol::Node::Legacy legacy);

  NodeId id() const { return id_; }
  Machine& machine() const { return machine_; }
  bool alive() const { return alive_; }
  Seconds started_at() const { return started_at_; }
  /// Of its first incarnation, if it has been fenced off and has joined again.
  Seconds launched_at() const { return launched_at_; }
  protocol::NodeGauges gauges() const { return node_->gauges(); }
  const protocol::Copies& copies() const { return node_->copies(); }
  const protocol::Catalog* catalog() const { return node_->catalog(); }
  const store::Shelf& shelf() const { return *shelf_; }
  Volume& scratch() { return *scratch_; }

  /// A task that began in a crawl is slow to its end, which may be long after the fault's.
  struct Crawl {
    double slowdown = 1;
    Seconds until = -1;
  };
  Crawl crawl() const { return crawl_; }

  void demand_release(Seconds within);
  void pause(Seconds duration);
  Seconds paused_until() const { return paused_until_; }
  /// Strikes the next kernel that it starts.
  void ail(Ailment ailment) { ailment_ = ailment; }
  /// None of that pool's tasks ends, until this is set to none.
  void hang_tasks(std::optional<protocol::Pool> pool) { hung_pool_ = pool; }
  bool hangs_tasks() const { return hung_pool_.has_value(); }
  bool has_ailing_kernel() const { return ailment_.has_value(); }
  bool is_sick() const { return has_ailing_kernel() || seems_hung_; }
  /// In its kernels, its other tasks or its mount.
  bool is_ailing() const {
    return is_sick() || hung_pool_ || machine_.mount.kind != MountHealth::kWell;
  }
  bool has_crashed() const { return stuck_ != nullptr && ailment_ == Ailment::kCrash; }
  void crash();
  void cut_power();

  Seconds now() const override;
  Seconds unix_time() const override;
  void send(const wire::Peer& to, wire::Lane lane, const wire::Message& message) override;
  void disconnect(NodeId node) override;
  bool has_died(const wire::NodeInfo& node) const override;
  void run(protocol::Task task) override;
  void serve(std::shared_ptr<protocol::KernelSource> source,
             std::function<void()> collect) override;
  void with_source_locked(const std::function<void()>& change) override;
  Seconds time_taken_from_kernels() override { return taken_s_; }
  Seconds time_beside_kernels() override { return machine_.time_beside_kernels(); }
  std::optional<wire::Fault> watch_calls() override;
  void read_ledger(protocol::LedgerCallback callback) override;
  void swap_ledger(std::string expected_stamp, protocol::LedgerEntry next,
                   protocol::LedgerCallback callback) override;
  void put_beacon(const std::string& name, const Bytes& beacon,
                  const std::function<void()>& done) override;
  void get_beacons(const protocol::BeaconsCallback& callback) override;
  void log(const std::string& line) override;
  void stop(protocol::Outcome outcome) override;

  void receive(const wire::Peer& from, wire::Message message) override;
  void land(const wire::Peer& from, wire::Message header, Bytes bytes) override;
  void link_failed(NodeId node, wire::Lane lane, wire::Suspicion::Sign sign) override;
  void chunks_lost(NodeId node) override;

 private:
  struct Pool {
    std::uint32_t threads = 1;
    std::deque<protocol::Task> waiting;
    std::list<protocol::Task> running;
  };

  protocol::NodeConfig make_config(const Process* earlier);

  /// Calls into the node now, or when it is no longer paused, or never if it is dead.
  template <class Call>
  void enter(Call call, bool wakes = true);
  template <class Call>
  void timed(const char* task, Call call);
  void advance_by(Seconds time);
  void advance();
  protocol::LedgerCallback entering(protocol::LedgerCallback callback);

  void open_channels();
  void receive_by_channel(NodeId from, wire::Message message);

  void start_tasks(Pool& pool);
  Pool& compute_pool() { return pools_[static_cast<int>(protocol::Pool::kCompute)]; }
  std::uint32_t free_thread() const;
  bool take_from_source();
  void take_assigned(const std::shared_ptr<protocol::KernelSource>& source);
  void ring_if_asked(protocol::KernelSource& source);
  Seconds price(const protocol::Task& task);
  bool is_held_up(const protocol::Task& task) const;
  void finish_when_free(const protocol::Task& task, Seconds took,
                        const std::function<void(Seconds)>& finish);
  bool takes_a_core(const protocol::Task& task) const;
  void make_up_for_copies(const protocol::Task& task, Seconds took, Seconds taken_before,
                          const std::function<void(Seconds)>& finish);
  void wait_for_scratch(const protocol::Task& task, Seconds took,
                        const std::function<void(Seconds)>& finish);
  bool begin_kernel(const protocol::Task& task);
  void die_in_mid_task();
  void end();

  Cluster& cluster_;
  Machine& machine_;
  NodeId id_;
  const Seconds started_at_;
  const std::uint64_t resumes_term_;
  const Seconds launched_at_;  ///< A node that rejoins is still the same process.
  Seconds clock_origin_;
  double clock_rate_;
  bool alive_ = true;
  Crawl crawl_;
  Seconds taken_s_ = 0;  ///< From kernels, by copies.
  struct Kernel {
    const protocol::Task* task;
    Seconds began_at;
    std::optional<Step> step;  ///< Looked up only once the kernel is of interest.
  };
  std::vector<Kernel> kernels_;  ///< Those that are running, the oldest first.
  std::optional<Ailment> ailment_;
  std::optional<protocol::Pool> hung_pool_;
  /// A crawl has made one kernel take ten times as long as it should, and over a minute so far.
  bool seems_hung_ = false;
  bool may_be_missed_ = false;
  const protocol::Task* stuck_ = nullptr;
  Seconds paused_until_ = 0;
  std::deque<Action> held_;
  Seconds due_;
  Seconds alarm_;
  bool batching_ = false;
  std::shared_ptr<Volume> scratch_;
  std::shared_ptr<Volume::Mount> job_disk_;
  std::shared_ptr<store::Shelf> shelf_;
  std::shared_ptr<protocol::KernelSource> source_;
  std::function<void()> collect_;
  std::set<std::uint32_t> serving_;  ///< The threads that have taken tiles from it.
  std::shared_ptr<Carrier> carrier_;
  std::shared_ptr<Channels> channels_;  ///< May be null.
  std::unique_ptr<protocol::Node> node_;
  std::array<Pool, 10> pools_;
};

}  // namespace bellows::sim
