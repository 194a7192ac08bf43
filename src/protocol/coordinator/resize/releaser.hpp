#pragma once

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/office/survey.hpp"
#include "protocol/coordinator/resize/resizer.hpp"
#include "protocol/coordinator/save/checkpointer.hpp"
#include "protocol/coordinator/save/saver.hpp"

namespace bellows::protocol {

/// Takes requests for nodes, and lets each leaver go as soon as that is safe.
class Releaser {
 public:
  Releaser(Office& office, Survey& survey, Resizer& resizer, Saver& saver,
           Checkpointer& checkpointer)
      : office_(office),
        survey_(survey),
        resizer_(resizer),
        saver_(saver),
        checkpointer_(checkpointer) {}

  /// The reply holds only once the draft has been published.
  wire::Reply request(std::uint64_t id, const wire::Request::Release& release);

  /// Takes up the requests that the history knows of, in case the ledger has forgotten them.
  void recall(const std::vector<wire::Event>& events);

  void review();

  /// For a coordinator that is leaving.
  bool is_good_time_to_hand_over() const;

 private:
  wire::Receipt choose(const wire::Request::Release& release) const;
  void grant(wire::Receipt receipt, Seconds deadline);
  void keep(wire::Receipt receipt);
  void mark(NodeId node, Seconds deadline);
  bool can_queue(Seconds deadline) const;
  void review_queue();
  void estimate(wire::Reply& reply, Seconds within) const;
  std::optional<Seconds> time_to_drain() const;

  bool has_no_tiles(NodeId node) const;
  bool is_safe_to_release(NodeId node) const;
  bool release_exposed(NodeId node);
  void watch_deadline(Seconds earliest);

  Office& office_;
  Survey& survey_;
  Resizer& resizer_;
  Saver& saver_;
  Checkpointer& checkpointer_;
  Seconds last_marked_at_ = -kNever;
  std::optional<Seconds> expected_at_;  ///< When the last leaver should be free, in job time.
  Seconds next_queue_estimate_ = 0;
};

}  // namespace bellows::protocol
