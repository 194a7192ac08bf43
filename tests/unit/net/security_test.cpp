#include <sys/resource.h>

#include <asio/ip/host_name.hpp>
#include <asio/write.hpp>
#include <fstream>
#include <random>

#include "base/check.hpp"
#include "net/address.hpp"
#include "net/frames.hpp"
#include "net/socket_options.hpp"
#include "net/tls.hpp"
#include "unit/net/fixture.hpp"
#include "wire/hello.pb.h"

namespace bellows::net {
namespace {

namespace fs = std::filesystem;
using asio::ip::tcp;
using wire::Lane;

class SecurityTest : public NetTest {
 protected:
  tcp::socket intrude(const End& victim, std::string_view bytes) {
    tcp::socket socket(io_);
    socket.connect(endpoint_of(victim.peer.address, Lane::kControl).value());
    asio::write(socket, asio::buffer(bytes));
    socket.non_blocking(true);
    return socket;
  }

  // Appends what can be read now, and says whether the other end is still there.
  static bool read_into(Bytes& bytes, tcp::socket& socket) {
    std::array<char, 65536> buffer{};
    asio::error_code error;
    bytes.append(buffer.data(), socket.read_some(asio::buffer(buffer), error));
    return !error || error == asio::error::would_block;
  }

  static bool was_dropped(tcp::socket& socket) {
    Bytes ignored;
    return !read_into(ignored, socket);
  }

  // Sends a message through a relay, and gives all that the relay saw of the sender.
  Bytes overhear(bool encrypt, const wire::Message& message) {
    TcpOptions first = options();
    TcpOptions second = options();
    first.encrypt = second.encrypt = encrypt;
    End a(first);
    End b(second);
    tcp::acceptor relay(io_, Endpoint(asio::ip::address_v4::loopback(), 0));
    a.transport->send({b.peer.id, format_endpoint(relay.local_endpoint())}, Lane::kHalo, message);
    tcp::socket near = relay.accept();
    near.non_blocking(true);
    tcp::socket far = intrude(b, "");
    relay.non_blocking(true);
    Bytes seen;
    EXPECT_TRUE(run_until({&a, &b}, [&] {
      // On a busy machine the sender may lose patience, and dial again.
      asio::error_code none;
      if (tcp::socket again = relay.accept(none); !none) {
        (near = std::move(again)).non_blocking(true);
        far = intrude(b, "");
      }
      Bytes out;
      Bytes back;
      read_into(out, near);
      read_into(back, far);
      asio::write(far, asio::buffer(out), none);
      asio::write(near, asio::buffer(back), none);
      seen += out;
      return !b.arrivals.empty();
    }));
    return seen;
  }

