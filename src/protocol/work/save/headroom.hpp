#pragma once

#include <cstdint>
#include <map>
#include <tuple>
#include <vector>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/save/copies.hpp"

namespace bellows::protocol {

/// The memory for the copies that this node will hold of the next save. Half of them are made
/// within one superstep, but to spill older copies or to get fresh pages can take seconds for each
/// gigabyte. So that is done beforehand, and the coordinator waits for it. It may delay each
/// superstep a little, and beyond that it gets only the time that kernels leave unused.
class Headroom {
 public:
  Headroom(Context& context, const Copies& copies)
      : context_(context), copies_(copies), tasks_(context.world()) {}
  ~Headroom() { context_.config().shelf->keep_room(false); }

  void advance(bool awaits_copies);
  bool is_lacking() const { return is_lacking_; }
  bool is_at_work() const { return running_ > 0; }
  /// Whether it could not pin, as things are, all that the drain under way will give it.
  bool lacks_room_for_drain() const;

 private:
  void note_phases();
  /// By field, the last superstep that this node knows to have changed it, or to be about to.
  std::vector<Step> last_fillings() const;
  void expect_copies();

  Context& context_;
  const Copies& copies_;
  Tasks tasks_;
  std::tuple<std::shared_ptr<const View>, std::uint64_t, std::uint64_t, bool, bool> expected_for_;
  std::map<std::uint32_t, Step> last_runs_;  ///< By phase.
  std::uint64_t pin_bytes_ = 0;
  bool is_lacking_ = false;
  bool has_failed_ = false;  ///< Then the pins will too, and the save will say so.
  Step step_ = kNoStep;
  Seconds spent_ = 0;  ///< In that superstep.
  std::uint32_t running_ = 0;
};

}  // namespace bellows::protocol
