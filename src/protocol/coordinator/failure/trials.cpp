#include "protocol/coordinator/failure/trials.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "grid/skew/skewing.hpp"
#include "grid/slip.hpp"
#include "protocol/coordinator/failure/tuning.hpp"
#include "protocol/coordinator/sickness/retirement.hpp"
#include "protocol/coordinator/tuning.hpp"
#include "protocol/core/memory.hpp"
#include "store/last_words.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {
namespace {

/// A newcomer's death cost the job nothing, and needs no explaining.
bool is_unexplained(const wire::Departure& gone) {
  if (gone.was_newcomer()) return false;
  return gone.why() == wire::Departure::LOST || gone.why() == wire::Departure::RECLAIMED;
}

/// Last words have no tile, but begin by naming the call. A box that was skewed may have failed so
/// many supersteps `ahead` of the tile's first failure.
bool is_same_call(const wire::Fault& one, const wire::Fault& other, Step ahead) {
  if (std::max(one.step(), other.step()) - std::min(one.step(), other.step()) > ahead) return false;
  if (one.has_tile() && other.has_tile()) return one.tile() == other.tile();
  const auto call = [](const std::string& what) {
    return what.substr(0, std::min(what.find(": "), what.find(" in superstep ")));
  };
  return call(one.what()) == call(other.what());
}

/// A scheduler gives a machine out again, and the node then often has another name.
bool is_back(const wire::Record& record, const wire::Retirement& first,
             const wire::NodeInfo& node) {
  const auto* member = find_member(record, node.id());
  return first.name() == node.name() ||
         (member != nullptr && first.host() == node.host() && member->joined_at() > first.at());
}

bool has_another_host(const wire::Record& record, const std::string& host) {
  return !host.empty() && std::ranges::any_of(record.members(), [&](const wire::Member& member) {
    return member.info().host() != host && retirement_of(record, member.info().id()) == nullptr;
  });
}

/// Of the working members whose calls have failed, those that the job has yet to get past.
int count_open_trials(const wire::Record& record) {
  return static_cast<int>(std::ranges::count_if(record.retirements(), [](const auto& one) {
    return one.has_on_trial() && one.has_failed() && one.was_working();
  }));
}

}  // namespace

void Trials::review() {
  if (const Seconds busy = state_.tempo.busiest_s(); busy != std::exchange(seen_busy_s_, busy)) {
    // A superstep in which the whole job was paused says nothing of how long its kernels take.
    const Seconds has_run_for = state_.context.now() - contacts_.running_since();
    if (busy <= has_run_for) busy_before_s_ = std::exchange(busy_s_, busy);
  }
  longest_busy_s_ = std::max(longest_busy_s_, busy_s_);
  furthest_ = std::max(furthest_, state_.event_log.inherited().last_step);
  if (state_.has_cursor())
    furthest_ = std::max(furthest_, std::optional(state_.order().cursor().step()));
  std::vector<Suspect> failed;
  std::vector<Suspect> slow;
  for (const auto& member : state_.draft().members()) {
    const auto& report = state_.report_of(member.info().id());
    if (!report.has_fault()) continue;
    (report.fault().running_s() > 0 ? slow : failed)
        .push_back({member.info(), report.fault(), member.working()});
  }
  hear_failures(std::move(failed));
  note_standstill(slow);
  if (!slow.empty() && !state_.draft().has_halt()) hear_long_calls(slow);
  give_verdicts();
  read_last_words();
}

/// Of the nodes whose loss began this era. A node that crashed may not have lived to report.
void Trials::read_last_words() {
  const auto era = state_.context.record().era();
  if (!state_.draft().has_restore() || std::exchange(read_in_era_, era) == era) return;
  if (std::ranges::none_of(state_.draft().departures(), is_unexplained)) return;
  const auto read = [disk = state_.context.config().job_disk] {
    return store::read_last_words(*disk);
  };
  tasks_.run(Pool::kCleanUp, "last words", {}, read, [this](auto words) {
    if (!words.value) return;
    const auto departures = state_.draft().departures();
    std::vector<Suspect> dead;
    for (const auto& gone : departures) {
      if (!is_unexplained(gone) || !words.value->contains(gone.id())) continue;
      // So that no later coordinator, and no later run of the job, hears the same words again.
      state_.changes.refuse(gone.id());
      Suspect suspect{.fault = words.value->at(gone.id())};
      suspect.node.set_id(gone.id());
      suspect.node.set_name(gone.name());
      dead.push_back(std::move(suspect));
    }
    hear_failures(std::move(dead));
  });
}

