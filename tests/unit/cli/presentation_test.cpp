#include <gmock/gmock.h>

#include "base/check.hpp"
#include "cli/show/json.hpp"
#include "cli/show/text.hpp"

namespace bellows::cli {
namespace {

using testing::HasSubstr;
using testing::Not;

wire::NodeStatus& add_node(wire::JobStatus& status, const std::string& name, double busy_s) {
  wire::NodeStatus& node = *status.add_nodes();
  node.mutable_info()->set_name(name);
  node.set_state("active");
  node.set_tiles(1);
  node.set_busy_s(busy_s);
  return node;
}

wire::JobStatus running_job() {
  wire::JobStatus status;
  status.set_state(wire::RUNNING);
  status.set_now(100);
  status.set_step(25);
  status.set_expected_steps(100);
  status.set_saved_step(20);
  status.set_step_s(4);
  add_node(status, "quick", 1);
  add_node(status, "slow", 3);
  add_node(status, "leaver", 2).set_deadline(130);
  return status;
}

void add_resize(wire::JobStatus& status, std::uint64_t id) {
  wire::ResizeStatus& resize = *status.add_resizes();
  resize.set_id(id);
  resize.set_from(3);
  resize.set_to(2);
  resize.set_bytes(4 << 20);
  resize.set_bytes_done(1 << 20);
  resize.set_seconds_left(7.5);
}

TEST(Progress, TellsStepNodesSaveTimeLeftAndResize) {
  wire::JobStatus status = running_job();
  add_resize(status, 1);
  EXPECT_EQ(progress_line(status, true),
            "[####            ] step 25/100 | 3 nodes | saved 20 | 5m 00s left | "
            "resizing 3 to 2 nodes, 25% of 4.0 MiB, 7.5 s left");
}

TEST(Progress, PromisesNoEndThatTheProgramDoesNot) {
  wire::JobStatus status = running_job();
  status.set_expected_steps(0);
  EXPECT_EQ(progress_line(status, true), "step 25 | 3 nodes | saved 20");
}

TEST(StatusPage, KeepsLeaversAndTheSlowestWhenShortOfRoom) {
  const std::string page = status_page(running_job(), 2);
  EXPECT_THAT(page, testing::ContainsRegex("leaver .* 30.0 s .*slow .*and 1 more"));
  EXPECT_THAT(page, Not(HasSubstr("quick")));
}

TEST(StatusJson, ResizeIsNullOrTheOldest) {
  wire::JobStatus status = running_job();
  EXPECT_TRUE(status_json(status)["resize"].is_null());
  add_resize(status, 7);
  add_resize(status, 8);
  EXPECT_EQ(status_json(status)["resize"]["id"], 7);
  EXPECT_EQ(status_json(status)["resizes"].size(), 2);
}

TEST(LayoutJson, NamesOwnersAndHasHoldersForEveryTile) {
  wire::JobStatus status = running_job();
  status.add_owners(1);
  status.add_owners(0);
  EXPECT_EQ(layout_json(status).dump(),
            R"({"layout":0,"owners":["slow","quick"],"saved_step":20,"holders":[[],[]]})");
  status.add_owners(3);
  EXPECT_THROW(layout_json(status), Error);
}

TEST(Text, AnExposedJobIsToldThatItNeedsTwoNodes) {
  wire::Event event;
  event.set_event("exposed");
  EXPECT_TRUE(event_line(event).value_or("").ends_with("until the job saves on two nodes"));
}

}  // namespace
}  // namespace bellows::cli
