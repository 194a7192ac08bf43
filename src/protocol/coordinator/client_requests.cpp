#include "protocol/coordinator/client_requests.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "protocol/coordinator/record/probation.hpp"
#include "protocol/coordinator/record/roster.hpp"
#include "protocol/coordinator/sickness/retirement.hpp"
#include "protocol/coordinator/status.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {

void ask_to_retry(Context& context, const wire::Peer& client, const wire::Request& request) {
  wire::Message message;
  message.mutable_reply()->set_id(request.id());
  message.mutable_reply()->set_retry(true);
  context.send(client, wire::Lane::kControl, std::move(message));
}

void ClientRequests::refuse(const wire::Peer& from, std::string why) {
  wire::Message message;
  message.mutable_refusal()->set_why(std::move(why));
  state_.context.send(from, wire::Lane::kControl, std::move(message));
}

void ClientRequests::receive(const wire::Peer& from, const wire::Join& join) {
  const auto& draft = state_.draft();
  if (join.info().id() != from.id || find_member(draft, from.id) != nullptr) return;
  if (join.offers_copies()) return parts_.recovery.holders().hear_offer(join);
  if (why_departed(draft, from.id)) return;  // It will read that in the ledger.
  if (join.amendments() != draft.amendments()) return refuse(from, wire::kAmendedSince);
  // A request to join may have queued on its way, so the quickest of them tells its age best.
  const Seconds now = state_.context.now();
  if (applicants_.size() >= tuning::kMaxWaiting) applicants_.clear();
  auto& applicant =
      applicants_.try_emplace(from.id, Applicant{now, now, join.info()}).first->second;
  applicant.started_by = std::min(applicant.started_by, now - join.age_s());
  call(from, applicant);
}

void ClientRequests::call(const wire::Peer& from, const Applicant& applicant) {
  parts_.contacts.ping(from);
  const Seconds since = std::max(applicant.first_asked, parts_.contacts.running_since());
  if (parts_.contacts.answered_at(from.id) >= applicant.first_asked ||
      state_.context.now() < since + state_.context.failure_timeout())
    return;
  const auto& name = applicant.info.name();
  state_.event_log.remind(
      name + " does not answer",
      fmt::format("node {} asks to join, but answers no call at {}, so it is left out until it "
                  "does; check its firewall and its --listen",
                  name, from.address));
}

void ClientRequests::hear_answer(const wire::Peer& from) {
  if (!applicants_.contains(from.id)) return;
  Seconds& transit = applicants_.at(from.id).transit;
  transit = std::min(transit, state_.context.now() - parts_.contacts.asked_at(from.id));
  admit(from);
}

void ClientRequests::admit(const wire::Peer& from) {
  Applicant applicant = applicants_.at(from.id);
  if (parts_.recovery.holders().is_needed(from.id))
    applicant.info.set_name(name_for_holder(state_.draft(), applicant.info));
  const auto& name = applicant.info.name();
  if (const auto why = why_unwelcome(state_, name)) {
    applicants_.erase(from.id);
    return refuse(from, *why);
  }
  if (!is_name_free(from, name)) return;
  state_.unfit.erase(name);
  state_.changes.admit(applicant.info,
                       state_.context.now() - applicant.started_by + applicant.transit);
  parts_.planning.nodes_changed();
  const auto& member = *state_.member(from.id);
  if (!is_on_probation(state_.draft(), member, member.joined_at())) return;
  state_.event_log.warn(
      fmt::format("node {} has been lost of late, so it stays a spare for {:.0f} s, and for longer "
                  "if it is lost again; check its link and its load",
                  name, member.probation_until() - member.joined_at()));
}

/// A node that was restarted may be back before its old self has been missed.
bool ClientRequests::is_name_free(const wire::Peer& from, const std::string& name) {
  const auto* holder = member_named(state_.draft(), name);
  if (holder == nullptr) {
    applicants_.erase(from.id);
    return true;
  }
  const NodeId id = holder->info().id();
  const Seconds asked = applicants_.at(from.id).first_asked;
  if (id == state_.context.self() || parts_.contacts.answered_at(id) > asked) {
    // It may be a holder whose name has been taken, and whose beacon has yet to be read.
    if (state_.draft().awaits_holders()) return false;
    applicants_.erase(from.id);
    refuse(from, fmt::format("the job has a node named '{}' already; choose another --name", name));
  } else {
    parts_.detector.probe(id);
  }
  return false;
}

