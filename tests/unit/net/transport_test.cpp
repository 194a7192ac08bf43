#include <gmock/gmock.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <map>
#include <set>
#include <thread>

#include "base/check.hpp"
#include "net/address.hpp"
#include "net/client.hpp"
#include "unit/net/fixture.hpp"

namespace bellows::net {
namespace {

using wire::Lane;
using wire::Suspicion;
using TransportTest = NetTest;

void establish(End& from, End& to, Lane lane = Lane::kControl) {
  const std::size_t before = to.arrivals.size();
  from.transport->send(to.peer, lane, numbered(0));
  ASSERT_TRUE(run_until({&from, &to}, [&] { return to.arrivals.size() > before; }));
  to.arrivals.pop_back();
}

class Delivery : public NetTest, public ::testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(EncryptedOrNot, Delivery, ::testing::Bool());

TEST_P(Delivery, EachLaneIsInOrderAndIntact) {
  TcpOptions first = options();
  TcpOptions second = options();
  first.encrypt = second.encrypt = GetParam();
  second.bulk_listen = "127.0.0.2";
  End a(first);
  End b(second);
  constexpr std::uint64_t kCount = 900;
  const auto size_of = [](std::uint64_t n) { return n % 100 == 7 ? 5'000'000 : n * 37 % 20'000; };
  for (std::uint64_t n = 0; n < kCount; ++n) {
    a.transport->send(b.peer, static_cast<Lane>(n % 3), numbered(n, size_of(n)));
    a.poll();
  }
  ASSERT_TRUE(run_until({&a, &b}, [&] { return b.arrivals.size() == kCount; }));
  std::array<std::uint64_t, 3> next = {0, 1, 2};
  for (const Arrival& arrival : b.arrivals) {
    std::uint64_t& n = next[static_cast<int>(arrival.lane)];
    ASSERT_TRUE(arrival.message.SerializeAsString() == numbered(n, size_of(n)).SerializeAsString());
    ASSERT_EQ(arrival.from.id, a.peer.id);
    ASSERT_EQ(arrival.from.address, a.peer.address);
    n += 3;
  }
  EXPECT_TRUE(a.failures.empty());
  EXPECT_THAT(b.peer.address, ::testing::MatchesRegex("127.0.0.1:[0-9]+,127.0.0.2:[0-9]+"));
}

TEST_P(Delivery, AClientIsAnsweredOnItsOwnConnection) {
  wire::Settings settings;
  settings.set_no_encryption(!GetParam());
  TcpOptions chosen = options();
  chosen.encrypt = GetParam();
  End node(chosen);
  wire::Request request;
  request.set_id(42);
  auto asked = std::async(std::launch::async, [&] {
    return Client(credentials_, settings).ask({0, node.peer.address}, request, 60);
  });
  ASSERT_TRUE(run_until({&node}, [&] { return !node.arrivals.empty(); }));
  EXPECT_EQ(node.arrivals[0].from.address, "");
  for (const std::uint64_t id : {41, 42}) {
    wire::Message answer;
    answer.mutable_reply()->set_id(id);
    node.transport->send(node.arrivals[0].from, Lane::kControl, answer);
  }
  node.transport->drain(60);
  EXPECT_EQ(asked.get().value().id(), 42U);
}

TEST_F(TransportTest, ControlOvertakesBulk) {
  End a(options());
  End b(options());
  establish(a, b, Lane::kControl);
  establish(a, b, Lane::kBulk);
  for (int n = 0; n < 2000; ++n) a.transport->send(b.peer, Lane::kBulk, numbered(n, 16384));
  a.transport->send(b.peer, Lane::kControl, numbered(0));
  ASSERT_TRUE(run_until({&a, &b}, [&] { return b.arrivals.size() == 2001; }));
  EXPECT_LT(std::ranges::find(b.arrivals, Lane::kControl, &Arrival::lane) - b.arrivals.begin(),
            100);
}

TEST_F(TransportTest, APeerThatDiesIsGoneThoughNothingIsSent) {
  End a(options());
  End b(options());
  establish(a, b);
  b.transport.reset();
  ASSERT_TRUE(run_until({&a}, [&] { return !a.failures.empty(); }));
  EXPECT_EQ(a.failures[0].node, b.peer.id);
  EXPECT_EQ(a.failures[0].sign, Suspicion::GONE);
}

TEST_F(TransportTest, AnotherNodeAtTheAddressGetsNothing) {
  End a(options());
  End b(options());
  a.transport->send({b.peer.id + 1, b.peer.address}, Lane::kHalo, numbered(1));
  ASSERT_TRUE(run_until({&a, &b}, [&] { return !a.failures.empty(); }));
  EXPECT_EQ(a.failures[0].sign, Suspicion::GONE);
  establish(a, b);
  EXPECT_TRUE(b.arrivals.empty());
}

TEST_F(TransportTest, APeerThatHangsIsUnreachable) {
  TcpOptions impatient = options();
  impatient.failure_timeout = 0.05;
  End a(impatient);
  const End b(options());
  a.transport->send(b.peer, Lane::kControl, numbered(0));
  ASSERT_TRUE(run_until({&a}, [&] { return !a.failures.empty(); }));
  EXPECT_EQ(a.failures[0].sign, Suspicion::UNREACHABLE);
}

TEST_F(TransportTest, APeerThatStopsReadingIsUnreachable) {
  TcpOptions impatient = options();
  impatient.failure_timeout = 2;
  End a(impatient);
  End b(options());
  establish(a, b);
  wire::Message large;
  large.mutable_news()->set_packed(Bytes(48 << 20, 'x'));
  a.transport->send(b.peer, Lane::kControl, large);
  ASSERT_TRUE(run_until({&a}, [&] { return !a.failures.empty(); }));
  EXPECT_EQ(a.failures[0].sign, Suspicion::UNREACHABLE);
  EXPECT_TRUE(a.failures[0].why.ends_with("nothing was acknowledged in time")) << a.failures[0].why;
}

TEST_F(TransportTest, ADialThatIsNotHeardIsMadeAfresh) {
  // A listener whose backlog is full drops every SYN.
  asio::io_context io;
  asio::ip::tcp::acceptor deaf(io, Endpoint(asio::ip::address_v4::loopback(), 0));
  deaf.listen(0);
  asio::ip::tcp::socket filler(io);
  filler.connect(deaf.local_endpoint());

  End a(options());
  a.transport->send({1, format_endpoint(deaf.local_endpoint())}, Lane::kHalo, numbered(0));
  const std::string syn_sent = fmt::format(" 0100007F:{:04X} 02 ", deaf.local_endpoint().port());
  std::set<std::string> local_ports;
  EXPECT_TRUE(run_until({&a}, [&] {
    std::ifstream sockets("/proc/net/tcp");
    for (std::string line; std::getline(sockets, line);) {
      const std::size_t at = line.find(syn_sent);
      if (at != std::string::npos) local_ports.insert(line.substr(at - 4, 4));
    }
    return local_ports.size() >= 2;
  }));
  EXPECT_TRUE(a.failures.empty());
}

TEST_F(TransportTest, ADialComesToOutlastALongRoundTrip) {
  asio::io_context io;
  asio::ip::tcp::acceptor deaf(io, Endpoint(asio::ip::address_v4::loopback(), 0));
  deaf.listen(0);
  asio::ip::tcp::socket filler(io);
  filler.connect(deaf.local_endpoint());

  End a(options());
  a.transport->send({1, format_endpoint(deaf.local_endpoint())}, Lane::kHalo, numbered(0));
  const std::string syn_sent = fmt::format(" 0100007F:{:04X} 02 ", deaf.local_endpoint().port());
  std::map<std::string, Clock::time_point> old_enough_at;
  EXPECT_TRUE(run_until({&a}, [&] {
    const Clock::time_point now = Clock::now();
    std::ifstream sockets("/proc/net/tcp");
    for (std::string line; std::getline(sockets, line);) {
      const std::size_t at = line.find(syn_sent);
      if (at == std::string::npos) continue;
      if (now > old_enough_at.try_emplace(line.substr(at - 4, 4), from_now(1.2)).first->second)
        return true;
    }
    return false;
  }));
}

TEST_F(TransportTest, ABrokenConnectionToALivePeerIsAReset) {
  const TcpOptions twins = options();
  End a(twins);
  End twin(twins);
  End b(options());
  establish(a, b);
  establish(twin, b);  // The receiver keeps only the newest connection of each id.
  twin.transport.reset();
  ASSERT_TRUE(run_until({&a, &b}, [&] { return !a.failures.empty(); }));
  EXPECT_EQ(a.failures[0].sign, Suspicion::RESET);
  establish(a, b);
  EXPECT_EQ(a.failures.size(), 1U);
  EXPECT_TRUE(b.failures.empty());
}

TEST_F(TransportTest, AFullQueueIsAReset) {
  TcpOptions small = options();
  small.max_queued_bytes = 10'000;
  End a(small);
  End b(options());
  for (int n = 0; n < 3; ++n) a.transport->send(b.peer, Lane::kHalo, numbered(n, 6000));
  a.transport->send(b.peer, Lane::kHalo, numbered(3));
  ASSERT_TRUE(run_until({&a, &b}, [&] { return !b.arrivals.empty(); }));
  EXPECT_EQ(b.arrivals[0].message.news().version(), 3U);
  ASSERT_EQ(a.failures.size(), 1U);
  EXPECT_EQ(a.failures[0].sign, Suspicion::RESET);
}

TEST_F(TransportTest, IdleConnectionsCloseWithoutLossOrReport) {
  TcpOptions restless = options();
  restless.idle_timeout = 0.0005;
  End a(restless);
  End b(options());
  const auto descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const auto unconnected = descriptors();
  for (std::uint64_t n = 0; n < 300; ++n) {
    a.transport->send(b.peer, Lane::kHalo, numbered(n));
    for (std::uint64_t turn = 0; turn < n % 13; ++turn) (turn % 3 == 0 ? b : a).poll(0.0002);
  }
  ASSERT_TRUE(run_until({&a, &b},
                        [&] { return b.arrivals.size() == 300 && descriptors() == unconnected; }));
  for (std::uint64_t n = 0; n < 300; ++n) ASSERT_EQ(b.arrivals[n].message.news().version(), n);
  EXPECT_TRUE(a.failures.empty());
}

TEST_F(TransportTest, WhatWasSentBeforeLeavingArrives) {
  End a(options());
  End b(options());
  std::jthread leaver([&] {
    for (int n = 0; n < 100; ++n) a.transport->send(b.peer, Lane::kBulk, numbered(n, 100'000));
    a.transport->drain(60);
    a.transport.reset();
  });
  EXPECT_TRUE(run_until({&b}, [&] { return b.arrivals.size() == 100; }));
}

TEST_F(TransportTest, DisconnectingDropsTheQueueQuietly) {
  End a(options());
  End b(options());
  a.transport->send(b.peer, Lane::kBulk, numbered(1));
  a.transport->disconnect(b.peer.id);
  a.transport->send(b.peer, Lane::kBulk, numbered(2));
  ASSERT_TRUE(run_until({&a, &b}, [&] { return !b.arrivals.empty(); }));
  EXPECT_EQ(b.arrivals[0].message.news().version(), 2U);
  EXPECT_TRUE(a.failures.empty());
}

int user_timeout_of(int socket) {
  int milliseconds = 0;
  socklen_t size = sizeof milliseconds;
  getsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &milliseconds, &size);
  return milliseconds;
}

TEST_F(TransportTest, AClosedConnectionDoesNotGoOnSendingForWeeks) {
  End a(options());
  End b(options());
  establish(a, b);
  std::vector<int> patient;
  for (int socket = 0; socket < 256; ++socket) {
    if (user_timeout_of(socket) > 60'000) patient.push_back(socket);
  }
  ASSERT_FALSE(patient.empty());
  for (int& socket : patient) socket = dup(socket);
  a.transport.reset();
  b.transport.reset();
  for (const int socket : patient) {
    EXPECT_LE(user_timeout_of(socket), 60'000);
    close(socket);
  }
}

TEST_F(TransportTest, EachRingEndsAPoll) {
  const Doorbell doorbell;
  TcpOptions chosen = options();
  chosen.doorbell = &doorbell;
  End a(chosen);
  const Clock::time_point limit = from_now(60);
  for (int n = 0; n < 1000 && Clock::now() < limit; ++n) {
    const std::jthread ringer([&] { doorbell.ring(); });
    a.poll(60);
  }
  EXPECT_LT(Clock::now(), limit);
}

TEST_F(TransportTest, ADozeEndsByARingOrInTimeAndLosesNothing) {
  const Doorbell doorbell;
  TcpOptions chosen = options();
  chosen.doorbell = &doorbell;
  End a(options());
  End b(chosen);
  a.transport->send(b.peer, wire::Lane::kBulk, numbered(0));
  ASSERT_TRUE(run_until({&a, &b}, [&] { return b.arrivals.size() == 1; }));

  const Clock::time_point limit = from_now(60);
  {
    const std::jthread ringer([&] { doorbell.ring(); });
    EXPECT_TRUE(b.transport->poll(60, 60).empty());
  }
  a.transport->send(b.peer, wire::Lane::kBulk, numbered(1));
  a.transport->drain(60);
  const Clock::time_point not_before = from_now(0.05);
  EXPECT_EQ(b.transport->poll(60, 0.05).size(), 1);
  EXPECT_GE(Clock::now(), not_before);
  EXPECT_LT(Clock::now(), limit);
}

TEST_F(TransportTest, ListensOnAnInterfaceOrSaysWhyNot) {
  TcpOptions chosen = options();
  chosen.listen = "lo";
  EXPECT_TRUE(End(chosen).peer.address.starts_with("127.0.0.1:"));
  chosen.listen = "192.0.2.77";
  EXPECT_THROW(End{chosen}, Error);
}

}  // namespace
}  // namespace bellows::net
