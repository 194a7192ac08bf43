#pragma once

#include <fmt/core.h>

#include <atomic>
#include <memory>
#include <string>
#include <tuple>
#include <utility>

#include "protocol/core/tasks.hpp"
#include "protocol/core/tuning.hpp"

namespace bellows::protocol {

/// This node's calls to the job's shared disk, but for the history's. They run one at a time, and
/// all pass through here, so this is the one place that knows whether the disk fails or hangs.
class SharedDisk {
 public:
  SharedDisk(World& world, Seconds failure_timeout)
      : world_(world), hang_time_(2 * failure_timeout) {}

  /// As Tasks::run().
  template <class Work, class Done>
  void use(Tasks& tasks, const char* name, Work work, Done done) {
    if (calls_++ == 0) silent_since_ = world_.now();
    Task task = tasks.make(Pool::kCheckpoint, name, {}, std::move(work), [this, done](auto result) {
      error_ = result.error;
      done(std::move(result));
    });
    task.done = [this, finish = std::move(task.done)](Seconds took) {
      --calls_;
      if (took >= slowest_call())
        std::tie(slowest_call_, slowest_at_) = std::pair(took, world_.now());
      silent_since_ = world_.now();
      finish(took);
    };
    world_.run(std::move(task));
  }

  /// To be said to hang costs a node only a second opinion, so this need not outlast a busy server.
  Seconds hang_time() const { return hang_time_; }
  /// A call that waits behind others, while those do return, does not hang.
  bool hangs() const { return calls_ > 0 && world_.now() >= silent_since_ + hang_time_; }
  Seconds silent_for() const { return calls_ > 0 ? world_.now() - silent_since_ : 0; }
  /// For a long call to set, on its own thread, whenever some bytes have got through.
  std::shared_ptr<std::atomic<bool>> sign_of_life() const { return sign_of_life_; }
  /// Whether the call under way only crawls. It must be asked often.
  bool makes_headway() {
    if (sign_of_life_->exchange(false)) headway_at_ = world_.now();
    return headway_at_ > silent_since_ && world_.now() < headway_at_ + hang_time_;
  }
  /// Of those that have returned of late.
  Seconds slowest_call() const {
    return world_.now() < slowest_at_ + tuning::kSlowCallRemembered * slowest_call_ ? slowest_call_
                                                                                    : 0;
  }
  void wrote_part() { wrote_part_at_ = world_.now(); }
  Seconds since_part() const { return world_.now() - wrote_part_at_; }
  /// Empty if the last call went well, and none hangs.
  std::string trouble() const {
    return hangs() ? fmt::format("the shared disk has not answered for {:.0f} s", hang_time_)
                   : error_;
  }

 private:
  World& world_;
  const Seconds hang_time_;
  int calls_ = 0;
  Seconds silent_since_ = 0;
  std::shared_ptr<std::atomic<bool>> sign_of_life_ = std::make_shared<std::atomic<bool>>();
  Seconds headway_at_ = 0;
  Seconds slowest_call_ = 0;
  Seconds slowest_at_ = 0;
  Seconds wrote_part_at_ = -kNever;
  std::string error_;
};

}  // namespace bellows::protocol
