#pragma once

#include <map>

#include "protocol/coordinator/costs/survey.hpp"
#include "protocol/coordinator/failure/detector.hpp"
#include "protocol/coordinator/release/demands.hpp"
#include "protocol/coordinator/resize/planning.hpp"
#include "protocol/coordinator/state/coordinator_state.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "protocol/coordinator/writing/checkpointer.hpp"
#include "protocol/core/contacts.hpp"

namespace bellows::protocol {

/// Answers clients, and admits nodes.
class ClientRequests {
 public:
  struct Parts {
    CoordinatorState& state;
    Contacts& contacts;
    Survey& survey;
    Detector& detector;
    const Recovery& recovery;
    Planning& planning;
    Demands& demands;
    Checkpointer& checkpointer;
  };

  explicit ClientRequests(Parts parts) : parts_(parts), state_(parts.state) {}

  /// A node is admitted once it has answered a call, since the job can use no other.
  void receive(const wire::Peer& from, const wire::Join& join);
  void hear_answer(const wire::Peer& from);

  /// While the record may not be changed, all but questions are to be retried.
  void receive(const wire::Peer& from, const wire::Request& request, bool may_change);

 private:
  struct Applicant {
    Seconds first_asked = 0;
    Seconds started_by = 0;  ///< Its process was running by then.
    wire::NodeInfo info;
    Seconds transit = tuning::kTransit;  ///< Its quickest round trip.
  };

  void refuse(const wire::Peer& from, std::string why);
  void call(const wire::Peer& from, const Applicant& applicant);
  void admit(const wire::Peer& from);
  bool is_name_free(const wire::Peer& from, const std::string& name);
  void note_unfit(const wire::Request::Unfit& unfit);
  void ask_for_checkpoint(const wire::Peer& from, std::uint64_t id, bool between_iterations);
  void answer_status(const wire::Peer& from, const wire::Request& request);
  void reply(const wire::Peer& to, std::uint64_t id, wire::Reply reply);
  void reply_when_published(const wire::Peer& to, std::uint64_t id, wire::Reply reply);

  Parts parts_;
  CoordinatorState& state_;
  std::map<NodeId, Applicant> applicants_;                 ///< Those that are not admitted yet.
  std::map<std::uint64_t, wire::Peer> awaits_checkpoint_;  ///< By request.
  wire::Reply last_checkpoint_answer_;
  std::size_t waiting_replies_ = 0;
};

/// Tells a client to look the coordinator up again.
void ask_to_retry(Context& context, const wire::Peer& client, const wire::Request& request);

}  // namespace bellows::protocol
