#include "net/packing.hpp"

#include <gtest/gtest.h>

#include <random>

#include "unit/net/fixture.hpp"

namespace bellows::net {
namespace {

wire::Message order_with_layout(std::uint64_t serial) {
  std::mt19937 random(1);
  wire::Message message;
  message.mutable_order()->set_serial(serial);
  for (int tile = 0; tile < 4096; ++tile)
    message.mutable_order()->mutable_checkpoint()->mutable_owners()->add_owners(random() % 1000);
  return message;
}

TEST(Packing, AnOrderThatHardlyChangesCrossesInAFewBytes) {
  Packing out;
  Packing in;
  for (std::uint64_t serial = 1; serial < 4; ++serial) {
    const wire::Message order = order_with_layout(serial);
    const Bytes frame = out.pack(order).value();
    EXPECT_EQ(frame.size() < 100, serial > 1);
    ASSERT_TRUE(Packing::is_packed(frame));
    EXPECT_EQ(in.unpack(frame), order.SerializeAsString());
  }
}

TEST_F(NetTest, PackedMessagesArriveAsTheyWereSentAmongOthers) {
  End from(options());
  End to(options());
  std::vector<Bytes> sent;
  for (std::uint64_t serial = 1; serial < 8; ++serial) {
    const wire::Message message = serial % 3 == 0 ? numbered(serial) : order_with_layout(serial);
    sent.push_back(message.SerializeAsString());
    from.transport->send(to.peer, wire::Lane::kControl, message);
    ASSERT_TRUE(run_until({&from, &to}, [&] { return to.arrivals.size() == sent.size(); }));
    EXPECT_EQ(to.arrivals.back().message.SerializeAsString(), sent.back());
  }
}

TEST(Packing, AFrameIsRefusedIfTheOneBeforeItWasMissed) {
  Packing out;
  out.pack(order_with_layout(1));
  EXPECT_FALSE(Packing().unpack(out.pack(order_with_layout(2)).value()));
  EXPECT_FALSE(Packing().unpack(Bytes(1, '\0')));
}

TEST(Packing, OtherMessagesGoAsTheyAre) {
  wire::Message echo;
  echo.mutable_request()->set_echo(std::string(9000, 'e'));
  EXPECT_FALSE(Packing().pack(echo));
  EXPECT_FALSE(Packing::is_packed(echo.SerializeAsString()));
}

}  // namespace
}  // namespace bellows::net
