#include "protocol/member/speed_test.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "base/check.hpp"

#include "protocol/member/tuning.hpp"
#include "wire/record_codec.hpp"

namespace bellows::protocol {
namespace {

constexpr std::string_view kCrawls = "its link crawls";

}  // namespace

bool does_coordinator_crawl(const wire::Record& record) {
  return is_to_be_lost(record, record.coordinator()) &&
         evidence_against(record, record.coordinator()).starts_with(kCrawls);
}

// ---- Answering.

/// Even a node that has yet to hear of its admission answers, or the sample would pass for slow.
void SpeedTest::receive(const wire::Peer& from, wire::Echo echo) {
  wire::Message message;
  if (!echo.is_returning()) {
    echo.set_is_returning(true);
    const bool is_sample = !echo.padding().empty();
    *message.mutable_echo() = std::move(echo);
    if (is_sample) return context_.send(from, wire::Lane::kHalo, std::move(message));
    return context_.send_once(from, message, wire::Lane::kHalo);
  }
  if (!context_.has_view()) return;
  if (echo.padding().empty()) {
    if (echo.sent_at() == echo_sent_at_) echo_sent_at_ = kNever;
  } else if (echo.timed_for() != context_.self()) {
    message.mutable_timing()->set_other(from.id);
    message.mutable_timing()->set_bytes(echo.padding().size());
    message.mutable_timing()->set_seconds(context_.now() - echo.sent_at());
    context_.send(echo.timed_for(), wire::Lane::kControl, std::move(message));
  } else if (test_) {
    auto* const witness = std::ranges::find(test_->witnesses, from.id, &Witness::id);
    if (witness != test_->witnesses.end() && witness->sent_at == echo.sent_at())
      sample_returned(*witness);
  }
}

void SpeedTest::receive(NodeId from, const wire::Timing& timing) {
  if (!context_.has_view()) return;
  if (!timing.has_seconds()) {
    if (from == context_.record().coordinator())
      witnesses_until_ = context_.now() + tuning::kLongestSpeedTest * context_.failure_timeout();
    if (timing.other() != context_.self() && timing.bytes() <= tuning::kMostSampleBytes)
      send_echo(timing.other(), timing.bytes(), from);
  } else if (test_ && from == test_->witnesses[0].id && timing.other() == test_->witnesses[1].id &&
             timing.bytes() == test_->sample_bytes) {
    judge(timing.seconds());
  }
}

/// Through the post, since one that a broken connection had lost would pass for a slow one.
Seconds SpeedTest::send_echo(NodeId to, std::uint64_t bytes, NodeId timed_for) {
  const Seconds now = context_.now();
  wire::Message message;
  message.mutable_echo()->set_sent_at(now);
  message.mutable_echo()->mutable_padding()->resize(bytes);
  message.mutable_echo()->set_timed_for(timed_for);
  context_.send(to, wire::Lane::kHalo, std::move(message));
  return now;
}

// ---- Testing.

bool SpeedTest::has_coordinator_confessed() const {
  return context_.has_view() && confessed_in_ == context_.record().term();
}

void SpeedTest::watch_ledger() {
  if (context_.now() > witnesses_until_ || !context_.due(next_ledger_look_)) return;
  next_ledger_look_ = kNever;
  context_.world().read_ledger(tasks_.guard([this](const std::optional<LedgerEntry>& entry) {
    next_ledger_look_ = context_.after(tuning::kElectionRound);
    const auto record = entry ? wire::unpack_record(entry->value) : std::nullopt;
    if (record && does_coordinator_crawl(*record)) confessed_in_ = record->term();
  }));
}

void SpeedTest::advance() {
  watch_ledger();
  if (!test_) return watch_faces();
  const auto has_left = [&](const Witness& witness) {
    return context_.view().member(witness.id) == nullptr;
  };
  // A timing waits behind the orders. That of the next test would wait longer still.
  const bool awaits_timing = !test_->reference_s && context_.do_orders_trickle();
  const bool is_stuck =
      test_->slow_since == kNever && !awaits_timing &&
      context_.due(test_->began_at + tuning::kLongestSpeedTest * context_.failure_timeout());
  const bool was_paused = contacts_.running_since() > test_->began_at;
  if (is_stuck || was_paused || std::ranges::any_of(test_->witnesses, has_left)) return end();
  // A silence either way is no crawl, though no sample comes back in it. It is for the detector.
  const Seconds since_last_look = context_.now() - std::exchange(test_->looked_at, context_.now());
  const NodeId first = test_->witnesses[0].id;
  const Seconds reached_at = context_.post().counted_at(first).value_or(kNever);
  if (contacts_.is_overdue(std::min(contacts_.heard_at(first), reached_at)) &&
      !context_.do_orders_trickle())
    test_->slow_since += since_last_look;
  if (context_.due(test_->slow_since + context_.failure_timeout())) confess();
  // Without waiting for the last answer, which a link that crawls may take many seconds to bring.
  if (!context_.every(context_.failure_timeout() / 2, test_->next_timing)) return;
  wire::Message message;
  message.mutable_timing()->set_other(test_->witnesses[1].id);
  message.mutable_timing()->set_bytes(test_->sample_bytes);
  context_.send(test_->witnesses[0].id, wire::Lane::kControl, std::move(message));
}

/// An empty echo queues behind the faces both ways, so it is as late as they are.
void SpeedTest::watch_faces() {
  if (contacts_.is_overdue(echo_sent_at_)) return begin();
  if (echo_sent_at_ != kNever || context_.now() < next_look_) return;
  next_look_ = context_.now() + context_.heartbeat_interval();
  if (!context_.view().is_working(context_.self())) return;
  const auto peer = context_.post().backlog(wire::Lane::kHalo).mostly_to;
  if (!peer) return;
  echo_sent_at_ = context_.now();
  wire::Message message;
  message.mutable_echo()->set_sent_at(echo_sent_at_);
  context_.send_once(*peer, message, wire::Lane::kHalo);
}

void SpeedTest::begin() {
  BELLOWS_CHECK(!test_);
  const auto witnesses = choose_witnesses();
  if (!witnesses) return end();
  const auto share = context_.post().backlog(wire::Lane::kHalo).bytes / tuning::kSamplesInBacklog;
  test_ = {.witnesses = *witnesses,
           .sample_bytes = std::clamp(share, tuning::kLeastSampleBytes, tuning::kMostSampleBytes),
           .began_at = context_.now(),
           .looked_at = context_.now()};
  for (auto& witness : test_->witnesses) send_sample(witness);
  context_.again();
}

/// The longer a test has weighed on the links, the longer the rest before the next.
void SpeedTest::end() {
  const Seconds took = test_ ? context_.now() - test_->began_at : 0;
  const Seconds timeout = context_.failure_timeout();
  next_look_ = context_.now() + std::clamp(2 * took, timeout / 2, 2 * timeout);
  test_.reset();
  ++tests_;
  if (!context_.report().crawl().empty()) context_.edit_report().clear_crawl();
  echo_sent_at_ = kNever;
}

/// The first is a neighbour in the tree: a link that crawls may no longer be able to open a
/// connection, and that one is open. The second is near this node, so that a full uplink is not
/// held against it, and far from the first, so that their path is not an easier one.
std::optional<std::array<SpeedTest::Witness, 2>> SpeedTest::choose_witnesses() const {
  const View& view = context_.view();
  const auto children = view.children(context_.self());
  if (view.record().members_size() < 3) return std::nullopt;
  const NodeId parent = view.parent(context_.self());
  const auto& first =
      view.member(parent != 0 ? parent : children[tests_ % children.size()])->info();
  const auto& own = context_.config().info;

  std::vector<const wire::Member*> others;
  for (const auto& member : view.record().members()) {
    const NodeId id = member.info().id();
    if (id != own.id() && id != first.id()) others.push_back(&member);
  }
  // Each node, and each test, prefers another among equals.
  const auto start = (view.position(own.id()).value_or(0) + tests_) % others.size();
  std::ranges::rotate(others, others.begin() + static_cast<std::ptrdiff_t>(start));
  const auto merit = [&](const wire::Member* member) {
    const auto& info = member->info();
    return std::tuple(info.host() != first.host(), info.host() != own.host(),
                      info.rack() == own.rack(), member->working());
  };
  const auto& second = std::ranges::max(others, {}, merit)->info();
  // What stays within one host says nothing of the links between hosts.
  if (second.host() == first.host() && first.host() != own.host()) return std::nullopt;
  return std::array{Witness{.id = first.id()}, Witness{.id = second.id()}};
}

void SpeedTest::send_sample(Witness& witness) {
  const auto& post = context_.post();
  witness.carried =
      post.traffic() - std::min(post.traffic(), post.backlog(wire::Lane::kHalo).bytes);
  witness.sent_at = send_echo(witness.id, test_->sample_bytes, context_.self());
}

/// One sample that is back in good time clears this node.
void SpeedTest::sample_returned(Witness& witness) {
  witness.last = lap_so_far(witness);
  is_slow(witness.last) ? send_sample(witness) : end();
}

SpeedTest::Lap SpeedTest::lap_so_far(const Witness& witness) const {
  return {context_.now() - witness.sent_at, context_.post().traffic() - witness.carried};
}

bool SpeedTest::is_slow(const Lap& lap) const {
  const double crossings =
      static_cast<double>(lap.bytes) / static_cast<double>(2 * test_->sample_bytes);
  const Seconds for_witnesses = crossings * test_->reference_s.value_or(0);
  return lap.seconds > std::max(tuning::kProbePatience, tuning::kCrawlingLink * for_witnesses);
}

/// A crawl is given as long to pass as a silence is. Later timings can still clear this node, but
/// the verdict does not wait for them: they too must come over its link.
void SpeedTest::judge(Seconds reference_s) {
  test_->reference_s = reference_s;
  const bool crawls = std::ranges::all_of(test_->witnesses, [&](const Witness& witness) {
    return is_slow(witness.last) || is_slow(lap_so_far(witness));
  });
  // The timing may itself have crawled here. The crawl is older by that much, but is still left
  // half its time to show that it has passed.
  const Seconds age = context_.now() - test_->began_at - tuning::kProbePatience;
  const Seconds since = context_.now() - std::clamp(age / 2, 0.0, context_.failure_timeout() / 2);
  test_->slow_since = crawls ? std::min(test_->slow_since, since) : kNever;
}

/// Again with each heartbeat, as the coordinator may not be able to act at once.
void SpeedTest::confess() {
  if (!context_.every(context_.heartbeat_interval(), test_->next_confession)) return;
  Seconds fastest = kNever;
  std::vector<std::string> names;
  for (const auto& witness : test_->witnesses) {
    const auto* member = context_.view().member(witness.id);
    if (member == nullptr) return;
    names.push_back(member->info().name());
    fastest = std::min(fastest, std::max(witness.last.seconds, lap_so_far(witness).seconds));
  }
  context_.edit_report().set_crawl(
      fmt::format("{}: {} KiB take it at least {:.1f} s to {} or {} and back, and {:.3f} s "
                  "between those two",
                  kCrawls, test_->sample_bytes >> 10, fastest, names[0], names[1],
                  test_->reference_s.value_or(0)));
}

}  // namespace bellows::protocol