  asio::io_context io_;
};

TEST_F(SecurityTest, CredentialsAreForTheOwnerAlone) {
  const fs::path folder = credentials_.key.parent_path();
  EXPECT_EQ(fs::status(folder).permissions(), fs::perms::owner_all);
  for (const auto& file : fs::directory_iterator(folder)) {
    EXPECT_EQ(file.status().permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
  EXPECT_THROW(load_credentials(job_.path() / "absent"), Error);
  std::ofstream(credentials_.key) << "damaged";
  EXPECT_THROW(End{options()}, Error);
}

// The intruder trusts the victim's authority, so only the victim's own check stands in the way.
TEST_F(SecurityTest, AnotherJobCanNeitherSendNorReceive) {
  const testing::TempFolder other_job;
  for (const bool encrypt : {true, false}) {
    TcpOptions own = options();
    TcpOptions foreign = options();
    own.encrypt = foreign.encrypt = encrypt;
    foreign.credentials = create_credentials(other_job.path());
    foreign.credentials.authority = credentials_.authority;
    End victim(own);
    End intruder(foreign);
    intruder.transport->send(victim.peer, Lane::kControl, numbered(1));
    victim.transport->send(intruder.peer, Lane::kControl, numbered(2));
    ASSERT_TRUE(run_until({&victim, &intruder},
                          [&] { return !victim.failures.empty() && !intruder.failures.empty(); }));
    EXPECT_EQ(victim.failures[0].sign, wire::Suspicion::GONE);
    EXPECT_TRUE(victim.arrivals.empty());
    EXPECT_TRUE(intruder.arrivals.empty());
  }
}

TEST_F(SecurityTest, ARelayReadsNothingEvenWithoutEncryption) {
  const wire::Message message = numbered(3, 200);
  EXPECT_EQ(overhear(true, message).find(message.news().packed()), Bytes::npos);
  EXPECT_EQ(overhear(false, message).find(message.news().packed()), Bytes::npos);
}

TEST_F(SecurityTest, ADirectConnectionGoesPlainWithoutEncryption) {
  TcpOptions plain = options();
  plain.encrypt = false;
  End node(plain);
  tcp::socket socket = intrude(node, "");
  const TlsContext context(credentials_);
  TlsSession tls(context, Role::kDialler);
  std::vector<char> room(65536 + TlsSession::kCarriedBytes);
  Bytes out;
  ASSERT_TRUE(run_until({&node}, [&] {
    Bytes in;
    read_into(in, socket);
    EXPECT_TRUE(tls.open(in, room, out));
    asio::write(socket, asio::buffer(std::exchange(out, {})));
    return tls.established();
  }));
  wire::Hello hello;
  hello.set_id(1);
  hello.set_ends(fmt::format("{} {} {}", format_endpoint(socket.local_endpoint()),
                             node.peer.address, asio::ip::host_name()));
  Bytes frame;
  append_frame(hello, frame);
  ASSERT_TRUE(tls.seal(frame, out));
  asio::write(socket, asio::buffer(std::exchange(out, {})));
  // The plain frame must not come in one read with the hello.
  ASSERT_TRUE(
      run_until({&node}, [&] { return unacknowledged_bytes(socket.native_handle()) == 0; }));
  for (int turn = 0; turn < 20; ++turn) node.poll();
  append_frame(numbered(1), out);
  asio::write(socket, asio::buffer(out));
  EXPECT_TRUE(run_until({&node}, [&] { return !node.arrivals.empty(); }));
}

TEST_F(SecurityTest, NodesOfOneJobExchangeNoCertificates) {
  // With them, a dialler sends over 900 bytes.
  EXPECT_LT(overhear(true, numbered(1)).size(), 600);
}

TEST_F(SecurityTest, GarbageIsDropped) {
  End victim(options());
  std::mt19937 random(1);
  for (const std::string_view start : {"", "\xff\xff\xff\xff", "GET / HTTP/1.1", "\x16\x03\x01"}) {
    for (int round = 0; round < 20; ++round) {
      Bytes garbage(start);
      while (garbage.size() < 20'000) garbage += static_cast<char>(random());
      tcp::socket socket = intrude(victim, std::string_view(garbage).substr(0, 4000));
      victim.poll(0.001);
      asio::error_code ignored;
      asio::write(socket, asio::buffer(garbage.substr(4000)), ignored);
      ASSERT_TRUE(run_until({&victim}, [&] { return was_dropped(socket); }));
    }
  }
  EXPECT_TRUE(victim.arrivals.empty());
  EXPECT_TRUE(victim.failures.empty());
}

TEST_F(SecurityTest, AStrangerThatSaysNothingIsDroppedInTime) {
  TcpOptions impatient = options();
  impatient.failure_timeout = 0.05;
  End victim(impatient);
  tcp::socket socket = intrude(victim, "");
  EXPECT_TRUE(run_until({&victim}, [&] { return was_dropped(socket); }));
}

TEST_F(SecurityTest, AFloodIsBoundedAndLocksNoOneOut) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  Bytes first_flight;
  std::vector<char> room(TlsSession::kCarriedBytes);
  const TlsContext context(credentials_);
  ASSERT_TRUE(TlsSession(context, Role::kDialler).open({}, room, first_flight));

  End victim(options());
  End peer(options());
  std::vector<tcp::socket> flood;
  for (int n = 0; n < 2000; ++n) {
    flood.push_back(intrude(victim, n % 2 == 0 ? "" : first_flight));
    if (n == 1500) peer.transport->send(victim.peer, Lane::kControl, numbered(1));
    victim.poll();
    peer.poll();
  }
  EXPECT_TRUE(run_until({&victim, &peer}, [&] {
    std::erase_if(flood, was_dropped);
    return !victim.arrivals.empty() && flood.size() < 800;
  }));
  EXPECT_TRUE(peer.failures.empty());
}

TEST_F(SecurityTest, AFloodGetsOnlyAShareOfALowLimitOnFiles) {
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit low{.rlim_cur = 500, .rlim_max = usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &low);
  End victim(options());
  setrlimit(RLIMIT_NOFILE, &usual);
  std::vector<tcp::socket> flood;
  flood.reserve(300);
  while (flood.size() < 300) flood.push_back(intrude(victim, ""));
  EXPECT_TRUE(run_until({&victim}, [&] {
    std::erase_if(flood, was_dropped);
    return flood.size() <= low.rlim_cur / 5;
  }));
}

}  // namespace
}  // namespace bellows::net
