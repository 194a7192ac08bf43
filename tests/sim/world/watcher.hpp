#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "protocol/world.hpp"
#include "wire/message.pb.h"

namespace bellows::sim {

struct Machine;
class Process;

enum class FaultKind : std::uint8_t {
  kCrash,
  kPowerCut,
  kHostPowerCut,
  kBlackout,  ///< Every node and the shared disk.
  kPause,
  kCrawl,
  kLongKernel,
  kCutLink,
  kIsolation,
  kPartition,
  kReset,
  kBitFlip,
  kLedgerAway,
  kLedgerFailing,
  kLedgerRestored,
  kLedgerWiped,
  kDiskFull,
  kCheckpointDamage,
  kSpillDamage,
  kClockJump,
  // A node lives on, and misbehaves. These are drawn only for Scenario::sick_nodes.
  kKernelCrash,
  kKernelHang,
  kFullScratch,
  kCrawlingLink,
  kSickMount,
  kRefusal,  ///< Only for Harshness::refusals.
  // And these for Harshness::stuck_copies.
  kHungTask,
  kLostChunks,
};
inline constexpr auto kFirstSickness = static_cast<std::size_t>(FaultKind::kKernelCrash);
inline constexpr auto kSicknesses = static_cast<std::size_t>(FaultKind::kRefusal) - kFirstSickness;
constexpr bool is_sickness(FaultKind kind) {
  return kind >= FaultKind::kKernelCrash && kind != FaultKind::kRefusal;
}
inline constexpr std::array kFaultNames{
    "crash",        "power cut",   "host power cut",    "blackout",       "pause",
    "crawl",        "long kernel", "cut link",          "isolation",      "partition",
    "reset",        "bit flip",    "ledger away",       "ledger failing", "ledger restored",
    "ledger wiped", "disk full",   "checkpoint damage", "spill damage",   "clock jump",
    "kernel crash", "kernel hang", "full scratch",      "crawling link",  "sick mount",
    "refusal",      "hung task",   "lost chunks"};

struct Fault {
  FaultKind kind = FaultKind::kCrash;
  std::vector<Machine*> machines;  ///< Those it strikes. For a partition, the smaller side.
  Seconds lasts = 0;
  std::string file;  ///< The one that was damaged.
};

/// Sees what happens in a run. It may be called from inside a node, so it acts only later.
class Watcher {
 public:
  virtual ~Watcher() = default;

  virtual void on_message(const wire::Message& /*sent*/) {}
  virtual void on_delivery(NodeId /*from*/, const Process& /*to*/,
                           const wire::Message& /*message*/) {}
  virtual void on_ledger_call(const Process& /*caller*/) {}
  virtual void on_task_done(const protocol::Task& /*task*/) {}
  virtual void on_kernel(const Process& /*process*/, TileId /*tile*/, Seconds /*took*/) {}
  /// Real processor time, of a machine that is timed. `task` is null on the protocol's thread.
  virtual void on_timed(const Process& /*process*/, const char* /*task*/, Seconds /*took*/) {}
  virtual void on_superstep(Step /*ended*/) {}
  virtual void on_record(const wire::Record& /*before*/, const wire::Record& /*written*/) {}
  virtual void on_event(const wire::Event& /*readable*/) {}
  virtual void on_reply(const wire::Request& /*asked*/, const wire::Reply& /*reply*/,
                        Seconds /*asked_at*/) {}
  virtual void on_sigterm(const Process& /*process*/, Seconds /*within*/) {}
  virtual void on_exit(const Process& /*process*/, const protocol::Outcome& /*outcome*/) {}
  virtual void on_killed(const Process& /*process*/) {}
  virtual void on_fault(const Fault& /*fault*/) {}

  /// Every node has gone. This is the history as it is read afterwards.
  virtual void on_end(const std::vector<wire::Event>& /*history*/) {}
};

}  // namespace bellows::sim
