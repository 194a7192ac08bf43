#include "protocol/coordinator/chronicle.hpp"

#include <algorithm>
#include <utility>

namespace bellows::protocol {
namespace {

constexpr std::size_t kMaxPending = 100'000;

}  // namespace

Chronicle::Chronicle(Context& context, std::uint64_t term)
    : context_(context), term_(term), tasks_(context.world()) {}

wire::Event Chronicle::event(const char* name) const {
  wire::Event event;
  event.set_t(context_.job_time());
  event.set_event(name);
  return event;
}

void Chronicle::log(wire::Event event) {
  if (pending_.size() < kMaxPending || !failing_) pending_.push_back(std::move(event));
}

void Chronicle::warn(std::string why) {
  context_.world().log(why);
  auto warning = event("warning");
  warning.set_why(std::move(why));
  log(std::move(warning));
}

void Chronicle::after_writing(bool durably, std::function<void()> callback) {
  wants_sync_ = wants_sync_ || durably;
  const bool needs_another = durably || !pending_.empty() || !extras_.empty();
  waiters_.push_back({batches_begun_ + (needs_another ? 1 : 0), context_.after(durably ? 30 : 1),
                      std::move(callback)});
  context_.again();
}

void Chronicle::advance() {
  if (!busy_ && !deposed_ && context_.due(next_try_)) {
    if (!writer_) {
      open();
    } else if (!pending_.empty() || !extras_.empty() || wants_sync_) {
      write();
    }
  }
  while (!waiters_.empty() && !deposed_) {
    const auto& first = waiters_.front();
    if (first.batch > batches_ended_ && !failing_ && !context_.due(first.deadline)) break;
    const auto callback = first.callback;
    waiters_.pop_front();
    callback();
    context_.again();
  }
}

void Chronicle::open() {
  busy_ = true;
  const store::Head head{term_, {context_.self(), context_.config().info.address()}};
  const auto work = [head, disk = context_.config().job_disk] {
    return std::shared_ptr(store::open_history(disk, head));
  };
  tasks_.run(Pool::kHistory, "open history", {}, work, [this](auto opened) {
    busy_ = false;
    tried_ = true;
    if (!opened.value) return failed(opened.error);
    writer_ = std::move(*opened.value);
    deposed_ = writer_ == nullptr;
    failing_ = false;
    if (deposed_) return;
    inherited_ = writer_->inherited();
    last_step_ = inherited_.last_step;
  });
}

/// A replay gives the same output again. Output follows its `step` event, in the same batch.
void Chronicle::drop_repeated_output() {
  bool is_replay = false;
  const auto is_repeated = [&](const wire::Event& event) {
    if (event.event() == "step") {
      is_replay = last_step_ && event.step() <= *last_step_;
      last_step_ = std::max(last_step_.value_or(0), event.step());
    }
    return is_replay && event.event() == "output";
  };
  std::size_t kept = vetted_;
  for (std::size_t i = vetted_; i < pending_.size(); ++i) {
    if (!is_repeated(pending_[i])) std::swap(pending_[kept++], pending_[i]);
  }
  pending_.resize(kept);
}

void Chronicle::write() {
  busy_ = true;
  ++batches_begun_;
  drop_repeated_output();
  const auto events = std::make_shared<std::vector<wire::Event>>(std::exchange(pending_, {}));
  vetted_ = 0;
  const auto work = [writer = writer_, events, sync = std::exchange(wants_sync_, false),
                     extras = std::exchange(extras_, {})] {
    writer->append(*events, sync);
    events->clear();
    for (const auto& extra : extras) extra(*writer);
  };
  tasks_.run(Pool::kHistory, "history", {}, work, [this, events](auto written) {
    busy_ = false;
    batches_ended_ = batches_begun_;
    if (written.value) return void(failing_ = false);
    vetted_ = events->size();
    pending_.insert(pending_.begin(), events->begin(), events->end());
    failed(written.error);
  });
}

void Chronicle::failed(const std::string& error) {
  if (!failing_) warn("cannot write the job's history: " + error);
  failing_ = true;
  extras_.clear();
  next_try_ = context_.after(1);
}

}  // namespace bellows::protocol