void ClientRequests::receive(const wire::Peer& from, const wire::Request& request,
                             bool may_change) {
  if (request.has_status()) return answer_status(from, request);
  if (!may_change || waiting_replies_ >= tuning::kMaxWaiting) {
    return ask_to_retry(state_.context, from, request);
  }
  const auto id = request.id();
  if (request.has_release()) {
    reply_when_published(from, id, parts_.demands.request(id, request.release()));
  } else if (request.has_dry_run()) {
    reply(from, id, parts_.demands.dry_run(request.dry_run()));
  } else if (request.has_suspend()) {
    state_.changes.hold();
    state_.suspend(wire::requested_suspension());
    reply_when_published(from, id, {});
  } else if (request.has_cancel()) {
    state_.end_job(wire::cancellation());
    reply(from, id, {});  // This node is gone by the time that it has been published.
  } else if (request.has_unfit()) {
    note_unfit(request.unfit());
    reply_when_published(from, id, {});
  } else if (request.has_checkpoint()) {
    ask_for_checkpoint(from, id, request.checkpoint().between_iterations());
  }
}

/// A client asks again while it waits, and that must not cost a second checkpoint.
void ClientRequests::ask_for_checkpoint(const wire::Peer& from, std::uint64_t id,
                                        bool between_iterations) {
  if (id == last_checkpoint_answer_.id()) return reply(from, id, last_checkpoint_answer_);
  if (!awaits_checkpoint_.insert_or_assign(id, from).second) return;
  ++waiting_replies_;
  const auto answer = [this, id](Step step, const std::string& error) {
    --waiting_replies_;
    last_checkpoint_answer_.set_id(id);
    last_checkpoint_answer_.set_step(step);
    last_checkpoint_answer_.set_error(error);
    reply(awaits_checkpoint_.extract(id).mapped(), id, last_checkpoint_answer_);
  };
  parts_.checkpointer.request(answer, between_iterations);
}

/// A node that a scheduler starts over and over is named once in a term.
void ClientRequests::note_unfit(const wire::Request::Unfit& unfit) {
  if (state_.unfit.size() >= tuning::kMaxWaiting || !state_.unfit.insert(unfit.node()).second)
    return;
  state_.changes.announce(unfit.is_sick() ? "sick" : "refused", unfit.node(), unfit.why());
  state_.needs_review = true;
}

void ClientRequests::answer_status(const wire::Peer& from, const wire::Request& request) {
  const auto& view = state_.context.view();
  const bool with_layout = request.status().with_layout();
  const bool is_outdated = view.record().layout().number() < state_.event_log.inherited().layout;
  // Until a recovery has taken stock, nobody knows where the copies are.
  const bool is_taking_stock = view.record().has_layout() && !view.record().has_restore();
  if (with_layout && (is_outdated || is_taking_stock || !has_whole_layout(view)))
    return ask_to_retry(state_.context, from, request);
  wire::Reply answer;
  *answer.mutable_status() = describe_job(state_, parts_.survey, view, with_layout);
  if (request.status().without_nodes() && !with_layout) answer.mutable_status()->clear_nodes();
  // Where the copies are after a release is known once the release has been published.
  const auto is_released = [&](std::uint32_t at) {
    return state_.record_writer.is_released(
        answer.status().nodes(static_cast<int>(at)).info().id());
  };
  for (const auto& holders : answer.status().holders()) {
    if (std::ranges::any_of(holders.nodes(), is_released))
      return ask_to_retry(state_.context, from, request);
  }
  reply(from, request.id(), std::move(answer));
}

void ClientRequests::reply(const wire::Peer& to, std::uint64_t id, wire::Reply reply) {
  wire::Message message;
  *message.mutable_reply() = std::move(reply);
  message.mutable_reply()->set_id(id);
  state_.context.send(to, wire::Lane::kControl, std::move(message));
}

void ClientRequests::reply_when_published(const wire::Peer& to, std::uint64_t id,
                                          wire::Reply answer) {
  if (!answer.error().empty()) return reply(to, id, std::move(answer));
  ++waiting_replies_;
  state_.record_writer.when_published([this, to, id, answer] {
    --waiting_replies_;
    reply(to, id, answer);
  });
}

}  // namespace bellows::protocol
