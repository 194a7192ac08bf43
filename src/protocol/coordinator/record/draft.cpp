#include "protocol/coordinator/record/draft.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "base/check.hpp"
#include "protocol/coordinator/record/probation.hpp"
#include "protocol/coordinator/record/roster.hpp"
#include "protocol/coordinator/record/tuning.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "protocol/core/differences.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {
namespace {

wire::Member& edit_member(wire::Record& record, NodeId node) {
  auto* member = find_member(record, node);
  BELLOWS_CHECK(member != nullptr);
  return *member;
}

/// Whether a member of that name has been admitted.
bool is_name_in_use(const wire::Record& record, const std::string& name) {
  return std::ranges::any_of(record.members(), [&](const wire::Member& member) {
    return member.info().name() == name && member.joined_at() != 0;
  });
}

void note_worker(wire::Record& record, const std::string& name) {
  auto& workers = *record.mutable_workers();
  if (std::ranges::count(workers, name) > 0) return;
  if (std::cmp_greater_equal(workers.size(), tuning::kMaxWaiting)) workers.DeleteSubrange(0, 1);
  record.add_workers(name);
}

void note_owners(wire::Record& record, const wire::Layout& layout) {
  const std::set<std::string> known(record.workers().begin(), record.workers().end());
  std::set<NodeId> owners;
  for (const auto owner : layout.owners()) owners.insert(layout.nodes(static_cast<int>(owner)));
  for (const auto& member : record.members()) {
    if (owners.contains(member.info().id()) && !known.contains(member.info().name()))
      note_worker(record, member.info().name());
  }
}

/// A retry of one that is forgotten would be granted afresh. That does no harm if it only names
/// nodes that an earlier one has, so there are never more to keep than nodes have been asked for.
void forget_spent_receipts(wire::Record& record, Seconds now) {
  std::set<NodeId> members;
  for (const auto& member : record.members()) members.insert(member.info().id());
  std::set<NodeId> named;
  std::vector<std::uint64_t> spent;
  for (const auto& receipt : record.receipts()) {
    const bool is_recent = std::abs(now - receipt.at()) < tuning::kReceiptLife;
    bool is_open = false;
    for (const NodeId node : receipt.ids())
      is_open = (named.insert(node).second && (is_recent || members.contains(node))) || is_open;
    if (!is_open) spent.push_back(receipt.request());
  }
  spent.resize(std::max<std::ptrdiff_t>(0, std::ssize(spent) - tuning::kMaxReceipts));
  erase_if(*record.mutable_receipts(),
           [&](const auto& receipt) { return std::ranges::count(spent, receipt.request()) > 0; });
}

/// No tile is in two resizes, and the target is the committed layout with the moves of all but the
/// waves. So it can be committed as it is.
void check_resizes(const wire::Record& record) {
  std::vector<NodeId> goes_to(record.layout().owners().size());
  std::vector<bool> moves(goes_to.size());
  for (const auto& resize : record.resizes()) {
    BELLOWS_CHECK(!resize.tiles().empty() && !(resize.wave() && resize.drain()));
    for_each_move(resize, [&](TileId tile, NodeId to) {
      BELLOWS_CHECK(!moves.at(tile) && to != owner_of(record.layout(), tile));
      moves[tile] = true;
      if (!resize.wave()) goes_to[tile] = to;
    });
  }
  BELLOWS_CHECK(record.has_target() != resizes_in_target(record).empty());
  if (!record.has_target()) return;
  BELLOWS_CHECK(record.target().number() > record.layout().number());
  for (TileId tile = 0; tile < goes_to.size(); ++tile) {
    const NodeId owner = goes_to[tile] != 0 ? goes_to[tile] : owner_of(record.layout(), tile);
    BELLOWS_CHECK(owner_of(record.target(), tile) == owner);
  }
}

/// What every version keeps to, and every step from one to the next.
void check(const wire::Record& record, const wire::Record& previous) {
  BELLOWS_CHECK(record.version() > previous.version() && record.term() >= previous.term());
  BELLOWS_CHECK(record.era() >= previous.era() && record.shape() >= previous.shape());
  BELLOWS_CHECK(record.members(0).info().id() == record.coordinator());
  // Observers never see a mixed layout, or an old one again.
  const auto& layout = record.layout();
  BELLOWS_CHECK(layout.number() >= previous.layout().number());
  BELLOWS_CHECK(layout.number() <= record.last_number());
  BELLOWS_CHECK(layout.keepers_size() == layout.owners_size());
  check_resizes(record);
  BELLOWS_CHECK(record.copy_moves().empty() || record.has_restore());
  BELLOWS_CHECK(record.resizes().empty() || (record.has_restore() && !has_ended(record)));
}

}  // namespace