/// Those that are heard together are not each other's second try.
void Trials::hear_failures(std::vector<Suspect> suspects) {
  const auto& record = state_.draft();
  for (const Suspect& suspect : suspects) {
    if (grid::is_slip(suspect.fault.kind())) hear_slip(suspect);
  }
  std::erase_if(suspects, [&](const Suspect& suspect) {
    const auto* known = retirement_of(record, suspect.node.id());
    return heard_.contains(suspect.node.id()) || (known != nullptr && known->has_on_trial());
  });
  if (suspects.empty() || has_ended(record) || record.has_halt()) return;
  const auto has_damaged_frame = [](const Suspect& suspect) {
    return suspect.fault.kind() == wire::Fault::DAMAGE;
  };
  if (const auto damaged = std::ranges::find_if(suspects, has_damaged_frame);
      damaged != suspects.end())
    return hear_damage(*damaged);
  const auto blame = blame_program(suspects);
  // Once it is put out, nothing could show that it had spoilt the save before it failed.
  const auto is_checking_itself = [&](const Suspect& suspect) {
    return state_.report_of(suspect.node.id()).self_check() == wire::Report::UNDER_WAY;
  };
  if (!blame &&
      (awaits_more_failures(suspects) || std::ranges::any_of(suspects, is_checking_itself)))
    return;
  failures_settle_at_ = kNever;
  for (const auto& [node, fault, is_working] : suspects) {
    heard_.insert(node.id());
    auto& event = state_.changes.announce("fault", node.name(), fault.what());
    event.set_step(fault.step());
    if (!fault.backtrace().empty()) event.set_backtrace(fault.backtrace());
  }
  if (blame) return stop_for(*blame);
  for (const auto& [node, fault, is_working] : suspects) {
    if (put_on_trial(state_, node, fault)) continue;
    return stop_for(fmt::format("{} (on {}, and the job has no node to spare for a second try)",
                                fault.what(), node.name()));
  }
}

/// A damaged copy is a loss, and says nothing of the program. Its node is put out like any that
/// fails, if it is the only such. Otherwise the job goes back, to a checkpoint if no copy is sound.
void Trials::hear_damage(const Suspect& suspect) {
  const auto& [node, fault, is_working] = suspect;
  state_.changes.announce("fault", node.name(), fault.what()).set_step(fault.step());
  if ((!is_working || count_open_trials(state_.draft()) == 0) &&
      put_on_trial(state_, node, fault)) {
    heard_.insert(node.id());
    return;
  }
  damaged_times_ = fault.step() > damaged_step_ ? 1 : damaged_times_ + 1;
  damaged_step_ = std::max(damaged_step_, fault.step());
  const auto why = fmt::format("{} (on {})", fault.what(), node.name());
  if (damaged_times_ > tuning::kDamagedFramesInARow)
    return stop_for(why + "; frames keep being damaged, so check the nodes' scratch disks");
  state_.event_log.warn("rolling back, because of a bad copy: " + why);
  recovery_.begin(why);
}

/// A scheme that blows up fails on many nodes, each on a tile of its own. So before a second is put
/// out, the others are given time to say so too.
bool Trials::awaits_more_failures(const std::vector<Suspect>& suspects) {
  const auto living = std::ranges::count_if(suspects, [&](const Suspect& suspect) {
    return suspect.is_working && state_.member(suspect.node.id()) != nullptr;
  });
  if (living == 0 || living + count_open_trials(state_.draft()) < 2) return false;
  failures_settle_at_ =
      std::min(failures_settle_at_, state_.context.now() + tuning::kFailuresSettle);
  return !state_.context.due(failures_settle_at_);
}

