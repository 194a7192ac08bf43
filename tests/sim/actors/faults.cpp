#include "sim/actors/faults.hpp"

#include <algorithm>

namespace bellows::sim {
namespace {

using enum FaultKind;

/// As often shorter than the failure timeout as longer, and sometimes very near it.
Seconds draw_duration(Cluster& cluster) {
  Random& random = cluster.random();
  const Seconds timeout = cluster.scenario().settings.failure_timeout_s();
  return timeout * (random.chance(0.2) ? random.uniform(0.8, 1.3) : random.spread(0.15, 6));
}

std::vector<Machine*> machines_where(Cluster& cluster, const auto& wanted) {
  std::vector<Machine*> found;
  for (Machine& machine : cluster.machines()) {
    if (wanted(machine)) found.push_back(&machine);
  }
  return found;
}

bool kill(Cluster& cluster, Fault& fault) {
  const std::uint32_t host = fault.machines[0]->spec.host;
  if (fault.kind == kHostPowerCut || fault.kind == kBlackout) {
    fault.machines = machines_where(cluster, [&](const Machine& machine) {
      return machine.process != nullptr && (fault.kind == kBlackout || machine.spec.host == host);
    });
  }
  Random& random = cluster.random();
  for (Machine* machine : fault.machines) {
    fault.kind == kCrash ? machine->process->crash() : machine->process->cut_power();
    if (random.chance(0.7)) continue;
    cluster.timeline().after(random.spread(0.1, 20),
                             [&cluster, machine] { cluster.start(*machine); });
  }
  if (fault.kind == kBlackout) cluster.job_volume()->cut_server_power(random);
  fault.lasts = 0;
  return true;
}

/// Cuts both ways, or only one, between every machine of one side and every one of the other.
void sever(Cluster& cluster, const std::vector<Machine*>& near, const std::vector<Machine*>& far,
           Seconds lasts) {
  const int ways = cluster.random().one_of({1, 2, 3, 3});
  cluster.note("cut {}", ways == 3 ? "both ways" : ways == 1 ? "outward" : "inward");
  const auto cut = [&](Port from, Port to) {
    cluster.network().cut(from, to);
    cluster.timeline().after(lasts, [&cluster, from, to] { cluster.network().mend(from, to); });
  };
  for (const Machine* a : near) {
    for (const Machine* b : far) {
      if ((ways & 1) != 0) cut(a->port, b->port);
      if ((ways & 2) != 0) cut(b->port, a->port);
    }
  }
}

bool cut_link(Cluster& cluster, Fault& fault) {
  auto others = machines_where(cluster, [&](const Machine& machine) {
    return machine.process != nullptr && &machine != fault.machines[0];
  });
  if (others.empty()) return false;
  fault.machines.push_back(cluster.random().pick(others));
  if (cluster.random().chance(0.3)) fault.lasts *= 4;
  sever(cluster, {fault.machines[0]}, {fault.machines[1]}, fault.lasts);
  return true;
}

bool partition(Cluster& cluster, Fault& fault) {
  std::vector<Machine*> near;
  std::vector<Machine*> far;
  int near_lead = 0;
  for (Machine& machine : cluster.machines()) {
    const bool is_near =
        &machine == fault.machines[0] || (fault.kind == kPartition && cluster.random().chance(0.4));
    (is_near ? near : far).push_back(&machine);
    const auto* member =
        machine.process != nullptr ? cluster.member(machine.process->id()) : nullptr;
    if (member != nullptr && member->working()) near_lead += is_near ? 1 : -1;
  }
  sever(cluster, near, far, fault.lasts);
  fault.machines = near_lead > 0 ? far : near;
  if (cluster.random().chance(0.5)) return true;
  for (Machine* machine : fault.machines) {
    ++machine->ledger_cuts;
    cluster.timeline().after(fault.lasts, [machine] { --machine->ledger_cuts; });
  }
  return true;
}

bool refuse_connections(Cluster& cluster, Fault& fault) {
  const auto ways = cluster.random().one_of({Ways::kOutward, Ways::kInward, Ways::kBoth});
  if (cluster.random().chance(0.2)) fault.lasts *= 3;
  refuse(cluster, *fault.machines[0], ways, fault.lasts);
  return true;
}

bool reset_connection(Cluster& cluster, Fault& fault) {
  const NodeId other = cluster.network().reset_one(fault.machines[0]->process->id());
  if (other != 0) fault.machines.push_back(&cluster.process(other).machine());
  fault.lasts = 0;
  return other != 0;
}

bool throttle_link(Cluster& cluster, Fault& fault) {
  const Port port = fault.machines[0]->port;
  cluster.network().crawl(port, cluster.random().spread(500, 100'000));
  cluster.timeline().after(fault.lasts, [&cluster, port] { cluster.network().crawl(port, 0); });
  return true;
}

bool slow_down(Cluster& cluster, Fault& fault) {
  Machine& machine = *fault.machines[0];
  if (fault.kind == kPause) {
    machine.process->pause(fault.lasts);
  } else if (fault.kind == kLongKernel) {
    machine.next_kernel_delay = fault.lasts;
  } else {
    machine.slowdown = cluster.random().spread(3, 50);
    cluster.timeline().after(fault.lasts, [&machine] { machine.slowdown = 1; });
  }
  return true;
}

bool upset_ledger(Cluster& cluster, Fault& fault) {
  Ledger& ledger = cluster.ledger();
  if (fault.kind == kLedgerRestored) ledger.restore_old_copy();
  if (fault.kind == kLedgerWiped) ledger.wipe();
  if (fault.kind != kLedgerAway && fault.kind != kLedgerFailing) fault.lasts /= 10;
  ledger.set_health(fault.kind == kLedgerFailing ? Ledger::Health::kFailing
                                                 : Ledger::Health::kAway);
  cluster.timeline().after(fault.lasts, [&ledger] { ledger.set_health(Ledger::Health::kWell); });
  return true;
}

bool harm_disk(Cluster& cluster, Fault& fault) {
  Volume& shared = *cluster.job_volume();
  if (fault.kind == kDiskFull) {
    if (cluster.scenario().harshness.lasting_full_disk)
      fault.lasts = cluster.random().uniform(60, 240);
    shared.set_full(true);
    if (cluster.scenario().failing_disk) shared.set_failing("");
    cluster.timeline().after(fault.lasts, [&shared] {
      shared.set_full(false);
      shared.set_failing(std::nullopt);
    });
    return true;
  }
  const auto file = fault.kind == kSpillDamage
                        ? fault.machines[0]->process->scratch().damage("", cluster.random())
                        : shared.damage("checkpoints/", cluster.random());
  fault.file = file.value_or("");
  fault.lasts = 0;
  return file.has_value();
}

/// Nothing can be asked of a job that has nowhere else to go, so that heals in the end too.
void heal_with_process(Cluster& cluster, const Process& process, const std::function<void()>& heal,
                       Seconds cornered_s = 0) {
  constexpr Seconds kLongestCornered = 20;
  if (!process.alive() || cornered_s > kLongestCornered) {
    cluster.note("{} is well again", process.machine().name);
    return heal();
  }
  const auto is_well = [](Process* other) {
    return other->machine().mount.kind == MountHealth::kWell && !other->scratch().is_full() &&
           !other->is_sick() && !other->hangs_tasks();
  };
  const bool is_cornered = std::ranges::none_of(cluster.alive(), is_well);
  cluster.timeline().after(1, [=, &cluster, &process] {
    heal_with_process(cluster, process, heal, is_cornered ? cornered_s + 1 : 0);
  });
}

void heal_later(Cluster& cluster, const Fault& fault, const std::function<void()>& heal) {
  if (!cluster.scenario().harshness.lasting_sickness)
    return cluster.timeline().after(fault.lasts, heal);
  heal_with_process(cluster, *fault.machines[0]->process, heal);
}

/// Only a node that spills can notice.
bool fill_scratch(Cluster& cluster, Fault& fault) {
  if (cluster.scenario().shelf_bytes >= cluster.scenario().memory_bytes) return false;
  Process& process = *fault.machines[0]->process;
  process.scratch().set_full(true);
  fault.lasts *= 3;
  heal_later(cluster, fault, [&process] { process.scratch().set_full(false); });
  return true;
}

bool sicken_mount(Cluster& cluster, Fault& fault) {
  MountHealth& mount = fault.machines[0]->mount;
  if (mount.kind != MountHealth::kWell) return false;
  mount.kind = static_cast<MountHealth::Kind>(cluster.random().between(1, MountHealth::kHangs));
  fault.lasts *= 2;
  if (mount.kind == MountHealth::kHangs) {
    mount.hangs_until_healed = cluster.scenario().harshness.lasting_sickness;
    if (!mount.hangs_until_healed) mount.hangs_until = cluster.now() + fault.lasts;
  }
  fault.file = fmt::format("(of kind {})", static_cast<int>(mount.kind));
  heal_later(cluster, fault, [&mount] { mount = {}; });
  return true;
}

bool hang_task(Cluster& cluster, Fault& fault) {
  Process& process = *fault.machines[0]->process;
  process.hang_tasks(cluster.random().one_of({protocol::Pool::kCopy, protocol::Pool::kPin}));
  heal_with_process(cluster, process, [&process] { process.hang_tasks(std::nullopt); });
  return true;
}

bool lose_chunks(Cluster& cluster, Fault& fault) {
  using enum Network::ChunkLoss;
  const Port port = fault.machines[0]->port;
  cluster.network().lose_chunks(port,
                                cluster.random().one_of({kInward, kOutward, kOutwardUnnoticed}));
  fault.lasts *= 3;
  // While only one of its links is in use, nothing tells which end is at fault.
  for (Machine& other : cluster.machines()) {
    if (other.port != port) fault.machines.push_back(&other);
  }
  cluster.timeline().after(fault.lasts,
                           [&cluster, port] { cluster.network().lose_chunks(port, kNone); });
  return true;
}

bool apply(Cluster& cluster, Fault& fault) {
  switch (fault.kind) {
    case kCrash:
    case kPowerCut:
    case kHostPowerCut:
    case kBlackout:
      return kill(cluster, fault);
    case kPause:
    case kCrawl:
    case kLongKernel:
      return slow_down(cluster, fault);
    case kCutLink:
      return cut_link(cluster, fault);
    case kIsolation:
    case kPartition:
      return partition(cluster, fault);
    case kCrawlingLink:
      return throttle_link(cluster, fault);
    case kHungTask:
      return hang_task(cluster, fault);
    case kLostChunks:
      return lose_chunks(cluster, fault);
    case kRefusal:
      return refuse_connections(cluster, fault);
    case kReset:
      return reset_connection(cluster, fault);
    case kBitFlip:
      fault.lasts = 0;
      cluster.network().corrupt_chunks(cluster.random().between(1, 3));
      return true;
    case kLedgerAway:
    case kLedgerFailing:
    case kLedgerRestored:
    case kLedgerWiped:
      return upset_ledger(cluster, fault);
    case kDiskFull:
    case kCheckpointDamage:
    case kSpillDamage:
      return harm_disk(cluster, fault);
    case kFullScratch:
      return fill_scratch(cluster, fault);
    case kKernelCrash:
    case kKernelHang:
      fault.lasts = 0;
      fault.machines[0]->process->ail(fault.kind == kKernelCrash ? Ailment::kCrash
                                                                 : Ailment::kHang);
      return true;
    case kSickMount:
      return sicken_mount(cluster, fault);
    case kClockJump:
      fault.lasts = 0;
      fault.machines[0]->clock_skew += cluster.random().uniform(-4000, 4000);
      return true;
  }
  return false;
}

}  // namespace

void refuse(Cluster& cluster, Machine& machine, Ways ways, Seconds lasts) {
  cluster.note("{} is refused {}", machine.name,
               ways == Ways::kBoth      ? "both ways"
               : ways == Ways::kOutward ? "outward"
                                        : "inward");
  const auto one_way = [&](Port from, Port to) {
    cluster.network().refuse(from, to);
    cluster.timeline().after(lasts, [&cluster, from, to] { cluster.network().admit(from, to); });
  };
  for (const Machine& other : cluster.machines()) {
    if (&other == &machine) continue;
    if (ways != Ways::kInward) one_way(machine.port, other.port);
    if (ways != Ways::kOutward) one_way(other.port, machine.port);
  }
}

std::optional<Fault> inflict(Cluster& cluster, FaultKind kind, Process& victim) {
  Fault fault{kind, {&victim.machine()}, draw_duration(cluster)};
  if (!apply(cluster, fault)) return std::nullopt;
  std::string names;
  for (const Machine* machine : fault.machines) names += ' ' + machine->name;
  cluster.note("FAULT {}:{} for {:.2f} s {}", kFaultNames.at(static_cast<int>(kind)), names,
               fault.lasts, fault.file);
  cluster.tell(&Watcher::on_fault, fault);
  return fault;
}

}  // namespace bellows::sim
