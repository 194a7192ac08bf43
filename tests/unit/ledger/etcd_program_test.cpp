#include "ledger/etcd_program.hpp"

#include <gtest/gtest.h>

#include <sstream>

#include "ledger/etcd_command.hpp"

namespace bellows::ledger {
namespace {

const std::string kRoutine = R"({"level":"info","msg":"Running: "}
{"level":"error","msg":"failed to send","error":"timeout"}
2027/01/08 10:16:41 http: TLS handshake error
WARNING: 2027/01/08 10:16:42 grpc: reconnecting
)";

EtcdFailure failure_after_routine(const std::string& end) {
  std::istringstream output(kRoutine + end);
  return failure_in(output).value_or(EtcdFailure());
}

TEST(EtcdCommand, EachVersionGetsTheFlagsThatItKnows) {
  const auto command = [](EtcdVersion version) {
    return etcd_command("etcd", version, {{"name", "a"}, {"pre-vote", true}}, "/nowhere");
  };
  using Words = std::vector<std::string>;
  const std::string any_address = "peer-skip-client-san-verification=true";
  const std::string entries = "snapshot-catchup-entries=16";
  EXPECT_EQ(command({3, 5, 13}),
            (Words{"etcd", "--experimental-" + any_address, "--name=a", "--pre-vote=true"}));
  EXPECT_EQ(command({3, 5, 14}),
            (Words{"etcd", "--experimental-" + any_address, "--experimental-" + entries, "--name=a",
                   "--pre-vote=true"}));
  EXPECT_EQ(command({3, 6, 0}),
            (Words{"etcd", "--name=a", "--" + any_address, "--pre-vote=true", "--" + entries}));
}

TEST(EtcdFailure, ABadFlagIsNotBlamedOnTheHelp) {
  const auto failure = failure_after_routine("bad flag: -x\nUsage:\n\n  etcd [flags]\n  a proxy\n");
  EXPECT_EQ(failure.cause, "bad flag: -x");
  EXPECT_FALSE(failure.is_crash);
}

TEST(EtcdFailure, ACrashIsNotBlamedOnARegister) {
  const auto failure = failure_after_routine(
      "no thread\nSIGABRT: abort\n\ngoroutine 0 [idle]:\n\tmain.go\ngs 0x0\n");
  EXPECT_EQ(failure.cause, "no thread");
  EXPECT_TRUE(failure.is_crash);
}

TEST(EtcdFailure, AFatalEntryIsGivenAsASentence) {
  const auto failure = failure_after_routine(
      R"({"level":"panic","msg":"cannot open","error":"no memory","stacktrace":"main.go"})"
      "\npanic: cannot open\n");
  EXPECT_EQ(failure.cause, "cannot open: no memory");
}

TEST(EtcdFailure, OtherwiseItIsTheLastErrorOrUnknown) {
  EXPECT_EQ(failure_after_routine("").cause, "failed to send: timeout");
  std::istringstream silence;
  EXPECT_FALSE(failure_in(silence));
}

}  // namespace
}  // namespace bellows::ledger
