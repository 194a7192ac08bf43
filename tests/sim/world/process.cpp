#include "sim/world/process.hpp"

#include <algorithm>
#include <ctime>
#include <limits>
#include <utility>

#include "sim/world/cluster.hpp"
#include "sim/world/wrong_engine.hpp"
#include "store/history/history.hpp"

namespace bellows::sim {
namespace {

constexpr Seconds kNever = std::numeric_limits<Seconds>::infinity();
constexpr Seconds kUnixOrigin = 1.8e9;

/// Callbacks that come this close together are followed by one advance(), as on a busy thread.
constexpr Seconds kBatch = 2e-4;

constexpr const char* kExchange = "exchange";
/// It wakes no other thread, and so takes less than a batch.
constexpr const char* kErrand = "errand";
/// Holds an assigned kernel's place in the queue.
constexpr const char* kTicket = "ticket";

bool is_kernel(const protocol::Task& task) {
  return task.tile && std::string_view(task.name) == "compute";
}

Seconds processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<Seconds>(time.tv_sec) + 1e-9 * static_cast<Seconds>(time.tv_nsec);
}

/// A replay makes the same faces again, so a stale one would do no harm here. But an era may have
/// been ended because a node computed wrongly, so they are made wrong, as a sanitizer does with
/// freed memory.
void poison(wire::Message& stale) {
  if (!stale.has_inputs()) return;
  for (auto& face : *stale.mutable_inputs()->mutable_faces()) {
    if (!face.cells().empty()) face.mutable_cells()->back() ^= 1;
  }
}

/// As `bellows node` looks, before it starts the program.
std::uint64_t term_of_last_stop(Cluster& cluster) try {
  Volume::Mount job(cluster.job_volume(), 0);
  return store::read_final_status(job).value_or(wire::JobStatus()).term();
} catch (const Error&) {
  return 0;
}

}  // namespace

Process::Process(Cluster& cluster, Machine& machine, NodeId id, const Process* earlier,
                 protocol::Node::Legacy legacy)
    : cluster_(cluster),
      machine_(machine),
      id_(id),
      started_at_(cluster.now()),
      resumes_term_(earlier != nullptr ? earlier->resumes_term_ : term_of_last_stop(cluster)),
      launched_at_(earlier != nullptr ? earlier->launched_at_ : started_at_),
      clock_origin_(cluster.random().uniform(0, 1e6)),
      clock_rate_(cluster.random().uniform(0.9999, 1.0001)),
      due_(kNever),
      alarm_(kNever),
      scratch_(earlier != nullptr ? earlier->scratch_ : std::make_shared<Volume>()),
      job_disk_(std::make_shared<Volume::Mount>(cluster.job_volume(), id, &machine.mount)),
      shelf_(earlier != nullptr
                 ? earlier->shelf_
                 : std::make_shared<store::Shelf>(std::make_shared<Volume::Mount>(scratch_, id),
                                                  cluster.scenario().shelf_bytes)) {
  pools_[static_cast<int>(protocol::Pool::kCompute)].threads = machine.spec.threads;
  pools_[static_cast<int>(protocol::Pool::kCopy)].threads = 2;
  pools_[static_cast<int>(protocol::Pool::kPin)].threads = 2;
  cluster.network().attach({id, machine.name}, machine.port, *this);
  const auto senders = [this] { return cluster_.network().senders_in_mid_chunk(id_); };
  carrier_ =
      std::make_shared<Carrier>(senders, [this](NodeId to, wire::Message header, Bytes bytes) {
        if (!alive_) return;
        cluster_.tell(&Watcher::on_message, header);
        cluster_.network().send(id_, to, wire::Lane::kBulk, std::move(header), std::move(bytes));
      });
  if (cluster.scenario().has_channels) open_channels();
  node_ = std::make_unique<protocol::Node>(*this, make_config(earlier), std::move(legacy));
  enter([] {});
}

void Process::open_channels() {
  const auto transmit = [this](NodeId to, const wire::Message& message) {
    send({to}, wire::Lane::kHalo, message);
  };
  channels_ = std::make_shared<Channels>(cluster_.timeline(), cluster_.random(), transmit,
                                         [this] { enter([] {}); });
}