/// Says why, if it has broken a rule, if the same call has failed on another node, or if too many
/// nodes have failed for that to be their own fault. A whole rack of newcomers may crash where the
/// owners compute well. A call in a replay counts like any other, though it has passed once.
std::optional<std::string> Trials::blame_program(std::vector<Suspect> suspects) const {
  for (const Suspect& suspect : suspects) {
    if (suspect.fault.kind() == wire::Fault::LIMIT) return suspect.fault.what();
    if (suspect.fault.kind() == wire::Fault::NO_ROOM && suspect.is_working &&
        !have_others_room(suspects))
      return suspect.fault.what();
    if (suspect.fault.kind() == wire::Fault::BREACH)
      return fmt::format("{}; the program is at fault", suspect.fault.what());
  }
  std::erase_if(suspects, [](const Suspect& suspect) {
    return !suspect.is_working || suspect.fault.kind() == wire::Fault::NO_ROOM;
  });
  if (suspects.empty()) return std::nullopt;
  const auto& record = state_.draft();
  const grid::Skewing* skewing = state_.context.engine().skewing();
  const Step ahead = skewing != nullptr && skewing->allows_any()
                         ? tuning::steps_in_long_stretch(state_.context.engine().tiling().members())
                         : 0;
  auto toll = toll_of(state_, true);
  for (const auto& [node, fault, is_working] : suspects) {
    ++toll.gone;
    if (find_member(record, node.id()) != nullptr && retirement_of(record, node.id()) == nullptr)
      --toll.well;
    for (const auto& first : record.retirements()) {
      // One that was only slow to return has not failed.
      if (!first.has_on_trial() || first.on_trial().running_s() > 0) continue;
      if (first.on_trial().kind() == wire::Fault::DAMAGE) continue;
      if (!is_same_call(first.on_trial(), fault, ahead)) continue;
      if (is_back(record, first, node)) {
        if (has_another_host(record, node.host())) continue;
        return fmt::format("{} (twice on {}, so the program or that machine is at fault)",
                           fault.what(), node.name());
      }
      return fmt::format("{} (on {} and on {}, so the program is at fault)", fault.what(),
                         first.name(), node.name());
    }
  }
  const int at_once = count_open_trials(record) + static_cast<int>(suspects.size());
  // One host is one fault, however many nodes it has.
  const std::string& host = suspects[0].node.host();
  const bool is_one_host =
      has_another_host(record, host) &&
      std::ranges::all_of(suspects, [&](const auto& one) { return one.node.host() == host; }) &&
      std::ranges::all_of(record.retirements(), [&](const auto& one) {
        return one.host() == host || !(one.has_failed() || one.has_on_trial());
      });
  const int bearable = is_one_host ? toll.well : std::min(toll.well, toll.most);
  const bool are_many = at_once > std::max(bearable, toll.well > 0 ? 2 : 1) ||
                        toll.gone > std::max(bearable, tuning::kBearableCrashes);
  if (!are_many) return std::nullopt;
  return fmt::format("{} (on {}; {} nodes have failed of late, so the program is at fault)",
                     suspects[0].fault.what(), suspects[0].node.name(),
                     std::max(at_once, toll.gone));
}

/// By the room that the others had when they started. Once several have run out, their hosts do not
/// count. Once those are on several hosts, the job's need is in doubt, and no scratch disk does.
bool Trials::have_others_room(const std::vector<Suspect>& suspects) const {
  const auto& record = state_.draft();
  std::set<NodeId> full;
  std::set<std::string> hosts;
  for (const auto& [node, fault, is_working] : suspects) {
    if (fault.kind() != wire::Fault::NO_ROOM || !is_working) continue;
    full.insert(node.id());
    hosts.insert(node.host());
  }
  for (const auto& one : record.retirements()) {
    if (one.on_trial().kind() != wire::Fault::NO_ROOM || !one.was_working()) continue;
    full.insert(one.id());
    hosts.insert(one.host());
  }
  const auto& engine = state_.context.engine();
  double room = 0;
  for (const auto& member : record.members()) {
    auto info = member.info();
    if (full.contains(info.id()) || (full.size() > 1 && hosts.contains(info.host())) ||
        member.has_deadline() || retirement_of(record, info.id()) != nullptr)
      continue;
    if (hosts.size() > 1) info.set_scratch_bytes(0);
    room += static_cast<double>(capacity_beside_frames(info, engine));
  }
  return room >= static_cast<double>(engine.live_bytes(0)) * state_.context.tile_count();
}

