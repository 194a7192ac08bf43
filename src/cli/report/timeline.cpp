#include "cli/report/timeline.hpp"
#include "wire/output.hpp"

#include <algorithm>

namespace bellows::cli::report {
namespace {

constexpr std::size_t kMaxTextBytes = 2000;

void extend(Stretch& stretch, const Stretch& next) {
  stretch.end = next.end;
  stretch.last_step = next.last_step;
  stretch.supersteps += next.supersteps;
  stretch.total_s += next.total_s;
  stretch.longest_s = std::max(stretch.longest_s, next.longest_s);
  stretch.nodes = next.nodes;
  stretch.nodes_held = std::max(stretch.nodes_held, next.nodes_held);
  std::ranges::transform(stretch.bytes, next.bytes, stretch.bytes.begin(), std::plus());
}

/// Says whether the oldest had to go.
bool keep_latest(std::deque<wire::Event>& events, wire::Event event, std::size_t limit) {
  if (event.text().size() > kMaxTextBytes) event.set_text(event.text().substr(0, kMaxTextBytes));
  if (event.why().size() > kMaxTextBytes) event.set_why(event.why().substr(0, kMaxTextBytes));
  events.push_back(std::move(event));
  if (events.size() <= limit) return false;
  events.pop_front();
  return true;
}

}  // namespace

void Timeline::add(const wire::Event& event, std::size_t nodes_held) {
  if (!began_) began_ = event.t();
  ended_ = std::max(ended_, event.t());
  const std::string& kind = event.event();
  if (kind == "step") return add_superstep(event, nodes_held);
  if (wire::is_file_record(event) || event.has_draft() || kind == wire::kValue) return;
  // A recovery counts toward the superstep that follows it, but a wait for new nodes does not.
  if (nodes_held == 0) step_began_.reset();
  if ((kind == "started" || kind == "rollback") && !step_began_) step_began_ = ended_;
  if (kind == "superseded")
    std::erase_if(output_, [&](const wire::Event& line) { return line.step() > event.step(); });
  if (kind == "output") {
    keep_latest(output_, event, kMaxOutput);
  } else if (kind != "saved" && keep_latest(marks_, event, kMaxMarks)) {
    ++marks_dropped_;
  }
}

void Timeline::add_superstep(const wire::Event& event, std::size_t nodes_held) {
  const Seconds took = ended_ - step_began_.value_or(ended_);
  step_began_ = ended_;
  const Stretch one{
      .end = ended_,
      .last_step = event.step(),
      .supersteps = 1,
      .total_s = took,
      .longest_s = took,
      .nodes = event.nodes(),
      .nodes_held = nodes_held,
      .bytes = {event.halo_bytes(), event.follow_bytes(), event.seed_bytes(), event.save_bytes()}};
  if (!stretches_.empty() && stretches_.back().supersteps < supersteps_in_stretch_) {
    return extend(stretches_.back(), one);
  }
  if (stretches_.size() == kMaxStretches) merge_pairs();
  stretches_.push_back(one);
}

void Timeline::merge_pairs() {
  for (std::size_t i = 0; i < kMaxStretches / 2; ++i) {
    stretches_[i] = stretches_[2 * i];
    extend(stretches_[i], stretches_[2 * i + 1]);
  }
  stretches_.resize(kMaxStretches / 2);
  supersteps_in_stretch_ *= 2;
}

}  // namespace bellows::cli::report