protocol::NodeConfig Process::make_config(const Process* earlier) {
  const Scenario& scenario = cluster_.scenario();
  wire::NodeInfo info;
  info.set_id(id_);
  info.set_name(machine_.name);
  info.set_address(machine_.name);
  info.set_host("host" + std::to_string(machine_.spec.host));
  info.set_rack("rack" + std::to_string(machine_.spec.rack));
  info.set_threads(machine_.spec.threads);
  info.set_memory_bytes(scenario.memory_bytes);
  if (scenario.scratch_bytes) info.set_scratch_bytes(*scenario.scratch_bytes);
  info.set_preemptible(machine_.spec.preemptible);
  if (scenario.link_rate_known) {
    info.set_link_bytes_per_s(scenario.fabric.link_bytes_per_s / scenario.fabric.chunk_scale);
  }
  return {
      .settings = scenario.settings,
      .info = info,
      .engine = machine_.errs || machine_.misjudges
                    ? with_errors(scenario.workload.new_engine(), machine_.errs, machine_.misjudges)
                    : scenario.workload.new_engine(),
      .job_disk = job_disk_,
      .shelf = shelf_,
      .carrier = carrier_,
      .news_reader = machine_.spec.news_reader ? machine_.spec.news_reader
                                               : std::make_shared<protocol::NewsReader>(),
      .snapshot_format = raw_format,
      .resumes_term = resumes_term_,
      .is_rejoining = earlier != nullptr,
      .may_be_missed = earlier != nullptr && earlier->may_be_missed_,
      .age_s = started_at_ - launched_at_,
      .skew = scenario.skews ? protocol::Skew::kAlways : protocol::Skew::kIfFaster,
      .opens_regardless = scenario.opens_regardless,
      .channels = channels_};
}

template <class Call>
void Process::timed(const char* task, Call call) {
  if (!machine_.spec.timed) return call();
  const Seconds began = processor_time();
  call();
  cluster_.tell(&Watcher::on_timed, *this, task, processor_time() - began);
}

template <class Call>
void Process::enter(Call call, bool wakes) {
  if (!alive_) return;
  if (cluster_.now() < paused_until_ || !held_.empty()) return held_.push_back(std::move(call));
  call();
  if (!wakes || std::exchange(batching_, true)) return;
  cluster_.timeline().after(kBatch, [this] { advance(); });
}

void Process::advance() {
  batching_ = false;
  if (!alive_ || cluster_.now() < paused_until_) return;
  timed(nullptr, [&] { advance_by((node_->advance() - clock_origin_) / clock_rate_); });
}

/// The node is never woken before the time it asked for, which would hide a forgotten timer.
void Process::advance_by(Seconds time) {
  due_ = time;
  if (due_ >= alarm_) return;
  alarm_ = due_;
  cluster_.timeline().at(alarm_, [this, set_for = alarm_] {
    if (set_for != alarm_) return;
    alarm_ = kNever;
    if (cluster_.now() < due_) return advance_by(due_);
    enter([] {});
  });
}

void Process::demand_release(Seconds within) {
  cluster_.note("SIGTERM to {}, within {:.0f} s", machine_.name, within);
  cluster_.tell(&Watcher::on_sigterm, *this, within);
  enter([this, within] { node_->demand_release(within); });
}

void Process::pause(Seconds duration) {
  paused_until_ = std::max(paused_until_, cluster_.now() + duration);
  cluster_.timeline().at(paused_until_, [this] {
    if (cluster_.now() < paused_until_) return;
    auto held = std::exchange(held_, {});
    // Its timers have run out, and it may act on them before it reads what has come meanwhile.
    if (cluster_.random().chance(0.5)) advance();
    for (Action& call : held) enter(std::move(call));
    enter([] {});
  });
}

void Process::crash() {
  cluster_.tell(&Watcher::on_killed, *this);
  die_in_mid_task();
  cluster_.network().close(id_, true);
  end();
}

void Process::cut_power() {
  cluster_.tell(&Watcher::on_killed, *this);
  die_in_mid_task();
  cluster_.job_volume()->cut_power(id_, cluster_.random());
  cluster_.network().silence(id_);
  end();
}

void Process::die_in_mid_task() {
  for (const auto kind :
       {protocol::Pool::kCheckpoint, protocol::Pool::kHistory, protocol::Pool::kCleanUp}) {
    for (protocol::Task& task : pools_[static_cast<int>(kind)].running) {
      job_disk_->die_after(cluster_.random().below(cluster_.random().one_of({4, 24})));
      task.work();
    }
  }
  cluster_.timeline().after(0, [this] { cluster_.read_history(); });
}

