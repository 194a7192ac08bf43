#include "node/process_world.hpp"

#include <gtest/gtest.h>

#include "protocol/member/exit.hpp"

namespace bellows::node {
namespace {

/// Nothing that it is given ever gets through.
class CutOff : public net::Transport {
 public:
  explicit CutOff(Seconds& waited_s) : waited_s_(waited_s) {}

  const std::string& address() const override { return address_; }
  void send(const wire::Peer&, wire::Lane, const wire::Message&) override {}
  std::shared_ptr<protocol::Carrier> carrier() override { return nullptr; }
  std::shared_ptr<net::ChannelSet> channels() override { return nullptr; }
  void disconnect(NodeId) override {}
  std::vector<net::Event> poll(Seconds, Seconds) override { return {}; }
  void drain(Seconds timeout) override { waited_s_ += timeout; }

 private:
  Seconds& waited_s_;
  std::string address_;
};

TEST(ProcessWorld, ALeaverThatGoesAtItsDeadlineDoesNotWaitForItsLinks) {
  const net::Doorbell doorbell;
  spdlog::logger log("test");
  ExportWriter exports(nullptr, doorbell, log);
  const ProvedSlip slip;
  Seconds waited_s = 0;
  ProcessWorld world({doorbell, log, nullptr, 1, exports, slip}, std::make_unique<CutOff>(waited_s),
                     nullptr);
  world.stop({protocol::Outcome::Kind::kFailed, protocol::kLeftUnreleased});
  world.shut_down();
  EXPECT_LT(waited_s, protocol::tuning::kLastExitMargin);
}

}  // namespace
}  // namespace bellows::node
