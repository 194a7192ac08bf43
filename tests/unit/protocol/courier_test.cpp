#include "protocol/member/courier.hpp"

#include <gmock/gmock.h>

#include <vector>

namespace bellows::protocol {
namespace {

using ::testing::ElementsAre;

/// Node 1 of a job that is stepping, with news of 10 kB for nodes 2 to 5.
class CourierTest : public ::testing::Test, public World {
 protected:
  CourierTest() {
    for (NodeId id = 1; id <= 5; ++id) record_.add_members()->mutable_info()->set_id(id);
    context_.set_view(std::make_shared<const View>(record_));
    wire::Order order;
    order.mutable_cursor();
    context_.set_order(order);
    const auto message = std::make_shared<wire::Message>();
    message->mutable_news()->set_packed(Bytes(10'000, 'x'));
    for (NodeId id = 2; id <= 5; ++id) courier_.send({id, "somewhere"}, message);
  }

  static NodeConfig config() {
    NodeConfig config;
    config.info.set_id(1);
    return config;
  }

  Seconds now() const override { return clock_; }
  Seconds unix_time() const override { return clock_; }
  void send(const wire::Peer& to, wire::Lane, const wire::Message&) override {
    sent_.push_back(to.id);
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

  Seconds clock_ = 0;
  std::vector<NodeId> sent_;
  wire::Record record_;
  Context context_{*this, config()};
  Courier courier_{context_};
};

TEST_F(CourierTest, SendsTheNextWhenOneIsSignedFor) {
  EXPECT_THAT(sent_, ElementsAre(2, 3));
  courier_.signed_by(3);
  courier_.advance();
  EXPECT_THAT(sent_, ElementsAre(2, 3, 4));
}

TEST_F(CourierTest, DoesNotWaitLongForThoseWhoAreSilent) {
  context_.take_alarm();
  courier_.advance();
  clock_ = context_.take_alarm();
  EXPECT_LT(clock_, 0.5);
  courier_.advance();
  EXPECT_THAT(sent_, ElementsAre(2, 3, 4, 5));
}

TEST_F(CourierTest, HoldsNothingBackWhenTheJobHasEnded) {
  record_.set_state(wire::FINISHED);
  context_.set_view(std::make_shared<const View>(record_));
  courier_.advance();
  EXPECT_THAT(sent_, ElementsAre(2, 3, 4, 5));
}

}  // namespace
}  // namespace bellows::protocol