void Process::stop(protocol::Outcome outcome) {
  if (!alive_) return;
  log("stops: " + outcome.why);
  may_be_missed_ = outcome.may_be_missed;
  cluster_.network().close(id_, false);
  end();
  cluster_.tell(&Watcher::on_exit, *this, outcome);
  // A real node waits for its kernels before it joins again.
  if (outcome.kind != protocol::Outcome::Kind::kFenced || stuck_ != nullptr) return;
  cluster_.timeline().after(
      std::max(0.05, machine_.kernel_ends_at - cluster_.now()),
      [this, kept = node_->legacy()] { cluster_.start(machine_, this, kept); });
}

void Process::end() {
  alive_ = false;
  machine_.process = nullptr;
  cluster_.timeline().after(0, [this] {
    held_.clear();
    kernels_.clear();
    pools_ = {};
    node_.reset();
  });
}

Seconds Process::now() const {
  return clock_origin_ + cluster_.now() * clock_rate_;
}

Seconds Process::unix_time() const {
  return kUnixOrigin + cluster_.now() + machine_.clock_skew;
}

void Process::send(const wire::Peer& to, wire::Lane lane, const wire::Message& message) {
  if (!alive_) return;
  cluster_.tell(&Watcher::on_message, message);
  cluster_.network().send(id_, to.id, lane, message);
}

void Process::disconnect(NodeId node) {
  if (alive_) cluster_.network().disconnect(id_, node);
}

/// Only what the channels ask for wakes the protocol.
void Process::receive_by_channel(NodeId from, wire::Message message) {
  const auto deliver = [this, from, message = std::move(message)]() mutable {
    if (message.era() < cluster_.record().era() && message.era() < gauges().era) poison(message);
    if (machine_.garbles) machine_.garbles(message);
    cluster_.trace(cluster_.process(from).machine().name, machine_.name, message);
    cluster_.tell(&Watcher::on_delivery, from, *this, message);
    cluster_.timeline().after(cluster_.scenario().fabric.latency,
                              [=, this, batch = message.received()] {
                                cluster_.process(from).channels_->acknowledged(id_, batch);
                              });
    if (channels_->deliver(message)) enter([] {});
  };
  enter(deliver, false);
}

void Process::receive(const wire::Peer& from, wire::Message message) {
  if (Channels::is_theirs(message)) return receive_by_channel(from.id, std::move(message));
  enter([this, &from, message = std::move(message)]() mutable {
    if (message.era() < cluster_.record().era() && message.era() < gauges().era) poison(message);
    if (machine_.garbles) machine_.garbles(message);
    cluster_.trace(from.address, machine_.name, message);
    cluster_.tell(&Watcher::on_delivery, from.id, *this, message);
    timed(nullptr, [&] { node_->receive(from, std::move(message)); });
  });
}

void Process::land(const wire::Peer& from, wire::Message header, Bytes bytes) {
  if (!alive_ || !carrier_->land(from.id, header.chunk(), bytes)) return;
  header.mutable_chunk()->set_began_at(now() - cluster_.network().crossing_s(header));
  receive(from, std::move(header));
}

void Process::link_failed(NodeId node, wire::Lane lane, wire::Suspicion::Sign sign) {
  if (channels_ && lane == wire::Lane::kHalo) channels_->broke(node);
  enter([this, node, lane, sign] {
    node_->link_failed(node, lane, sign);
    if (lane == wire::Lane::kBulk) node_->chunks_lost(node);
  });
}

void Process::chunks_lost(NodeId node) {
  enter([this, node] { node_->chunks_lost(node); });
}

bool Process::has_died(const wire::NodeInfo& node) const {
  const Process& other = cluster_.process(node.id());
  return other.machine().spec.host == machine_.spec.host && !other.alive();
}

void Process::run(protocol::Task task) {
  if (!alive_) return;
  Pool& pool = pools_.at(static_cast<int>(task.pool));
  pool.waiting.push_back(std::move(task));
  start_tasks(pool);
}

void Process::serve(std::shared_ptr<protocol::KernelSource> source, std::function<void()> collect) {
  collect_ = std::move(collect);
  source_ = std::move(source);
}

