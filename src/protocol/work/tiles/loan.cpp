#include "protocol/work/tiles/loan.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace bellows::protocol {

Loan::Loan(Context& context, Doorstep& doorstep, std::vector<Dataflow::Member> members,
           std::function<void()> collect)
    : world_(context.world()),
      doorstep_(doorstep),
      is_recalled_(members.empty()),
      horizon_(is_recalled_ ? 0 : members.front().replica.step),
      dataflow_(std::make_shared<Dataflow>(context.engine(), std::move(members), context.threads(),
                                           [&world = world_] { return world.now(); })) {
  world_.serve(dataflow_, std::move(collect));
  if (context.config().channels)
    world_.with_source_locked([&] { doorstep_.lead_to(dataflow_.get()); });
}

Loan::~Loan() {
  world_.serve(nullptr, nullptr);
  world_.with_source_locked([&] { doorstep_.lead_to(nullptr); });
}

void Loan::allow(std::span<const SharedCursor> cursors, std::vector<Probe> probes,
                 SkewTuner::Choice skew, std::shared_ptr<const Routes> routes) {
  BELLOWS_CHECK(cursors_.empty() && !is_recalled_);
  cursors_.assign(cursors.begin(), cursors.end());
  probes_ = std::move(probes);
  skew_ = std::move(skew);
  routes_ = std::move(routes);
  horizon_ += cursors.size();
}

void Loan::open(OpenStretch::Terms terms) {
  BELLOWS_CHECK(cursors_.size() == 1 && cursors_.front() == terms.first);
  horizon_ = terms.until;
  stretch_ = std::make_unique<OpenStretch>(std::move(terms), doorstep_.ballot_box());
}

void Loan::end_soon() {
  world_.with_source_locked([&] {
    tell();
    dataflow_->end_soon();
  });
}

/// A tile that is to be held must be so before the horizon lets it go.
void Loan::tell() {
  for (const auto& [index, is_held] : holds_) dataflow_->set_held(index, is_held);
  for (auto& [index, face] : faces_) dataflow_->add(index, std::move(face));
  if (!cursors_.empty()) {
    dataflow_->set_routes(std::move(routes_));
    dataflow_->allow(cursors_, std::exchange(probes_, {}), skew_, world_.now());
    if (stretch_) dataflow_->open(std::move(stretch_));
  }
  holds_.clear();
  faces_.clear();
  cursors_.clear();
}

Step Loan::brake() {
  Step reach = 0;
  world_.with_source_locked([&] {
    tell();
    reach = dataflow_->brake();
  });
  return reach;
}

void Loan::go_on_to(Step horizon) {
  horizon_ = horizon;
  world_.with_source_locked([&] {
    tell();
    dataflow_->go_on_to(horizon);
  });
}

Dataflow::News Loan::exchange_news(bool watches_arrivals) {
  Dataflow::News news;
  world_.with_source_locked([&] {
    tell();
    dataflow_->set_watched(watches_arrivals);
    news = dataflow_->take_news();
  });
  if (news.outcome) horizon_ = news.outcome->step();
  return news;
}

std::vector<Replica> Loan::recall() {
  is_recalled_ = true;
  std::vector<Replica> replicas;
  world_.with_source_locked([&] {
    tell();
    replicas = dataflow_->stop(world_.now());
  });
  return replicas;
}

void Loan::assign(Assignment assignment) {
  world_.with_source_locked([&] { dataflow_->assign(std::move(assignment)); });
}

std::vector<Assignment> Loan::take_ended() {
  std::vector<Assignment> ended;
  world_.with_source_locked([&] { ended = dataflow_->take_ended(); });
  return ended;
}

}  // namespace bellows::protocol
