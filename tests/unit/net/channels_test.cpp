#include <sys/socket.h>

#include <fstream>
#include <mutex>
#include <set>
#include <thread>

#include "fixture.hpp"
#include "net/channel.hpp"
#include "net/channel_set.hpp"

namespace bellows::net {
namespace {

constexpr std::uint64_t kEra = 5;

/// Its cells follow from its number.
grid::Face face_of(Step number, std::size_t size) {
  Bytes cells(size, '\0');
  for (std::size_t at = 0; at < size; at += 61) cells[at] = static_cast<char>(number + at / 61);
  return {1, 2, number, share(std::move(cells))};
}

struct Node : End {
  explicit Node(const TcpOptions& options) : End(options) {
    channels->deliver_to([this](std::uint64_t era, const std::vector<grid::Face>& faces) {
      const std::lock_guard hold(gate);
      const std::lock_guard lock(mutex);
      for (const grid::Face& face : faces) {
        EXPECT_EQ(era, kEra);
        EXPECT_TRUE(*face.cells == *face_of(face.step, face.cells->size()).cells);
        EXPECT_TRUE(got.insert(face.step).second);
      }
      return false;
    });
  }
  ~Node() { transport.reset(); }

  bool send(const Node& to, Step number, std::size_t size) const {
    std::vector faces{face_of(number, size)};
    const bool is_taken = channels->send(to.peer, kEra, faces);
    EXPECT_EQ(faces.empty(), is_taken);
    return is_taken;
  }
  std::size_t count() {
    const std::lock_guard lock(mutex);
    return got.size();
  }
  std::set<Step> given_back(bool all = false) {
    for (const auto& returned : channels->take_back(all)) {
      for (const grid::Face& face : returned.faces) back.insert(face.step);
    }
    return back;
  }

  std::shared_ptr<ChannelSet> channels = transport->channels();
  std::mutex gate;  ///< Nothing is delivered while a test holds it.
  std::mutex mutex;
  std::set<Step> got;
  std::set<Step> back;
};

enum class Hosts { kUnnamed, kOne, kTwo };

class Channels : public NetTest, public ::testing::WithParamInterface<std::tuple<bool, Hosts>> {
 protected:
  /// By default it never runs out, so that a test does not depend on when its threads get a core.
  explicit Channels(Seconds face_timeout = 600) : face_timeout_(face_timeout) {}

  static Hosts hosts() { return std::get<Hosts>(GetParam()); }

  TcpOptions options_of(NodeId id) const {
    TcpOptions made = options();
    made.id = id;
    made.encrypt = std::get<bool>(GetParam());
    if (hosts() != Hosts::kUnnamed) made.host = std::to_string(hosts() == Hosts::kOne ? 0 : id);
    made.compute_threads = 4;
    made.face_timeout = face_timeout_;
    return made;
  }

  /// Face 0 crosses each way.
  void SetUp() override {
    ASSERT_TRUE(run_until({&low_, &high_}, [&] { return low_.send(high_, 0, 10); }));
    ASSERT_TRUE(run_until({&low_, &high_}, [&] { return high_.send(low_, 0, 0); }));
    ASSERT_TRUE(run_until({&low_, &high_}, [&] { return low_.count() + high_.count() == 2; }));
  }