void Process::with_source_locked(const std::function<void()>& change) {
  const auto assigned = [this] { return source_ ? source_->assigned() : 0; };
  const std::size_t before = assigned();
  change();
  if (!alive_) return;
  for (std::size_t nth = before; nth < assigned(); ++nth) {
    compute_pool().waiting.push_back(
        {protocol::Pool::kCompute, kTicket, {}, [this, source = source_] {
           take_assigned(source);
         }});
  }
  start_tasks(compute_pool());
}

std::uint32_t Process::free_thread() const {
  std::uint32_t thread = 0;
  while (serving_.contains(thread)) ++thread;
  return thread;
}

/// Puts the kernel in its ticket's place. One of an era that is over only takes up the thread.
void Process::take_assigned(const std::shared_ptr<protocol::KernelSource>& source) {
  const std::uint32_t thread = *serving_.insert(free_thread()).first;
  const TileId tile = source->take(thread).front();
  const auto compute = [=, this] {
    if (source == source_) source->compute(thread, 0);
  };
  const auto done = [=, this](Seconds took) {
    source->computed(thread, std::vector{took}, now());
    serving_.erase(thread);
    start_tasks(compute_pool());
    if (source == source_) collect_();
  };
  compute_pool().waiting.push_front(
      {protocol::Pool::kCompute, "compute", tile, compute, done, source->assigned_step(thread)});
}

/// Nothing else wakes the protocol for a source's kernels, which would hide a forgotten alarm.
void Process::ring_if_asked(protocol::KernelSource& source) {
  if (source.take_alarm()) enter([] {});
}

/// Makes a task of a thread's turn. With several threads its exchange is a second one, so that the
/// others and the protocol can act while it is under way.
bool Process::take_from_source() {
  if (!source_) return false;
  const std::uint32_t thread = free_thread();
  const auto tiles = source_->take(thread);
  if (tiles.empty() && !source_->take_errand(thread)) {
    ring_if_asked(*source_);
    return false;
  }
  serving_.insert(thread);
  const auto exchange = [this, source = source_, thread] {
    source->exchange(thread);
    source->exchanged(thread);
    serving_.erase(thread);
    ring_if_asked(*source);
  };
  if (tiles.empty()) {
    compute_pool().waiting.push_back({protocol::Pool::kCompute, kErrand, {}, exchange});
    return true;
  }
  const auto compute = [=, this, source = source_, count = tiles.size(), began = cluster_.now()] {
    for (std::size_t nth = 0; nth < count; ++nth) source->compute(thread, nth);
    const std::vector took(count, (cluster_.now() - began) / static_cast<double>(count));
    source->computed(thread, took, now());
    ring_if_asked(*source);
    if (compute_pool().threads == 1) return exchange();
    compute_pool().waiting.push_front({protocol::Pool::kCompute, kExchange, {}, exchange});
  };
  compute_pool().waiting.push_back({protocol::Pool::kCompute, "compute", tiles.front(), compute});
  return true;
}

void Process::start_tasks(Pool& pool) {
  while (pool.running.size() < pool.threads &&
         (!pool.waiting.empty() || (&pool == &compute_pool() && take_from_source()))) {
    if (std::string_view(pool.waiting.front().name) == kTicket) {
      const auto take = std::move(pool.waiting.front().work);
      pool.waiting.pop_front();
      take();
    }
    const auto running = pool.running.insert(pool.running.end(), std::move(pool.waiting.front()));
    pool.waiting.pop_front();
    if (is_kernel(*running) && !begin_kernel(*running)) continue;
    const Seconds took = price(*running);
    if (machine_.slowdown > 1) {
      crawl_ = {std::max(crawl_.slowdown, machine_.slowdown),
                std::max(crawl_.until, cluster_.now() + took)};
    }
    const auto finish = [this, &pool, running](Seconds took) {
      std::erase_if(kernels_, [&](const Kernel& kernel) { return kernel.task == &*running; });
      const protocol::Task task = std::move(*running);
      pool.running.erase(running);
      cluster_.tell(&Watcher::on_task_done, task);
      if (is_kernel(task)) cluster_.tell(&Watcher::on_kernel, *this, *task.tile, took);
      if (task.pool == protocol::Pool::kHistory) cluster_.read_history();
      if (!task.step) start_tasks(pool);  // An assigned kernel has yet to give up its thread.
      if (task.done) timed(nullptr, [&] { task.done(took); });
      // The decision belongs to the batch that asked for it, and is not charged for a second.
      if (task.pool == protocol::Pool::kDecide) advance();
    };
    if (takes_a_core(*running)) taken_s_ += took;
    cluster_.timeline().after(took, [=, this, taken_before = taken_s_] {
      if (alive_) make_up_for_copies(*running, took, taken_before, finish);
    });
  }
}