/// The copies of those that have yet to be evicted are of use for the last checkpoint.
void Trials::stop_for(const std::string& why) {
  const auto retirements = state_.draft().retirements();
  for (const auto& retirement : retirements) {
    if (retirement.has_on_trial()) acquit(state_, retirement.id());
  }
  recovery_.stop(make_stop(wire::FAILED, wire::FAULT, why));
}

/// It outranks any other reason to halt, after which the job could be resumed as it is.
void Trials::hear_slip(const Suspect& suspect) {
  const auto& record = state_.draft();
  if (has_ended(record) || record.halt().cause() == wire::IN_DOUBT) return;
  const std::string& what = suspect.fault.what();
  state_.changes.announce("fault", suspect.node.name(), what).set_step(suspect.fault.step());
  const auto stop = make_stop(wire::FAILED, wire::IN_DOUBT, what);
  record.has_halt() ? state_.changes.set_halt(stop) : recovery_.stop(stop);
}

void Trials::hear_long_calls(const std::vector<Suspect>& suspects) {
  const auto& record = state_.draft();
  const auto& some = suspects.front();
  // Before the first superstep has ended, nothing says how long one should take.
  const bool is_unusual =
      longest_busy_s_ > 0 && some.fault.running_s() > 2 * state_.tempo.busiest_s();
  if (is_unusual) {
    state_.event_log.remind(
        fmt::format("superstep {} is long", some.fault.step()),
        fmt::format("{} after {:.0f} s on {}; the last superstep took {:.2g} s", some.fault.what(),
                    some.fault.running_s(), some.node.name(), state_.order().step_s()));
  }
  compare_long_calls(suspects);
  for (const Suspect& suspect : suspects) {
    const auto* known = retirement_of(record, suspect.node.id());
    if (known != nullptr && known->has_on_trial()) continue;
    const int earlier = hear_second_opinion(suspect);
    if (suspect.fault.running_s() <= timeout(suspect)) continue;
    // A suspension has no use for a second opinion.
    if (record.suspending() && suspect.is_working) return suspend_without(suspect);
    // Two nodes may both be sick, so a third is asked too, but each is given twice as long.
    const bool is_overdue = suspect.fault.running_s() > std::ldexp(timeout(suspect), earlier);
    const bool is_known_long =
        known_long_.step == suspect.fault.step() && suspect.fault.running_s() <= known_long_.up_to;
    const bool gives_up = is_given_up(suspect);
    if (!is_overdue || (is_known_long && !gives_up)) continue;
    if (put_on_trial(state_, suspect.node, suspect.fault, gives_up)) {
      seconded_.reset();
    } else {
      state_.event_log.remind(
          fmt::format("superstep {} has no second try", suspect.fault.step()),
          fmt::format(
              "{} on {}, and the job has no node to spare for a second try; it waits, and `bellows "
              "suspend` keeps the work so far",
              suspect.fault.what(), suspect.node.name()));
    }
  }
}

/// The call may be hung, or only long. It is waited for as long as the work at stake took.
void Trials::suspend_without(const Suspect& suspect) {
  const auto& order = state_.order();
  const Step kept = std::max(order.kept().step(), order.checkpoint_step());
  const Step at_stake = order.cursor().step() - std::min(kept, order.cursor().step());
  const Seconds work = static_cast<double>(at_stake) * order.step_s();
  // With saves off, nothing bounds that work, and the last superstep may say little of it.
  const Seconds least = at_stake > 0 && !state_.are_saves_on() ? 2 * timeout(suspect) : 0;
  if (state_.has_cursor() && order.release_by() == 0 &&
      suspect.fault.running_s() <= timeout(suspect) + std::max(work, least))
    return;
  state_.changes.announce("warning").set_why(
      fmt::format("{} on {}, so the job is suspended as of its last save or checkpoint",
                  suspect.fault.what(), suspect.node.name()));
  recovery_.stop(suspension_of(state_.draft()));
}