Draft::Draft(Context& context, wire::Record record)
    : context_(context), record_(std::move(record)) {
  record_.clear_events();
  record_.clear_claims();
  index_members();
}

void Draft::index_members() {
  positions_.clear();
  for (int at = 0; at < record_.members_size(); ++at)
    positions_.emplace(record_.members(at).info().id(), at);
}

const wire::Member* Draft::member(NodeId node) const {
  BELLOWS_CHECK(std::ssize(positions_) == record_.members_size());
  const auto found = positions_.find(node);
  if (found == positions_.end()) return nullptr;
  const wire::Member& member = record_.members(found->second);
  BELLOWS_CHECK(member.info().id() == node);
  return &member;
}

wire::Record& Draft::edit() {
  settles_at_ = record_.version() + 1;
  return edit_aside();
}

wire::Record& Draft::edit_aside() {
  has_changed_ = true;
  context_.again();
  return record_;
}

wire::Record Draft::next_version(const wire::Record& previous) {
  has_changed_ = false;
  record_.set_version(record_.version() + 1);
  record_.set_written_at(context_.job_time());
  if (record_.has_restore()) bypassed_.clear();
  arrange_tree(record_, previous, bypassed_);
  index_members();
  check(record_, previous);
  for (auto& event : *record_.mutable_events()) event.set_version(record_.version());
  wire::Record version = record_;
  record_.clear_events();
  return version;
}

// ---- Events.

wire::Event& Draft::announce(const char* name) {
  auto& event = *edit_aside().add_events();
  event.set_t(context_.job_time());
  event.set_event(name);
  return event;
}

wire::Event& Draft::announce(const char* name, const std::string& node, const std::string& why) {
  auto& event = announce(name);
  event.set_node(node);
  if (!why.empty()) event.set_why(why);
  return event;
}

void Draft::announce(const char* name, const wire::Member& member) {
  auto& event = announce(name, member.info().name());
  if (member.has_deadline()) event.set_deadline(member.deadline());
}

bool Draft::retract(const std::function<bool(const wire::Event&)>& is_it,
                    const wire::Record* writing) {
  std::vector<wire::Event> events;
  if (writing != nullptr) {
    std::ranges::copy_if(writing->events(), std::back_inserter(events),
                         [&](const auto& event) { return event.version() == writing->version(); });
  }
  events.insert(events.end(), record_.events().begin(), record_.events().end());
  const auto found = std::ranges::find_if(events, is_it);
  if (found == events.end()) return false;
  events.erase(found);
  edit().mutable_events()->Assign(events.begin(), events.end());
  return true;
}

// ---- Members.

/// A node that was restarted can become coordinator while its old self is still a member. Events
/// know nodes only by name, so its `joined` waits until that one has gone.
void Draft::admit(const wire::NodeInfo& node, Seconds age_s) {
  const bool has_namesake = is_name_in_use(record_, node.name());
  auto& member = node.id() == context_.self() ? edit_member(edit(), node.id())
                                              : add_member(edit_aside(), node);
  index_members();
  member.set_joined_at(context_.job_time());
  const Seconds probation =
      probation_for(record_, node.name(), member.joined_at(), age_s, context_.failure_timeout());
  if (probation > 0) member.set_probation_until(member.joined_at() + probation);
  if (!has_namesake) announce("joined", member);
  if (!member.has_deadline() && was_asked_for(record_, node, member.joined_at(), age_s))
    member.set_deadline(member.joined_at());
}