bool Process::takes_a_core(const protocol::Task& task) const {
  return cluster_.scenario().are_cores_full && !kernels_.empty() &&
         (task.pool == protocol::Pool::kCopy || task.pool == protocol::Pool::kPin);
}

void Process::make_up_for_copies(const protocol::Task& task, Seconds took, Seconds taken_before,
                                 const std::function<void(Seconds)>& finish) {
  const Seconds lost = is_kernel(task) ? taken_s_ - taken_before : 0;
  if (lost == 0) return finish_when_free(task, took, finish);
  cluster_.timeline().after(lost, [=, this, &task, taken = taken_s_] {
    if (alive_) make_up_for_copies(task, took + lost, taken, finish);
  });
}

/// What a task spills is known only once it has run, so its thread waits for the disk afterwards.
void Process::wait_for_scratch(const protocol::Task& task, Seconds took,
                               const std::function<void(Seconds)>& finish) {
  const auto before = scratch_->bytes_written();
  timed(task.name, [&] { task.work(); });
  const Seconds writing = cluster_.scenario().scratch_s_per_byte *
                          static_cast<double>(scratch_->bytes_written() - before);
  if (writing == 0) return finish(took);
  const Seconds wait = scratch_->take_turn(cluster_.now(), writing);
  cluster_.timeline().after(wait, [=, this] { enter([=] { finish(took + wait); }); });
}

void Process::finish_when_free(const protocol::Task& task, Seconds took,
                               const std::function<void(Seconds)>& finish) {
  if (!alive_) return;
  if (is_held_up(task)) {
    return cluster_.timeline().after(
        1, [=, this, &task] { finish_when_free(task, took + 1, finish); });
  }
  const bool wakes = task.pool != protocol::Pool::kCompute || task.done != nullptr;
  enter([=, this, &task] { wait_for_scratch(task, took, finish); }, wakes);
}

bool Process::is_held_up(const protocol::Task& task) const {
  using enum protocol::Pool;
  const bool uses_mount = task.pool == kCheckpoint || task.pool == kCleanUp ||
                          task.pool == kPublish ||
                          (task.pool == kHistory && machine_.mount.hangs_history);
  return (uses_mount && machine_.mount.hangs_until_healed) || task.pool == hung_pool_;
}

Seconds Process::price(const protocol::Task& task) {
  const Scenario& scenario = cluster_.scenario();
  Random& random = cluster_.random();
  if (is_kernel(task)) {
    return scenario.kernel_s.at(*task.tile) / machine_.spec.speed * machine_.slowdown *
               scenario.workload.weight_of(task.step.value_or(scenario.workload.furthest())) *
               random.uniform(0.98, 1.02) +
           std::exchange(machine_.next_kernel_delay, 0);
  }
  if (std::string_view(task.name) == kExchange) return kBatch;
  if (std::string_view(task.name) == kErrand) return kBatch / 10;
  // A tile's faces are at most a tenth of it.
  if (std::string_view(task.name) == "faces" && scenario.copy_s)
    return *scenario.copy_s / 10 * machine_.slowdown;
  if (std::string_view(task.name) == "checkpoint" && scenario.part_s) {
    if (!scenario.parts_take_turns) return *scenario.part_s;
    return cluster_.job_volume()->take_turn(cluster_.now(), *scenario.part_s);
  }
  if (std::string_view(task.name) == "restore" && machine_.mount.tile_read_s > 0)
    return machine_.mount.tile_read_s;
  switch (task.pool) {
    case protocol::Pool::kDecide:
      return scenario.decision_s;
    case protocol::Pool::kPlan:
      return scenario.plan_s ? *scenario.plan_s : random.spread(1e-3, 0.5);
    case protocol::Pool::kCheckpoint:
    case protocol::Pool::kCleanUp:
    case protocol::Pool::kPublish:
      return scenario.disk_latency * random.uniform(2, 20) * machine_.mount.slowdown +
             std::max(0.0, machine_.mount.hangs_until - cluster_.now());
    case protocol::Pool::kHistory:
      return scenario.disk_latency * random.uniform(0.2, 2) +
             (machine_.mount.hangs_history
                  ? std::max(0.0, machine_.mount.hangs_until - cluster_.now())
                  : 0);
    default:
      return (scenario.copy_s ? *scenario.copy_s : random.uniform(1e-4, 3e-3)) * machine_.slowdown;
  }
}

