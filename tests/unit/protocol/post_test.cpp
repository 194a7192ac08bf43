#include "protocol/core/post.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <deque>
#include <numeric>
#include <vector>

#include "protocol/core/tuning.hpp"

namespace bellows::protocol {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using wire::Lane;
using wire::Suspicion;

constexpr Seconds kTimeout = 10;

/// One end of a link. What it sends waits until the test delivers or loses it.
struct End : World {
  End(NodeId id, const Seconds& clock) : peer{id, "somewhere"}, clock(clock) {}

  Seconds now() const override { return clock; }
  Seconds unix_time() const override { return clock; }
  void send(const wire::Peer&, Lane lane, const wire::Message& message) override {
    in_flight[lane].push_back(message);
  }
  void disconnect(NodeId) override {}
  void serve(std::shared_ptr<KernelSource>, std::function<void()> /*collect*/) override {}
  void with_source_locked(const std::function<void()>&) override {}
  void run(Task) override {}
  std::optional<wire::Fault> watch_calls() override { return {}; }
  void read_ledger(LedgerCallback) override {}
  void swap_ledger(std::string, LedgerEntry, LedgerCallback) override {}
  void log(const std::string&) override {}
  void stop(Outcome) override {}

  wire::Peer peer;
  const Seconds& clock;
  Post post{*this, kTimeout};
  std::map<Lane, std::deque<wire::Message>> in_flight;
  std::uint64_t count = 0;
  std::vector<std::uint64_t> got;
};

struct Pair {
  End& other(const End& end) { return &end == &a ? b : a; }

  void send(End& from) {
    wire::Message message;
    message.mutable_grant()->set_transfer(++from.count);
    from.post.send(other(from).peer, Lane::kBulk, message);
  }

  void deliver_one(End& from, Lane lane) {
    auto& queue = from.in_flight[lane];
    if (queue.empty()) return;
    End& to = other(from);
    if (to.post.admit(from.peer, queue.front())) to.got.push_back(queue.front().grant().transfer());
    queue.pop_front();
  }

  void fail(End& from, Lane lane, Suspicion::Sign sign) {
    from.in_flight[lane].clear();
    from.post.link_failed(other(from).peer.id, lane, sign);
  }

  void run(std::vector<Lane> lanes = {Lane::kControl, Lane::kBulk}) {
    for (int round = 0; round < 8; ++round) {
      clock += tuning::kProbeInterval;
      for (End* end : {&a, &b}) {
        end->post.advance();
        for (const Lane lane : lanes) {
          while (!end->in_flight[lane].empty()) deliver_one(*end, lane);
        }
      }
    }
  }

