#include <algorithm>
#include <map>
#include <optional>

#include "sim/checks/checks.hpp"
#include "sim/checks/step_time.hpp"

namespace bellows::sim {
namespace {

constexpr Seconds kLongestStall = 2;
constexpr Seconds kHurryWithin = 60;

/// Applies only while no working node has been struck.
class StallCheck : public Watcher {
 public:
  explicit StallCheck(Cluster& cluster)
      : cluster_(cluster),
        excused_(cluster.scenario().weather != Weather::kCalm &&
                 cluster.scenario().weather != Weather::kNewcomers) {}

  void on_fault(const Fault& fault) override {
    const Machine* machine = fault.machines[0];
    if (fault.kind == FaultKind::kCrawl) {
      crawled_until_[machine] = std::max(crawled_until_[machine], cluster_.now() + fault.lasts);
    }
    Span& span = struck_[machine];
    span = {cluster_.now(), std::max(span.until, cluster_.now() + fault.lasts)};
  }

  void on_record(const wire::Record& before, const wire::Record& written) override {
    if (written.state() != wire::RUNNING) last_end_.reset();
    if (excused_) return;
    times_[written.layout().number()] = undisturbed(written.layout());
    for (const wire::Resize& resize : written.resizes()) {
      if (resize.has_target()) times_[resize.target().number()] = undisturbed(resize.target());
    }
    for (const wire::Resize& resize : written.resizes()) {
      // Leavers' tiles have to go somewhere, and a node that crawls looks like one that is slow.
      const auto crawls = [&](NodeId node) {
        const Process& process = cluster_.process(node);
        const auto crawl = crawled_until_.find(&process.machine());
        return crawl != crawled_until_.end() && crawl->second > process.started_at();
      };
      if (!resize.wave() && std::ranges::any_of(resize.nodes(), crawls)) may_stall_ = true;
    }
    for (const wire::Member& member : written.members()) {
      if (member.working() && member.has_deadline()) {
        deadlines_[member.info().id()] = cluster_.now() + member.deadline() - written.written_at();
      }
      const auto id = member.info().id();
      const auto was =
          std::ranges::find(before.members(), id, [](auto& m) { return m.info().id(); });
      if (member.working() && (was == before.members().end() || !was->working())) {
        on_put_to_work(cluster_.process(id), before.state() == wire::RUNNING);
      }
    }
  }

  void on_event(const wire::Event& event) override {
    if (excused_) return;
    if (event.event() == "suspended") resuming_ = true;
    if (event.event() == "rollback" && !resuming_) {
      cluster_.fail("stalls: a rollback to step {}, though no working node failed", event.step());
    }
    if (event.event() != "step") return;
    resuming_ = false;
    times_.erase(times_.begin(), times_.lower_bound(std::exchange(last_layout_, event.layout())));
  }

  void on_superstep(Step ended) override {
    const auto last_end = std::exchange(last_end_, cluster_.now());
    if (excused_ || may_stall_ || !last_end) return;
    // The other designs exist to show what stalls they cause.
    if (cluster_.scenario().settings.move_by() != wire::MOVE_BY_SHADOWS) return;
    const Seconds stall = cluster_.now() - *last_end - baseline();
    if (stall > kLongestStall && !must_hurry())
      cluster_.fail("stalls: step {} stalled for {:.2f} s", ended, stall);
    std::erase_if(deadlines_,
                  [&](const auto& entry) { return cluster_.member(entry.first) == nullptr; });
  }

 private:
  struct Span {
    Seconds from = 0;
    Seconds until = 0;
  };

  /// A newcomer that was well until it had shown itself ready is a working node like any other, and
  /// so is one that a job starts on. Showing itself takes a superstep, and saying so a moment.
  void on_put_to_work(const Process& process, bool by_resize) {
    const auto struck = struck_.find(&process.machine());
    if (struck == struck_.end()) return;
    const bool is_over = process.alive() && struck->second.until < cluster_.now();
    const bool is_recent = cluster_.now() - struck->second.from < 2 * baseline() + 2;
    if (!is_over && (is_recent || !by_resize)) excused_ = true;
    if (is_recent) may_stall_ = true;
  }

  /// The first thing to give when a deadline is near is the pacing.
  bool must_hurry() const {
    return std::ranges::any_of(deadlines_, [&](const auto& entry) {
      return entry.second < cluster_.now() + kHurryWithin;
    });
  }

  /// Of the layouts in force and being moved to, whichever is slower.
  Seconds baseline() const {
    Seconds slowest = 0;
    for (const auto& [layout, time] : times_) slowest = std::max(slowest, time);
    return slowest;
  }

  Seconds undisturbed(const wire::Layout& layout) {
    // With several threads the order counts, and the costliest tile may be the last to be ready.
    Holdings holdings = holdings_of(layout);
    for (auto& [node, tiles] : holdings) {
      std::ranges::stable_sort(tiles, {},
                               [&](TileId tile) { return cluster_.scenario().kernel_s[tile]; });
    }
    return step_time(cluster_, holdings);
  }

  Cluster& cluster_;
  bool excused_;
  bool may_stall_ = false;  ///< But it may not roll back.
  bool resuming_ = false;
  std::map<const Machine*, Span> struck_;
  std::map<const Machine*, Seconds> crawled_until_;
  std::map<std::uint64_t, Seconds> times_;  ///< By layout.
  std::map<NodeId, Seconds> deadlines_;
  std::uint64_t last_layout_ = 0;
  std::optional<Seconds> last_end_;
};

}  // namespace

std::unique_ptr<Watcher> check_stalls(Cluster& cluster) {
  return std::make_unique<StallCheck>(cluster);
}

}  // namespace bellows::sim