std::optional<wire::Fault> Process::watch_calls() {
  const auto kernel =
      has_crashed() ? std::ranges::find(kernels_, stuck_, &Kernel::task) : kernels_.begin();
  if (kernel == kernels_.end()) return std::nullopt;
  // As on a real node, a kernel is not blamed for the time that its process was paused.
  const Seconds age = cluster_.now() - std::max(kernel->began_at, paused_until_);
  if (!has_crashed() && age < 1) return std::nullopt;
  seems_hung_ = seems_hung_ || (crawl_.slowdown >= 10 && crawl_.until > cluster_.now() && age > 65);
  if (!kernel->step) kernel->step = gauges().step + 1;
  wire::Fault fault;
  fault.set_what(fmt::format("a kernel {} on tile {} in superstep {}",
                             has_crashed() ? "crashed" : "has not returned", *kernel->task->tile,
                             *kernel->step));
  fault.set_step(*kernel->step);
  fault.set_tile(*kernel->task->tile);
  if (!has_crashed()) fault.set_running_s(age);
  return fault;
}

/// Returns whether it will end.
bool Process::begin_kernel(const protocol::Task& task) {
  kernels_.push_back({&task, cluster_.now()});
  if (machine_.is_deadly && task.step && machine_.is_deadly(*task.tile, *task.step)) {
    ailment_ = Ailment::kHang;
    cluster_.timeline().after(0.05, [this] {
      if (alive_) crash();
    });
  }
  if (machine_.poison && !ailment_) ailment_ = machine_.poison(*task.tile, gauges().step + 1);
  if (!ailment_ || stuck_ != nullptr) return true;
  stuck_ = &task;
  kernels_.back().step = gauges().step + 1 + machine_.steps_ahead;
  log(fmt::format("its kernel for tile {} never ends", *task.tile));
  return false;
}

protocol::LedgerCallback Process::entering(protocol::LedgerCallback callback) {
  cluster_.tell(&Watcher::on_ledger_call, *this);
  return [this, callback = std::move(callback)](std::optional<protocol::LedgerEntry> entry) {
    enter([this, callback, entry = std::move(entry)] { timed(nullptr, [&] { callback(entry); }); });
  };
}

void Process::read_ledger(protocol::LedgerCallback callback) {
  const bool is_starved = cluster_.network().starves_a_call(machine_.port);
  cluster_.ledger().read(machine_.ledger_cuts == 0 && !is_starved, entering(std::move(callback)));
}

void Process::put_beacon(const std::string& name, const Bytes& beacon,
                         const std::function<void()>& done) {
  if (!alive_) return;
  const bool is_starved = cluster_.network().starves_a_call(machine_.port);
  cluster_.ledger().put_beacon(machine_.ledger_cuts == 0 && !is_starved, name, beacon,
                               entering([done](const auto& /*entry*/) { done(); }));
}

void Process::get_beacons(const protocol::BeaconsCallback& callback) {
  read_ledger([callback, beacons = cluster_.ledger().beacons()](const auto& entry) {
    callback(entry ? std::optional(beacons) : std::nullopt);
  });
}

void Process::swap_ledger(std::string expected_stamp, protocol::LedgerEntry next,
                          protocol::LedgerCallback callback) {
  if (!alive_) return;
  if (const auto wait = machine_.swaps_time_out) {
    cluster_.timeline().after(*wait, [answer = entering(std::move(callback))] { answer({}); });
    return;
  }
  cluster_.ledger().swap(machine_.ledger_cuts == 0, std::move(expected_stamp), std::move(next),
                         entering(std::move(callback)));
}

void Process::log(const std::string& line) {
  cluster_.note("{}: {}", machine_.name, line);
}

}  // namespace bellows::sim