  Seconds clock = 100;
  End a{1, clock};
  End b{2, clock};
};

RC_GTEST_PROP(Post, DeliversAllOnceAndInOrderHoweverConnectionsBreak, ()) {
  Pair pair;
  std::vector<std::pair<End*, Lane>> unreported;
  for (const int draw :
       *rc::gen::container<std::vector<int>>(300, rc::gen::resize(100, rc::gen::inRange(0, 40)))) {
    End& end = draw % 2 == 0 ? pair.a : pair.b;
    const Lane lane = draw / 2 % 2 == 0 ? Lane::kBulk : Lane::kControl;
    const int what = draw / 4;
    if (what < 2) {
      pair.send(end);
    } else if (what < 7) {
      pair.deliver_one(end, lane);
    } else if (what == 7) {
      pair.clock += tuning::kProbeInterval;
      end.post.advance();
    } else if (what == 8) {
      // Its sender hears of this only later, and sends on meanwhile.
      end.in_flight[lane].clear();
      unreported.emplace_back(&end, lane);
    } else if (!unreported.empty()) {
      const auto [from, broken] = unreported.back();
      from->post.link_failed(pair.other(*from).peer.id, broken, Suspicion::RESET);
      unreported.pop_back();
    }
  }
  for (const auto& [from, lane] : unreported) pair.fail(*from, lane, Suspicion::RESET);
  pair.run();
  pair.clock += kTimeout;
  for (End* end : {&pair.a, &pair.b}) {
    std::vector<std::uint64_t> all(end->count);
    std::iota(all.begin(), all.end(), 1);
    RC_ASSERT(pair.other(*end).got == all);
    RC_ASSERT(end->post.out_of_reach().empty());
  }
}

TEST(Post, AccusesAPeerOnlyWhileItCannotBeReached) {
  Pair pair;
  pair.fail(pair.a, Lane::kBulk, Suspicion::UNREACHABLE);
  EXPECT_THAT(pair.a.post.out_of_reach(), IsEmpty()) << "nothing was lost";
  pair.send(pair.a);
  pair.fail(pair.a, Lane::kBulk, Suspicion::RESET);
  EXPECT_THAT(pair.a.post.out_of_reach(), IsEmpty());
  pair.fail(pair.a, Lane::kBulk, Suspicion::UNREACHABLE);
  EXPECT_THAT(pair.a.post.out_of_reach(), ElementsAre(2));
  pair.run({Lane::kControl});
  pair.clock += 5 * kTimeout;
  EXPECT_THAT(pair.a.post.out_of_reach(), IsEmpty()) << "the resend is only slow";
}

TEST(Post, AccusesAPeerWhoseLinkPassesNothingButProbes) {
  Pair pair;
  pair.send(pair.a);
  for (int attempt = 0; attempt < 3; ++attempt) {
    pair.fail(pair.a, Lane::kBulk, Suspicion::UNREACHABLE);
    pair.run({Lane::kControl});
  }
  EXPECT_THAT(pair.a.post.out_of_reach(), ElementsAre(2));
  pair.run();
  EXPECT_THAT(pair.a.post.out_of_reach(), IsEmpty());
}

TEST(Post, KeepsLittleOfAFlowThatGoesOneWay) {
  Pair pair;
  for (int i = 0; i < 10'000; ++i) pair.send(pair.a);
  pair.run();
  pair.fail(pair.a, Lane::kBulk, Suspicion::RESET);
  wire::Message answer;  // One that counts off nothing, so all that was kept is sent again.
  answer.set_lane(static_cast<std::uint32_t>(Lane::kBulk));
  answer.mutable_ack()->set_why(wire::Ack::ANSWER);
  pair.a.post.admit(pair.b.peer, answer);
  EXPECT_LT(pair.a.in_flight[Lane::kBulk].size(), 300);
}

TEST(Post, HoldsBackOnlyTheNewestOrder) {
  Pair pair;
  for (std::uint64_t serial = 1; serial <= 100; ++serial) {
    wire::Message message;
    message.mutable_order()->set_serial(serial);
    pair.a.post.send(pair.b.peer, Lane::kBulk, message);
    pair.fail(pair.a, Lane::kBulk, Suspicion::UNREACHABLE);
  }
  pair.run({Lane::kControl});
  const auto& resent = pair.a.in_flight[Lane::kBulk];
  ASSERT_EQ(resent.size(), 2);
  EXPECT_EQ(resent.back().order().serial(), 100);
}

TEST(Post, PilesUpNoOrdersForAPeerThatHangs) {
  Pair pair;
  for (std::uint64_t serial = 1; serial <= 1000; ++serial) {
    wire::Message message;
    message.mutable_order()->set_serial(serial);
    message.mutable_order()->mutable_cursor()->set_globals(std::string(60'000, 'g'));
    pair.a.post.send(pair.b.peer, Lane::kControl, message);
  }
  EXPECT_LT(pair.a.post.backlog(Lane::kControl).bytes, 4 << 20);

  auto& link = pair.a.in_flight[Lane::kControl];
  while (!link.empty()) pair.deliver_one(pair.a, Lane::kControl);
  pair.b.post.advance();
  pair.deliver_one(pair.b, Lane::kControl);
  ASSERT_EQ(link.size(), 1);
  EXPECT_EQ(link.back().order().serial(), 1000);
}

/// Delivers what `a` sends on the control lane, and returns it as `b` has put it together.
std::vector<wire::Message> carry_all(Pair& pair, int break_after = -1) {
  std::vector<wire::Message> got;
  auto& link = pair.a.in_flight[Lane::kControl];
  for (int turn = 0; turn < 1000; ++turn) {
    std::size_t ahead_of_a_ping = 0;
    for (const auto& message : link) ahead_of_a_ping += message.ByteSizeLong();
    EXPECT_LT(ahead_of_a_ping, 400'000);
    if (turn == break_after) pair.fail(pair.a, Lane::kControl, Suspicion::RESET);
    if (!link.empty()) {
      std::optional<wire::Message> message = std::move(link.front());
      link.pop_front();
      if (!pair.b.post.admit(pair.a.peer, *message)) message.reset();
      if (message && message->has_fragment())
        message = pair.b.post.assemble(pair.a.peer, message->fragment());
      if (message) got.push_back(std::move(*message));
    }
    pair.clock += 0.01;
    pair.a.post.advance();
    pair.b.post.advance();
    pair.deliver_one(pair.b, Lane::kControl);
  }
  return got;
}

void send_order(Pair& pair, std::uint64_t serial, std::size_t bytes) {
  wire::Message message;
  message.mutable_order()->set_serial(serial);
  message.mutable_order()->mutable_cursor()->set_globals(std::string(bytes, 'g'));
  pair.a.post.send(pair.b.peer, Lane::kControl, message);
}

TEST(Post, SendsALongControlMessageALittleAtATimeAndInOrder) {
  for (const int break_after : {-1, 0, 3, 20, 45, 46}) {
    Pair pair;
    send_order(pair, 1, 3'000'000);
    wire::Message next;
    next.mutable_behind();
    pair.a.post.send(pair.b.peer, Lane::kControl, next);
    const auto got = carry_all(pair, break_after);
    ASSERT_EQ(got.size(), 2);
    EXPECT_TRUE(got[0].order().cursor().globals() == std::string(3'000'000, 'g'));
    EXPECT_TRUE(got[1].has_behind());
    EXPECT_FALSE(pair.a.post.is_backed_up(pair.b.peer.id));
  }
}

TEST(Post, KeepsOnlyTheNewestOrderBehindALongOneAndNoBareHeartbeatTakesItsPlace) {
  Pair pair;
  for (std::uint64_t serial = 1; serial <= 20; ++serial) {
    send_order(pair, serial, 1'000'000);
    send_order(pair, 0, 0);
  }
  std::vector<std::uint64_t> serials;
  for (const auto& message : carry_all(pair)) serials.push_back(message.order().serial());
  EXPECT_THAT(serials, ElementsAre(1, 20, 0));
}

TEST(Post, GoesOnWhenEitherEndHasForgottenTheOther) {
  Pair pair;
  wire::Record record;
  record.add_departures()->set_id(pair.a.peer.id);
  pair.send(pair.b);
  pair.send(pair.a);
  pair.run();
  pair.b.post.view_changed(View(record), nullptr);
  pair.send(pair.a);
  pair.send(pair.b);
  pair.run();
  EXPECT_EQ(pair.b.got.back(), 2);
  EXPECT_THAT(pair.a.got, ElementsAre(1, 2));
}

}  // namespace
}  // namespace bellows::protocol
