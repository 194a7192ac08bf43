#include <gtest/gtest.h>

#include "store/history/event_json.hpp"

namespace bellows::store {
namespace {

wire::Event warning(const std::string& why, const std::string& more = "") {
  return parse_event(R"({"t":1.0,"event":"warning","why":")" + why + '"' + more + "}")
      .value_or(wire::Event());
}

TEST(OlderFormats, ADisputeIsKnownByTheWordsOfItsWarnings) {
  const auto opened = warning("a and b differ; the job will not finish until that is settled");
  EXPECT_TRUE(opened.has_is_settled() && !opened.is_settled());
  EXPECT_EQ(opened.text(), "a and b differ");
  EXPECT_TRUE(warning("settled: a was wrong").is_settled());
}

TEST(OlderFormats, SoIsDamageThatTheUserHasAccepted) {
  const auto lost = warning(
      "some of the job's events and output are missing: events/1.jsonl is damaged or cut short "
      "after byte 512");
  EXPECT_EQ(lost.event(), "events_lost");
  EXPECT_EQ(lost.file(), "events/1.jsonl");
  EXPECT_EQ(lost.bytes(), 512);
}

TEST(OlderFormats, TheWordsOfANumberedEventMeanNothing) {
  EXPECT_FALSE(warning("settled: a was wrong", R"(,"term":1,"serial":7)").has_is_settled());
}

}  // namespace
}  // namespace bellows::store