void Draft::set_working(NodeId node, bool is_working) {
  auto& member = edit_member(edit(), node);
  member.set_working(is_working);
  if (is_working) member.clear_has_left_tree();
  if (is_working) note_worker(record_, member.info().name());
}

void Draft::take_out_of_tree(NodeId leaver) {
  set_working(leaver, false);
  edit_member(record_, leaver).set_has_left_tree(true);
}

void Draft::set_deadline(NodeId node, Seconds deadline, Seconds last_deadline, bool is_queued) {
  auto& member = edit_member(is_queued ? edit_aside() : edit(), node);
  BELLOWS_CHECK(!member.has_deadline() || deadline < member.deadline());
  if (!member.has_deadline() || last_deadline < member.last_deadline())
    member.set_last_deadline(last_deadline);
  member.set_deadline(deadline);
  member.set_queued(is_queued);
}

void Draft::call_up_queue() {
  for (auto& member : *edit().mutable_members()) member.clear_queued();
}

void Draft::set_cannot_write(NodeId node, bool cannot) {
  const auto* member = find_member(record_, node);
  if (member != nullptr && member->cannot_write() != cannot)
    edit_member(edit_aside(), node).set_cannot_write(cannot);
}

void Draft::remove(NodeId node, wire::Departure::Why why) {
  BELLOWS_CHECK(node != context_.self());
  const std::string name = edit_member(record_, node).info().name();
  remove_member(edit(), node, why);
  index_members();
  record_.mutable_departures()->rbegin()->set_at(context_.job_time());
  if (is_name_in_use(record_, name)) announce("joined", name, "");
}

void Draft::reinstate(const wire::Member& member) {
  erase_if(*edit().mutable_departures(),
           [&](const auto& departure) { return departure.id() == member.info().id(); });
  *record_.add_members() = member;
  index_members();
}

void Draft::await(NodeId departed, Seconds until, const wire::Member* staying) {
  // A ledger that went back may never have heard of it.
  if (staying != nullptr && !why_departed(record_, departed))
    note_departure(edit(), staying->info(), wire::Departure::LOST);
  for (auto& departure : *edit().mutable_departures()) {
    if (departure.id() != departed) continue;
    departure.set_awaited_until(until);
    if (staying != nullptr) *departure.mutable_staying() = *staying;
  }
}

void Draft::await_no_longer(const std::function<bool(const wire::Departure&)>& is_done) {
  const auto ends = [&](const auto& it) { return it.awaited_until() != 0 && is_done(it); };
  if (std::ranges::none_of(record_.departures(), ends)) return;
  for (auto& departure : *edit_aside().mutable_departures()) {
    if (!ends(departure)) continue;
    departure.clear_awaited_until();
    departure.clear_staying();
  }
}

void Draft::await_nobody() {
  await_no_longer([](const wire::Departure& /*departure*/) { return true; });
}

void Draft::await_by_own_clock() {
  for (auto& departure : *edit().mutable_departures()) {
    const Seconds left = departure.awaited_until() - record_.written_at();
    if (departure.awaited_until() != 0) departure.set_awaited_until(context_.job_time() + left);
  }
}

void Draft::refuse(NodeId departed) {
  for (auto& departure : *edit().mutable_departures()) {
    if (departure.id() == departed) departure.set_why(wire::Departure::REFUSED);
  }
}

void Draft::keep(wire::Receipt receipt) {
  auto& kept = *edit().mutable_receipts();
  erase_if(kept, [&](const auto& earlier) { return earlier.request() == receipt.request(); });
  *kept.Add() = std::move(receipt);
  if (kept.size() > tuning::kMaxReceipts) forget_spent_receipts(record_, context_.job_time());
}

