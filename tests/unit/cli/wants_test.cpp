#include "cli/slurm/wants.hpp"

#include <gmock/gmock.h>

namespace bellows::cli::slurm {
namespace {

using testing::ElementsAre;

constexpr Seconds kNow = 1e9;

Request running(int id, bool is_core) {
  const std::string number = std::to_string(id);
  return {.id = number, .is_core = is_core, .node = "n-" + number, .allocation = number};
}

/// A core of two, three extras that run, and one that waits.
std::vector<Request> queue() {
  std::vector<Request> requests;
  for (int id = 1; id <= 6; ++id) requests.push_back(running(id, id <= 2));
  requests.back().is_pending = true;
  return requests;
}

wire::JobSummary no_faster_than_on(std::uint32_t nodes) {
  wire::JobSummary summary;
  summary.set_nodes(5);
  summary.set_extras(3);
  summary.mutable_speeds()->mutable_vain_grow()->mutable_before()->set_nodes(nodes);
  return summary;
}

TEST(Wants, TakenNodesAreLeftAloneForAWhile) {
  Submission submission{.core = 2, .extras = 4};
  note_taken(submission, {"n-1", "n-3"}, queue(), kNow);
  note_taken(submission, {"n-1"}, queue(), kNow);
  EXPECT_EQ(wanted_core(submission, kNow + 1), 1);
  EXPECT_EQ(wanted_extras(submission, kNow + 1), 2);
  EXPECT_EQ(wanted_core(submission, kNow + kRestAfterTaking), 2);
  EXPECT_EQ(wanted_extras(submission, kNow + kRestAfterTaking), 4);
}

TEST(Wants, ALimitEndsOnlyTheRestOfItsOwnKind) {
  Submission submission{.core = 2, .extras = 4};
  Limits limits;
  limits.extras.set(4);
  heed_limits(submission, limits);
  note_taken(submission, {"n-1", "n-3"}, queue(), kNow);
  heed_limits(submission, limits);
  EXPECT_EQ(wanted_extras(submission, kNow), 2);
  limits.extras.set(4);
  heed_limits(submission, limits);
  EXPECT_EQ(wanted_extras(submission, kNow), 4);
  EXPECT_EQ(wanted_core(submission, kNow), 1);
}

TEST(Wants, AResumeMayAskForLessThanTheLimitsButNotForMore) {
  Limits limits;
  limits.core.set(4);
  limits.extras.set(3);
  Submission more{.core = 8, .extras = 8};
  Submission less{.core = 2, .extras = 0};
  Submission silent{.core = 4};
  keep_within_limits(more, limits, true);
  keep_within_limits(less, limits, true);
  keep_within_limits(silent, limits, false);
  heed_limits(less, limits);
  EXPECT_EQ(std::pair(more.core, more.extras), std::pair(4U, 3U));
  EXPECT_EQ(std::pair(less.core, less.extras), std::pair(2U, 0U));
  EXPECT_EQ(silent.extras, 3);
}

TEST(Wants, OnlyTheExtrasThatGainedNothingGo) {
  Submission submission{.core = 2, .extras = 4};
  EXPECT_TRUE(note_speeds(submission, no_faster_than_on(3), kNow));
  EXPECT_FALSE(note_speeds(submission, no_faster_than_on(3), kNow + 1));
  EXPECT_EQ(wanted_extras(submission, kNow + 1), 1);
  EXPECT_EQ(wanted_extras(submission, kNow + kRestAfterVainGrow), 4);
}

TEST(Wants, ExtrasStayIfTheUserOrTheirMemoryNeedsThem) {
  Submission keeping{.core = 2, .extras = 4, .keeps_extras = true};
  EXPECT_FALSE(note_speeds(keeping, no_faster_than_on(2), kNow));
  Submission grown{.core = 2, .extras = 4};
  wire::JobSummary summary = no_faster_than_on(2);
  summary.mutable_returnable()->set_fewest(4);
  note_speeds(grown, summary, kNow);
  EXPECT_EQ(wanted_extras(grown, kNow), 2);
}

TEST(Wants, TheSurplusIsWhatCostsLeastToGiveUp) {
  wire::JobStatus status;
  for (const char* name : {"n-1", "n-2", "n-3", "n-4", "n-5"})
    status.add_nodes()->mutable_info()->set_name(name);
  status.mutable_nodes(2)->set_deadline(1);
  status.set_coordinator("n-2");
  const auto surplus = [&](bool of_core, std::uint32_t wanted) {
    std::vector<std::string> ids;
    for (const Request& request : surplus_of(queue(), of_core, wanted, status, ""))
      ids.push_back(request.id);
    return ids;
  };
  EXPECT_THAT(surplus(false, 1), ElementsAre("6", "3", "5"));
  EXPECT_THAT(surplus(true, 1), ElementsAre("1"));
  EXPECT_THAT(surplus(true, 3), ElementsAre());
}

}  // namespace
}  // namespace bellows::cli::slurm