/// Those on trial stay listed, so that to put one out does not look like a call's return.
void Trials::note_standstill(const std::vector<Suspect>& suspects) {
  decltype(long_calls_) calls;
  for (const auto& [node, fault, is_working] : suspects) {
    if (!is_working) continue;
    const Call call{node.id(), fault.step(), fault.tile()};
    calls.insert(call);
    ran_for_[call] = fault.running_s();
  }
  std::erase_if(ran_for_, [&](const auto& entry) {
    return std::get<1>(entry.first) < state_.order().cursor().step();
  });
  for (const auto& call : long_calls_) {
    const auto* retirement = retirement_of(state_.draft(), std::get<0>(call));
    if (retirement != nullptr && retirement->has_on_trial()) calls.insert(call);
  }
  if (std::exchange(long_calls_, calls) != calls) long_calls_since_ = state_.context.now();
}

Seconds Trials::longest_returned(Step step) const {
  Seconds longest = 0;
  for (const auto& [call, time] : ran_for_) {
    if (std::get<1>(call) == step && !long_calls_.contains(call) &&
        state_.member(std::get<0>(call)) != nullptr)
      longest = std::max(longest, time);
  }
  return longest;
}

/// However many hang, the job does not wait for good beside a node that is well. But no long call
/// may have returned for ten minutes, nor for most of this one's time, and it must far outlast any
/// that has. And before a superstep has ended, nothing says that the others have had as much to do.
bool Trials::is_given_up(const Suspect& suspect) const {
  const Seconds still_for =
      state_.context.now() - std::max(long_calls_since_, contacts_.running_since());
  const auto is_well = [&](const wire::Member& member) {
    const NodeId node = member.info().id();
    return member.working() && takes_part(state_.draft().layout(), node) &&
           !state_.report_of(node).has_fault() && retirement_of(state_.draft(), node) == nullptr;
  };
  return still_for > tuning::kLongestStandstill &&
         still_for > (1 - tuning::kShareThatAcquits) * suspect.fault.running_s() &&
         tuning::kShareThatAcquits * suspect.fault.running_s() >
             longest_returned(suspect.fault.step()) &&
         furthest_ > Step{0} && std::ranges::any_of(state_.draft().members(), is_well);
}

/// Many at once are each other's second opinion, but not for a call that far outlasts the others.
/// One that is on trial has been counted against the bound already.
void Trials::compare_long_calls(std::vector<Suspect> suspects) {
  std::erase_if(suspects, [&](const Suspect& suspect) {
    const auto* known = retirement_of(state_.draft(), suspect.node.id());
    return !suspect.is_working || (known != nullptr && known->has_on_trial());
  });
  const auto count = std::ssize(suspects);
  if (count < 2) return;
  std::ranges::sort(suspects, std::greater(), [](const auto& s) { return s.fault.running_s(); });
  const wire::Fault& second = suspects[1].fault;
  // A node that has been lost since had its part in the superstep too.
  const int members = state_.draft().members_size();
  if (std::exchange(compared_step_, second.step()) != second.step()) members_at_first_ = members;
  const bool are_most = 2 * count > std::max(members, members_at_first_);
  const bool are_many = are_most || count > retirements_left(state_);
  if (are_many && known_long_.step != second.step()) known_long_ = {second.step()};
  if (known_long_.step != second.step()) return;
  known_long_.is_programs |= are_most || longest_returned(second.step()) > 0;
  // To have no node to spare says nothing of the calls, so it excuses them only while it lasts.
  if (are_many || known_long_.is_programs)
    known_long_.up_to = std::max(known_long_.up_to, second.running_s() / tuning::kShareThatAcquits);
}

