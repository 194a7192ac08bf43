#include "ledger/etcd_program.hpp"

#include <gtest/gtest.h>

#include <sstream>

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