void Draft::vouch_for_save(Step step) {
  if (step > record_.freed_by_save()) edit().set_freed_by_save(step);
}

void Draft::offer_early_cut(std::uint64_t cut) {
  edit().set_early_cut(cut);
}

void Draft::set_support(std::optional<std::uint32_t> support) {
  if (support == (record_.has_support() ? std::optional(record_.support()) : std::nullopt)) return;
  support ? edit_aside().set_support(*support) : edit_aside().clear_support();
}

void Draft::name_successor(NodeId node) {
  BELLOWS_CHECK(record_.coordinator() == context_.self() && node != context_.self());
  edit().set_coordinator(node);
  record_.set_term(record_.term() + 1);
}

// ---- Resizes.

std::uint64_t Draft::next_layout_number() {
  edit().set_last_number(record_.last_number() + 1);
  return record_.last_number();
}

void Draft::begin_resize(wire::Resize resize) {
  edit().set_last_resize(record_.last_resize() + 1);
  resize.set_id(record_.last_resize());
  resize.set_began_at(context_.job_time());
  auto& event = announce("resize_begin");
  event.set_resize(resize.id());
  event.set_from(resize.from_count());
  event.set_to(resize.to_count());
  event.set_bytes(resize.bytes());
  *record_.add_resizes() = std::move(resize);
}

void Draft::set_going(std::uint64_t id) {
  const auto resize = std::ranges::find(*edit().mutable_resizes(), id, &wire::Resize::id);
  BELLOWS_CHECK(resize != record_.resizes().end() && resize->awaits() != 0);
  resize->clear_awaits();
  resize->set_began_at(context_.job_time());
}

void Draft::set_step_s(std::uint64_t resize, Seconds step_s) {
  const auto found = std::ranges::find(*edit().mutable_resizes(), resize, &wire::Resize::id);
  BELLOWS_CHECK(found != record_.resizes().end());
  found->set_step_s(step_s);
}

void Draft::split_wave(std::uint64_t id, const std::set<NodeId>& nodes) {
  const auto wave = std::ranges::find(*edit().mutable_resizes(), id, &wire::Resize::id);
  BELLOWS_CHECK(wave != record_.resizes().end() && wave->wave());
  wire::Resize ahead = part_of(*wave, [&](TileId, NodeId to) { return nodes.contains(to); });
  *wave = part_of(*wave, [&](TileId, NodeId to) { return !nodes.contains(to); });
  ahead.set_from_count(record_.layout().nodes_size() - record_.layout().idle_keepers());
  ahead.set_to_count(ahead.from_count() + ahead.nodes_size());
  begin_resize(std::move(ahead));
}

void Draft::redeal(const std::map<TileId, NodeId>& receivers) {
  BELLOWS_CHECK(record_.resizes_size() == 1 && record_.resizes(0).former_target() == 0);
  wire::Resize& drain = *edit().mutable_resizes(0);
  wire::Layout target = record_.target();
  drain.set_former_target(target.number());
  const auto place_in = [](const auto& nodes, NodeId node) {
    const auto found = std::ranges::find(nodes, node);
    BELLOWS_CHECK(found != nodes.end());
    return static_cast<std::uint32_t>(found - nodes.begin());
  };
  for (int i = 0; i < drain.tiles_size(); ++i) {
    const auto receiver = receivers.find(drain.tiles(i));
    if (receiver == receivers.end()) continue;
    BELLOWS_CHECK(receiver->second != keeper_of(target, receiver->first));
    drain.set_to(i, place_in(drain.nodes(), receiver->second));
    target.set_owners(static_cast<int>(receiver->first),
                      place_in(target.nodes(), receiver->second));
  }
  set_target(std::move(target));
}

void Draft::set_target(std::optional<wire::Layout> target) {
  if (!target) return edit().clear_target();
  target->set_number(next_layout_number());
  *record_.mutable_target() = std::move(*target);
}