  const Seconds face_timeout_;
  Node low_{options_of(1)};
  Node high_{options_of(2)};
};

class HastyChannels : public Channels {
 protected:
  HastyChannels() : Channels(TcpOptions().face_timeout) {}
  void SetUp() override {}
};

const auto kKinds = ::testing::Combine(
    ::testing::Bool(), ::testing::Values(Hosts::kUnnamed, Hosts::kOne, Hosts::kTwo));
INSTANTIATE_TEST_SUITE_P(EncryptedOrNot, Channels, kKinds);
INSTANTIATE_TEST_SUITE_P(EncryptedOrNot, HastyChannels, kKinds);

std::size_t mapped_rings() {
  std::ifstream maps("/proc/self/maps");
  std::size_t count = 0;
  for (std::string line; std::getline(maps, line);)
    count += line.find("memfd:bellows-faces") != std::string::npos ? 1 : 0;
  return count;
}

TEST_P(Channels, OnlyNodesOfOneHostShareMemoryAndOnlyWhileTheyHaveAChannel) {
  EXPECT_EQ(mapped_rings() >= 2, hosts() == Hosts::kOne);
  high_.transport->disconnect(low_.peer.id);
  EXPECT_TRUE(run_until({}, [] { return mapped_rings() == 0; }));
}

TEST_P(Channels, WhatCameUnderAWatchIsDeliveredWhenThatEnds) {
  for (Step number = 1; number <= 500; ++number) {
    high_.channels->attend(true);
    ASSERT_TRUE(low_.send(high_, number, number));
    high_.channels->end_watch();
    ASSERT_TRUE(run_until({}, [&] { return high_.count() == number + 1; }));
  }
}

TEST_P(Channels, CarryFacesWhileNeitherProtocolsThreadRuns) {
  std::jthread([&] { EXPECT_TRUE(high_.send(low_, 1, 20 << 20)); }).join();
  ASSERT_TRUE(low_.send(high_, 1, 20 << 20));
  EXPECT_TRUE(run_until({}, [&] { return low_.count() + high_.count() == 4; }));
}

TEST_P(Channels, ManyThreadsSendAndAttendAtOnce) {
  constexpr Step kEach = 300;
  constexpr Step kThreads = 4;
  const auto send_all = [](Node& from, const Node& to, Step first) {
    for (Step number = first; number < first + kEach; ++number) {
      const std::size_t size = number % 7 == 0 ? 300'000 + number : number % 50;
      while (!from.send(to, number, size)) std::this_thread::yield();
      from.channels->attend(number % 3 == 0);
    }
    from.channels->end_watch();
  };
  std::vector<std::jthread> threads;
  for (Step thread = 0; thread < kThreads; ++thread) {
    threads.emplace_back(send_all, std::ref(low_), std::cref(high_), 1 + thread * kEach);
    threads.emplace_back(send_all, std::ref(high_), std::cref(low_), 1 + thread * kEach);
  }
  EXPECT_TRUE(run_until({&low_, &high_},
                        [&] { return low_.count() + high_.count() == 2 + 2 * kThreads * kEach; }));
}

TEST_P(HastyChannels, WhatAPeerDoesNotTakeInIsGivenBack) {
  const std::lock_guard hold(high_.gate);
  ASSERT_TRUE(run_until({&low_, &high_}, [&] { return low_.send(high_, 1, 100); }));
  EXPECT_TRUE(run_until({}, [&] { return low_.given_back().contains(1); }));
  EXPECT_FALSE(low_.send(high_, 2, 100));
}

// The first has been counted by the time that the second is delivered.
TEST_P(Channels, WhatIsKnownToHaveArrivedIsNotGivenBack) {
  ASSERT_TRUE(low_.send(high_, 1, 100));
  ASSERT_TRUE(run_until({}, [&] { return high_.count() == 2; }));
  for (const Step number : {1, 2}) {
    ASSERT_TRUE(high_.send(low_, number, 100));
    ASSERT_TRUE(run_until({}, [&] { return low_.count() == number + 1; }));
  }
  EXPECT_FALSE(low_.given_back(true).contains(0));
}

TEST_P(Channels, ALeaverGetsBackAllThatIsNotKnownToHaveArrived) {
  const std::lock_guard hold(high_.gate);
  ASSERT_TRUE(low_.send(high_, 1, 100));
  EXPECT_TRUE(low_.given_back(true).contains(1));
}

TEST_P(Channels, OneThatBreaksIsDialledAgain) {
  high_.transport->disconnect(low_.peer.id);
  Step number = 0;
  EXPECT_TRUE(run_until({&low_, &high_}, [&] {
    low_.send(high_, ++number, 10);
    return high_.count() > 1;
  }));
  EXPECT_TRUE(low_.failures.empty() && high_.failures.empty());
}

// The test gives the ticks, and a pair of local sockets delivers at once.
TEST(Channel, AHealthyOneOutlastsItsFaceTimeout) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const TcpOptions options;
  Channel sender({.socket = sockets[0], .role = Role::kDialler}, options);
  Channel receiver({.socket = sockets[1], .role = Role::kAcceptor}, options);
  std::size_t delivered = 0;
  const auto count = [&](std::vector<CarriedFace>& faces) { delivered += faces.size(); };
  for (Step number = 1; number <= 3; ++number) {
    std::vector faces{face_of(number, 100)};
    ASSERT_TRUE(sender.queue(kEra, faces) && sender.write());
    for (Seconds time = 0; time < 3 * options.face_timeout; time += Channel::kTick)
      ASSERT_TRUE(sender.tick() && receiver.read(count) && receiver.tick() && sender.read(count));
  }
  EXPECT_EQ(delivered, 3);
  EXPECT_TRUE(sender.close().empty());
}

}  // namespace
}  // namespace bellows::net
