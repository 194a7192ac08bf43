#include "node/metrics.hpp"

#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <cmath>
#include <mutex>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "node/fresh_file.hpp"
#include "node/machine.hpp"
#include "node/options.hpp"
#include "wire/speeds.hpp"

namespace bellows::node {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;

MetricFamily gauge(const std::string& name, const char* help, auto value) {
  ClientMetric metric;
  metric.gauge.value = static_cast<double>(value);
  return {"bellows_" + name, help, MetricType::Gauge, {metric}};
}

MetricFamily sent_bytes(const wire::Traffic& sent) {
  MetricFamily family{"bellows_sent_bytes_total", "Grid data sent, by purpose.",
                      MetricType::Counter};
  for (const auto& [purpose, bytes] : {std::pair{"halo", sent.halo_bytes()},
                                       {"follow", sent.follow_bytes()},
                                       {"seed", sent.seed_bytes()},
                                       {"save", sent.save_bytes()}}) {
    ClientMetric& metric = family.metric.emplace_back();
    metric.label = {{"purpose", purpose}};
    metric.counter.value = static_cast<double>(bytes);
  }
  return family;
}

MetricFamily by_phase(const std::string& name, const char* help,
                      const std::vector<wire::PhaseStatus>& phases, auto figure) {
  MetricFamily family{"bellows_phase_" + name, help, MetricType::Counter};
  for (const wire::PhaseStatus& phase : phases) {
    ClientMetric& metric = family.metric.emplace_back();
    metric.label = {{"phase", phase.name()}};
    metric.counter.value = static_cast<double>((phase.*figure)());
  }
  return family;
}

}  // namespace

class Metrics::Latest final : public prometheus::Collectable {
 public:
  explicit Latest(std::vector<ClientMetric::Label> labels) : labels_(std::move(labels)) {}

  void set(std::vector<MetricFamily> families) {
    for (MetricFamily& family : families) {
      for (ClientMetric& metric : family.metric) {
        metric.label.insert(metric.label.begin(), labels_.begin(), labels_.end());
      }
    }
    const std::lock_guard lock(mutex_);
    families_ = std::move(families);
  }

  std::vector<MetricFamily> Collect() const override {
    const std::lock_guard lock(mutex_);
    return families_;
  }

 private:
  const std::vector<ClientMetric::Label> labels_;
  mutable std::mutex mutex_;
  std::vector<MetricFamily> families_;
};

Metrics::Metrics(const std::string& target, const std::string& job_id, const std::string& node)
    : latest_(std::make_shared<Latest>(
          std::vector<ClientMetric::Label>{{"job_id", job_id}, {"node", node}})) {
  if (!is_address(target)) {
    file_ = own_file(target, node, ".prom");
    if (!flush()) do_without(file_, "metrics to");
    return;
  }
  try {
    server_ = std::make_unique<prometheus::Exposer>(target, 1);
  } catch (const std::exception&) {
    throw Error("cannot serve metrics on {}: the port is taken, or the address is not ours",
                target);
  }
  server_->RegisterCollectable(latest_);
}

Metrics::~Metrics() = default;

void Metrics::update(const protocol::NodeGauges& gauges,
                     const std::vector<wire::PhaseStatus>& phases, const wire::Speeds& speeds,
                     const store::Shelf& shelf) {
  latest_->set({
      gauge("step", "Supersteps done, as far as this node knows.", gauges.step),
      gauge("saved_step", "The superstep that a loss would go back to.", gauges.saved_step),
      gauge("step_seconds", "How long the job's supersteps take.", gauges.step_s),
      gauge("busy_seconds", "How much of a superstep this node computes for.", gauges.busy_s),
      gauge("layout", "The number of the layout in force.", gauges.layout),
      gauge("tiles", "Tiles that this node owns.", gauges.tiles),
      gauge("shadows", "Tiles that this node follows as their future owner.", gauges.shadows),
      gauge("transfers", "Copies under way on the bulk lane.", gauges.transfers),
      gauge("window_bytes", "What the bulk lane may have in flight to here.", gauges.window_bytes),
      gauge("coordinating", "One if this node is the coordinator.", gauges.coordinating ? 1 : 0),
      gauge("saved_memory_bytes", "Saved copies held in memory.", shelf.bytes_in_memory()),
      gauge("saved_disk_bytes", "Saved copies spilled to disk.", shelf.bytes_on_disk()),
      gauge("memory_bytes", "This node's resident memory.", resident_bytes()),
      gauge("save_age_seconds", "Since the saved superstep ended. NaN if there is none.",
            gauges.save_age_s.value_or(NAN)),
      gauge("efficiency", "The share of the job's node time that is computing. NaN if not known.",
            speeds.has_now() ? wire::efficiency_of(speeds.now()) : NAN),
      gauge("last_grow_speedup", "How many times as fast the last grow made the job, or NaN.",
            speeds.has_last_grow() ? wire::speedup_of(speeds.last_grow()) : NAN),
      gauge("last_grow_ideal_speedup", "How many times as many nodes it brought, or NaN.",
            speeds.has_last_grow() ? wire::ideal_speedup_of(speeds.last_grow()) : NAN),
      sent_bytes(gauges.sent),
      by_phase("steps_total", "The job's supersteps.", phases, &wire::PhaseStatus::steps),
      by_phase("seconds_total", "What they took.", phases, &wire::PhaseStatus::seconds),
      by_phase("computing_seconds_total", "Of that, what the average node spent in kernels.",
               phases, &wire::PhaseStatus::computing_s),
  });
}

bool Metrics::flush() {
  if (file_.empty()) return true;
  const std::filesystem::path draft = file_.string() + ".draft";
  if (!FreshFile(draft).write(prometheus::TextSerializer().Serialize(latest_->Collect()))) {
    return false;
  }
  std::error_code error;
  std::filesystem::rename(draft, file_, error);
  return !error;
}

}  // namespace bellows::node