void Draft::commit_resizes(const std::vector<wire::Resize>& resizes, wire::Layout layout,
                           Step step) {
  if (layout.number() == 0) layout.set_number(next_layout_number());
  BELLOWS_CHECK(!resizes.empty() && layout.number() > record_.layout().number());
  for (const auto& resize : resizes) {
    const auto erased = erase_if(*edit().mutable_resizes(),
                                 [&](const auto& other) { return other.id() == resize.id(); });
    BELLOWS_CHECK(erased == 1);
    for (const NodeId node : resize.nodes()) set_working(node, true);
    auto& event = announce("resize_commit");
    event.set_resize(resize.id());
    event.set_layout(layout.number());
    event.set_step(step);
  }
  record_.clear_target();
  if (layout.idle_keepers() > 0) {
    // A mere keeper has no hand in the answer.
    auto workers = record_.workers();
    for (const NodeId node : layout.nodes()) set_working(node, true);
    *record_.mutable_workers() = std::move(workers);
  }
  note_owners(record_, layout);
  *record_.mutable_layout() = std::move(layout);
}

void Draft::keep_resizes(const std::vector<wire::Resize>& going_on, const std::string& why) {
  if (record_.resizes().empty()) return;
  for (const auto& resize : record_.resizes()) {
    const auto kept = std::ranges::find(going_on, resize.id(), &wire::Resize::id);
    // Reports on a resize vouch only for the moves that it had, so it never gains one.
    if (kept != going_on.end()) {
      BELLOWS_CHECK(std::ranges::includes(resize.tiles(), kept->tiles()));
      continue;
    }
    auto& event = announce("resize_abort");
    event.set_resize(resize.id());
    event.set_why(why);
  }
  for (auto& member : *edit().mutable_members()) {
    if (!member.working() && receives_in_drain(record_, member.info().id()))
      member.set_was_in_drain(true);
  }
  record_.mutable_resizes()->Assign(going_on.begin(), going_on.end());
  if (resizes_in_target(record_).empty()) record_.clear_target();
}

void Draft::set_copy_moves(const std::vector<wire::CopyMove>& moves) {
  edit_aside().mutable_copy_moves()->Assign(moves.begin(), moves.end());
}

// ---- Eras, and the end.

void Draft::begin_era(const std::string& why) {
  BELLOWS_CHECK(!has_ended(record_));
  abort_resizes(why);
  edit().set_era(record_.era() + 1);
  record_.clear_restore();
  record_.clear_copy_moves();
  if (record_.state() == wire::RUNNING) record_.set_state(wire::RECOVERING);
}

void Draft::commit_restore(wire::Restore restore, wire::Layout layout) {
  BELLOWS_CHECK(!record_.has_restore());
  layout.set_number(next_layout_number());
  // Clients are about to see this number, so the history must vouch for it.
  announce("restoring").set_layout(layout.number());
  note_owners(record_, layout);
  *record_.mutable_layout() = std::move(layout);
  // That superstep will be run again, and its next save may be of shadows that were never checked.
  if (restore.cursor().step() < record_.freed_by_save()) record_.clear_freed_by_save();
  // Nodes will drop the save before it, and some may die before others have heard why.
  if (restore.cut() != 0 && restore.cut() == record_.early_cut())
    vouch_for_save(restore.cursor().step());
  record_.clear_early_cut();
  *record_.mutable_restore() = std::move(restore);
  record_.clear_awaits_holders();
}

void Draft::set_halt(const wire::Stop& stop) {
  BELLOWS_CHECK(stop.state() == wire::SUSPENDED || stop.state() == wire::FAILED);
  *edit().mutable_halt() = stop;
}

void Draft::set_suspending(const wire::Stop& stop) {
  BELLOWS_CHECK(stop.state() == wire::SUSPENDED && !needs_mending(stop));
  edit().set_suspending(true);
  record_.set_cause(stop.cause());
  record_.set_outcome(stop.why());
}

void Draft::clear_suspending() {
  edit().clear_suspending();
  record_.clear_cause();
  record_.clear_outcome();
  record_.clear_is_held();
}

