#include <gmock/gmock.h>

#include <algorithm>
#include <thread>

#include "base/clock.hpp"
#include "fixture.hpp"
#include "net/landings.hpp"
#include "net/socket_options.hpp"

namespace bellows::net {
namespace {

using ::testing::IsEmpty;

Buffer pattern(std::size_t size, std::size_t seed) {
  Buffer buffer = Buffer::dirty(size);
  for (std::size_t i = 0; i < size; ++i) buffer.chars()[i] = static_cast<char>((i * i >> 7) + seed);
  return buffer;
}

void send(End& from, const wire::Peer& to, std::uint64_t transfer,
          const std::vector<Buffer>& buffers, std::size_t offset, std::size_t size) {
  wire::Message header;
  header.mutable_chunk()->set_transfer(transfer);
  header.mutable_chunk()->set_offset(offset);
  header.mutable_chunk()->set_size(size);
  from.transport->carrier()->send(to, header, slices_of(buffers, offset, size));
}

class LanesTest : public NetTest, public ::testing::WithParamInterface<bool> {
 protected:
  TcpOptions with_lanes() const {
    TcpOptions made = options();
    made.lanes = 4;
    made.encrypt = GetParam();
    return made;
  }

  End a_{with_lanes()};
  End b_{with_lanes()};
};
INSTANTIATE_TEST_SUITE_P(EncryptedOrNot, LanesTest, ::testing::Bool());

TEST_P(LanesTest, ChunksOfAnySizeLandInTheirPlaces) {
  const std::vector sent{pattern(5'000'001, 1), Buffer(), pattern(3, 2), pattern(0, 0),
                         pattern(9 << 20, 3)};
  std::vector<Buffer> places;
  std::size_t total = 0;
  for (const Buffer& buffer : sent)
    total += places.emplace_back(Buffer::zeroed(buffer.size())).size();
  b_.transport->carrier()->expect(a_.peer.id, 7, places);
  std::size_t chunks = 0;
  for (std::size_t offset = 0, size = 1; offset < total; offset += size, ++chunks) {
    size = std::min(total - offset, size * 3 % 1'500'007);
    send(a_, b_.peer, 7, sent, offset, size);
  }
  ASSERT_TRUE(run_until({&a_, &b_}, [&] { return b_.arrivals.size() == chunks; }));
  for (std::size_t i = 0; i < sent.size(); ++i)
    EXPECT_TRUE(places[i].text() == sent[i].text()) << i;
  EXPECT_EQ(b_.arrivals[0].from.id, a_.peer.id);
  EXPECT_GT(b_.arrivals[0].message.chunk().began_at(), 0);
  EXPECT_THAT(a_.failures, IsEmpty());
  // Though there are four lanes, and each buffer came in many chunks.
  const auto hashes = b_.transport->carrier()->finish(7);
  for (const std::size_t i : {0, 2, 4}) EXPECT_EQ(hashes.at(i), hash_bytes(sent[i].text())) << i;
}

TEST(Stamps, TellHowLongBytesHaveWaitedToBeRead) {
  asio::io_context io;
  asio::ip::tcp::acceptor acceptor(io, {asio::ip::address_v4::loopback(), 0});
  asio::ip::tcp::socket out(io);
  out.connect(acceptor.local_endpoint());
  auto in = acceptor.accept();
  stamp_arrivals(in.native_handle());
  std::array<char, 8> room{};
  Stamped read;
  // The system turns its stamps on in its own time.
  for (int tries = 0; read.age_s < 0.01 && tries < 500; ++tries) {
    const Seconds began = steady_seconds();
    out.send(asio::buffer("ab", 2));
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    read = read_with_age(in.native_handle(), room);
    ASSERT_EQ(read.size, 2);
    ASSERT_LT(read.age_s, steady_seconds() - began + 0.001);
  }
  EXPECT_GE(read.age_s, 0.01);
}

TEST(Landing, BytesThatComeOutOfOrderOrTwiceLandButGiveNoHash) {
  const std::vector places{Buffer::zeroed(4), Buffer::zeroed(4), Buffer::zeroed(4)};
  Landing landing(places);
  landing.put(2, "cdefghijkl");
  landing.put(0, "ab");
  landing.put(4, "x");
  EXPECT_EQ(Bytes(places[0].text()) + Bytes(places[1].text()), "abcdxfgh");
  EXPECT_THAT(landing.hashes(),
              ::testing::ElementsAre(std::nullopt, std::nullopt, hash_bytes("ijkl")));
}

TEST_P(LanesTest, OnlyWhatWasAskedOfThatNodeIsWritten) {
  const std::vector sent{pattern(2000, 1)};
  const Buffer place = Buffer::zeroed(1000);
  const auto carrier = b_.transport->carrier();
  carrier->expect(a_.peer.id + 1, 1, {place});
  carrier->expect(a_.peer.id, 2, {place});
  carrier->expect(a_.peer.id, 3, {place});
  carrier->forget(3);
  carrier->expect(a_.peer.id, 4, {Buffer::dirty(1)});
  send(a_, b_.peer, 1, sent, 0, 1000);
  send(a_, b_.peer, 2, sent, 1, 1000);  // One byte too far.
  send(a_, b_.peer, 3, sent, 0, 1000);
  send(a_, b_.peer, 4, sent, 0, 1);
  ASSERT_TRUE(run_until({&a_, &b_}, [&] { return !b_.arrivals.empty(); }));
  EXPECT_EQ(b_.arrivals[0].message.chunk().transfer(), 4);
  EXPECT_EQ(place.text(), Bytes(1000, '\0'));
}

TEST_P(LanesTest, TheSenderHearsOfChunksThatAreLost) {
  const std::vector sent{pattern(1000, 1)};
  b_.transport.reset();
  send(a_, b_.peer, 1, sent, 0, 1000);
  ASSERT_TRUE(run_until({&a_}, [&] { return !a_.failures.empty(); }));
  EXPECT_TRUE(a_.failures[0].of_chunks);
  EXPECT_EQ(a_.failures[0].node, b_.peer.id);
}

TEST_P(LanesTest, AHeaderAmongTheMessagesIsNoChunk) {
  wire::Message header;
  header.mutable_chunk()->set_size(1);
  a_.transport->send(b_.peer, wire::Lane::kBulk, header);
  ASSERT_TRUE(run_until({&a_, &b_}, [&] { return !a_.failures.empty(); }));
  EXPECT_THAT(b_.arrivals, IsEmpty());
}

}  // namespace
}  // namespace bellows::net
