#include "protocol/member/courier.hpp"

#include <gmock/gmock.h>

#include <vector>

#include "still_world.hpp"

namespace bellows::protocol {
namespace {

using ::testing::ElementsAre;

/// Node 1 of a job that is stepping, with news of 10 kB for nodes 2 to 5.
class CourierTest : public ::testing::Test, public StillWorld {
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

  void send(const wire::Peer& to, wire::Lane, const wire::Message&) override {
    sent_.push_back(to.id);
  }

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