void Draft::end(const wire::Stop& stop, Step step) {
  const wire::JobState state = stop.state();
  BELLOWS_CHECK(stop.cause() != wire::NO_CAUSE);
  await_nobody();
  if (has_ended(record_)) return;
  BELLOWS_CHECK(state != wire::FINISHED || !has_open_dispute(record_));
  abort_resizes("the job has ended");
  set_end(edit(), stop);
  BELLOWS_CHECK(has_ended(record_));
  record_.clear_suspending();
  record_.clear_halt();
  // Only the user's word reopens such a job, and that answers for what was in dispute.
  if (stop.cause() == wire::IN_DOUBT) record_.clear_disputes();
  for (const auto& member : record_.members()) {
    // What the nodes hold may be newer than the checkpoint, if a fault has stopped the job.
    if (state == wire::FAILED || needs_mending(stop)) break;
    // A sick node that nobody asked for must not exit as if all were well.
    const auto* retirement = retirement_of(record_, member.info().id());
    const bool is_sick = retirement && !retirement->has_on_trial() && !retirement->is_wanted_back();
    if (state == wire::FINISHED && !is_sick && !is_wanted_back(record_, member)) continue;
    announce(is_sick ? "lost" : "released", member);
    note_departure(record_, member.info(),
                   is_sick ? wire::Departure::REFUSED : wire::Departure::RELEASED);
  }
  auto& event = announce(state == wire::FINISHED ? "finished"
                         : state == wire::FAILED ? "failed"
                                                 : "suspended");
  event.set_step(step);
  if (state == wire::FINISHED) return event.set_digest(stop.why());
  event.set_why(stop.why());
  event.set_cause(name_of(stop.cause()));
}

void Draft::catch_up(const wire::Record& inherited, const store::Summary& history,
                     const store::LooseEnds& ends) {
  edit().set_version(history.version + tuning::kLeap);
  record_.set_era(record_.era() + record_.version());
  record_.set_shape(record_.shape() + record_.version());
  record_.set_last_number(std::max(record_.last_number(), history.layout) + tuning::kLeap);
  record_.set_last_resize(std::max(record_.last_resize(), history.resize) + tuning::kLeap);
  record_.clear_resizes();
  record_.clear_target();
  record_.clear_copy_moves();
  for (const auto& member : inherited.members()) {
    const auto& info = member.info();
    if (info.id() == context_.self() || ends.nodes.contains(info.name())) continue;
    const bool was_released = ends.released.contains(info.name());
    remove_member(record_, info.id(),
                  was_released ? wire::Departure::RELEASED : wire::Departure::LOST);
    index_members();
  }
  for (const auto& name : ends.nodes) {
    if (is_name_in_use(record_, name)) continue;
    announce("lost", name);
    // Nobody has even asked it. If it lives, it joins again with its copies.
    auto& forgotten = *record_.add_departures();
    forgotten.set_name(name);
    forgotten.set_why(wire::Departure::LOST);
    forgotten.set_awaited_until(context_.job_time() +
                                worth_waiting_for(ends.work_s, context_.failure_timeout()));
  }
  for (const auto resize : ends.resizes) {
    auto& event = announce("resize_abort");
    event.set_resize(resize);
    event.set_why("the ledger has forgotten it");
  }
  for (const auto& name : ends.workers) note_worker(record_, name);
  doubt_forgotten_disputes(ends);
}

/// The history tells that there was one, but not the results that it would take to settle it.
void Draft::doubt_forgotten_disputes(const store::LooseEnds& ends) {
  for (const auto& [challenger, what] : ends.disputes) {
    if (has_ended(record_) || record_.halt().cause() == wire::IN_DOUBT) return;
    const auto is_it = [&name = challenger](const wire::Dispute& dispute) {
      return !dispute.is_settled() && dispute.challenger() == name;
    };
    if (std::ranges::none_of(record_.disputes(), is_it))
      set_halt(doubt_for(what + ", and the ledger was lost before that was settled"));
  }
}

}  // namespace bellows::protocol
