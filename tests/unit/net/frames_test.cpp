#include "net/frames.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "unit/net/fixture.hpp"

namespace bellows::net {
namespace {

RC_GTEST_PROP(Frames, SurviveAnyCuttingOfTheStream, ()) {
  const auto some = [](std::size_t limit) {
    return rc::gen::oneOf(rc::gen::inRange<std::size_t>(1, 9),
                          rc::gen::inRange<std::size_t>(1, limit));
  };
  const auto sizes = *rc::gen::container<std::vector<std::size_t>>(some(2 * kBatchBytes));
  const auto cuts = *rc::gen::nonEmpty(rc::gen::container<std::vector<std::size_t>>(some(99999)));
  FrameQueue queue;
  std::vector<Bytes> sent;
  for (const std::size_t size : sizes) {
    const wire::Message message = size == 1 ? wire::Message() : numbered(sent.size(), size);
    sent.push_back(message.SerializeAsString());
    queue.push(message);
  }
  FrameReader reader;
  std::vector<Bytes> received;
  for (std::size_t i = 0; !queue.empty(); ++i) {
    const std::string_view piece = queue.front().substr(0, cuts[i % cuts.size()] + i);
    RC_ASSERT(reader.feed(piece, kMaxFrameBytes, [&](std::string_view frame) {
      received.emplace_back(frame);
      return true;
    }));
    queue.consume(piece.size());
  }
  RC_ASSERT(received == sent);
  RC_ASSERT(reader.held_bytes() < 64U);
}

TEST(Frames, SmallOnesLeaveTogether) {
  FrameQueue queue;
  for (int i = 0; i < 100; ++i) queue.push(numbered(i, 100));
  EXPECT_EQ(queue.front().size(), queue.bytes());
}

TEST(Frames, AnOversizedOneIsRefusedAndAPromisedOneCostsNothing) {
  const auto accept = [](std::string_view) { return true; };
  EXPECT_FALSE(FrameReader().feed({"\x01\x00\x00\x09", 4}, kMaxFrameBytes, accept));
  FrameReader in_pieces;
  EXPECT_TRUE(in_pieces.feed("\xff\xff", kMaxFrameBytes, accept));
  EXPECT_FALSE(in_pieces.feed("\xff\xff", kMaxFrameBytes, accept));
  FrameReader promised;
  EXPECT_TRUE(promised.feed({"\x00\x00\x00\x09xyz", 7}, kMaxFrameBytes, accept));
  EXPECT_LT(promised.held_bytes(), 64U);
}

}  // namespace
}  // namespace bellows::net