/// Returns how many nodes have been set aside for the same call.
int Trials::hear_second_opinion(const Suspect& suspect) {
  const auto& fault = suspect.fault;
  int earlier = 0;
  for (const auto& other : state_.draft().retirements()) {
    const auto& tried = other.on_trial();
    if (tried.running_s() == 0 || tried.step() != fault.step() || tried.tile() != fault.tile())
      continue;
    ++earlier;
    if (fault.running_s() < tuning::kShareThatAcquits * tried.running_s()) continue;
    if (std::exchange(seconded_, fault.step()) == fault.step()) continue;
    state_.event_log.warn(fmt::format(
        "{} on {} either, so the job waits; if it should not take this long, `bellows suspend` "
        "keeps the work so far",
        fault.what(), suspect.node.name()));
  }
  return earlier;
}

/// A recovery waits for a kernel of the era before it, and until it ends no save can be written.
bool Trials::holds_up_last_resort(const Suspect& suspect) const {
  const Seconds soon = state_.context.job_time() + 2 * state_.last_moments();
  const auto is_due = [&](const wire::Member& member) {
    return member.working() && member.has_deadline() && member.last_deadline() < soon;
  };
  return state_.draft().state() == wire::RECOVERING && suspect.is_working &&
         suspect.fault.has_tile() && suspect.fault.step() > 0 &&
         std::ranges::any_of(state_.draft().members(), is_due);
}

/// Nothing waits for a newcomer, and its machine may be a slower one, so it is given twice as long.
Seconds Trials::timeout(const Suspect& suspect) const {
  const Seconds chosen = state_.context.settings().kernel_timeout_s();
  Seconds timeout = chosen > 0 ? chosen : tuning::kKernelTimeout;
  if (std::ranges::any_of(state_.draft().members(), &wire::Member::has_deadline))
    timeout *= tuning::kKernelTimeoutForLeavers;
  // One long superstep says little about the next. A new coordinator has seen none.
  const Seconds last = busy_s_ > 0 ? busy_s_ : state_.order().step_s();
  const Seconds usual = busy_before_s_ > 0 ? std::min(last, busy_before_s_) : last;
  const Seconds longest =
      std::max(longest_busy_s_, suspect.fault.has_tile() ? 0 : state_.tempo.longest_decision_s());
  if (holds_up_last_resort(suspect) && longest > 0)
    return std::max(state_.context.failure_timeout(), 2 * longest);
  return std::max(
      {timeout, (suspect.is_working ? 1 : 2) * tuning::kStepsToDoubtCall * usual, 2 * longest});
}

void Trials::give_verdicts() {
  if (!state_.has_cursor()) return;
  const auto& cursor = state_.order().cursor();
  const auto retirements = state_.draft().retirements();
  for (const auto& retirement : retirements) {
    if (!retirement.has_on_trial() || state_.member(retirement.id())) continue;
    const Step step = retirement.on_trial().step();
    const bool was_slow = retirement.on_trial().running_s() > 0;
    // A node joins again only once its call has returned, which shows that the call does.
    // But its process may have been started afresh, so no call is waited for without end.
    const auto* rejoined = member_named(state_.draft(), retirement.name());
    const bool is_back = was_slow && rejoined != nullptr;
    if (is_back) {
      const Seconds took = retirement.on_trial().running_s() +
                           std::max(0.0, rejoined->joined_at() - retirement.at());
      const Seconds known = known_long_.step == step ? known_long_.up_to : 0;
      known_long_ = {step, std::max(known, took / tuning::kShareThatAcquits), true};
    }
    if (cursor.step() <= step && !cursor.finished()) continue;
    // If the job did not have to go back before the call, it did return, and nobody has repeated
    // it.
    const bool has_returned = !retirement.on_trial().has_tile() && step > 0 &&
                              state_.draft().restore().cursor().step() >= step;
    const bool is_well = is_back || (was_slow && (seconded_ == step || has_returned));
    is_well ? acquit(state_, retirement.id()) : convict(state_, retirement.id());
  }
}

void Trials::bequeath(wire::Timers& timers) const {
  timers.set_busiest(busy_s_);
  timers.set_busiest_before(busy_before_s_);
  timers.set_busiest_ever(longest_busy_s_);
}

void Trials::inherit(const wire::Timers& timers) {
  busy_s_ = timers.busiest();
  busy_before_s_ = timers.busiest_before();
  longest_busy_s_ = timers.busiest_ever();
}

}  // namespace bellows::protocol
