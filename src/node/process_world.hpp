#pragma once

#include <spdlog/logger.h>

#include <array>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "ledger/etcd.hpp"
#include "net/doorbell.hpp"
#include "net/transport.hpp"
#include "node/call_timer.hpp"
#include "node/contention.hpp"
#include "node/export_writer.hpp"
#include "node/kernel_server.hpp"
#include "node/spot_checks.hpp"
#include "node/thread_pool.hpp"
#include "node/trace.hpp"
#include "protocol/node.hpp"
#include "protocol/world.hpp"

namespace bellows::node {

/// The real World, for one incarnation. The thread that makes it is the protocol's.
class ProcessWorld final : public protocol::World {
 public:
  /// What outlives an incarnation.
  struct Process {
    const net::Doorbell& doorbell;  ///< The one that the transport listens for.
    spdlog::logger& log;
    Trace* trace;  ///< May be null.
    std::uint32_t threads;
    ExportWriter& exports;
    const ProvedSlip& proved_slip;
  };

  ProcessWorld(const Process& process, std::unique_ptr<net::Transport> transport,
               std::unique_ptr<ledger::Etcd> etcd);

  ProcessWorld(const ProcessWorld&) = delete;
  ProcessWorld& operator=(const ProcessWorld&) = delete;
  ~ProcessWorld() override;

  /// Waits until something happens or `deadline` comes, and tells the node of it.
  void deliver(protocol::Node& node, Seconds deadline);

  /// Set once stop() has been called.
  const std::optional<protocol::Outcome>& outcome() const { return outcome_; }

  /// Drops the tasks that have not begun, sends what is queued, and closes the connections.
  void shut_down();

  /// Whether the tasks that were running have ended. The destructor would wait for them.
  bool wait_for_tasks(Seconds timeout);

  Seconds now() const override;
  Seconds unix_time() const override;
  void send(const wire::Peer& to, wire::Lane lane, const wire::Message& message) override;
  void disconnect(NodeId node) override;
  bool has_died(const wire::NodeInfo& node) const override;
  void run(protocol::Task task) override;
  void call_as_loop(const std::function<void()>& call) override;
  void serve(std::shared_ptr<protocol::KernelSource> source,
             std::function<void()> collect) override;
  void with_source_locked(const std::function<void()>& change) override {
    server_.with_lock(change);
  }
  Seconds time_taken_from_kernels() override { return contention_.lost_s(); }
  Seconds time_beside_kernels() override { return contention_.others_ran_s() / bulk_cores_; }
  std::optional<wire::Fault> watch_calls() override;
  void read_ledger(protocol::LedgerCallback callback) override;
  void swap_ledger(std::string expected_stamp, protocol::LedgerEntry next,
                   protocol::LedgerCallback callback) override;
  void put_beacon(const std::string& name, const Bytes& beacon,
                  const std::function<void()>& done) override;
  void get_beacons(const protocol::BeaconsCallback& callback) override;
  void log(const std::string& line) override;
  void stop(protocol::Outcome outcome) override;

 private:
  ThreadPool& pool(protocol::Pool which) { return pools_[static_cast<std::size_t>(which)]; }
  Seconds time_to_doze();
  void tell(protocol::Node& node, net::Event& event);
  void answer(const wire::Peer& from, const wire::Request& request);
  void call_ledger(std::function<std::optional<ledger::Entry>()> call,
                   protocol::LedgerCallback callback);

  /// From a thread of `pool`: has the protocol's thread call `completion`. That thread is woken by
  /// the first call of this function from `wake_by` on, or whose pool has no backlog.
  void complete(std::function<void()> completion, Seconds wake_by, ThreadPool& pool);

  const Process process_;
  std::unique_ptr<net::Transport> transport_;
  const std::shared_ptr<net::ChannelSet> channels_;
  const Seconds doze_;  ///< After a message, while kernels are queued.
  Seconds heard_at_ = 0;
  std::optional<protocol::Outcome> outcome_;
  std::string last_link_failure_;
  CallTimer call_timer_;

  // For the ledger's thread alone.
  const std::unique_ptr<ledger::Etcd> etcd_;
  bool ledger_away_ = false;

  std::mutex mutex_;
  std::vector<std::function<void()>> completions_;
  Seconds wake_by_ = 0;  ///< The earliest among the completions.
  bool has_rung_ = false;

  std::function<void()> collect_;
  KernelServer server_;
  const std::uint32_t bulk_cores_;
  Contention contention_{pools_.front(), process_.threads};

  // One for each protocol::Pool, and then the ledger's. Last, so that their threads end first.
  std::array<ThreadPool, 11> pools_;
};

}  // namespace bellows::node
