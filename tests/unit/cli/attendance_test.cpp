#include "cli/slurm/attendance.hpp"

#include <gmock/gmock.h>

namespace bellows::cli::slurm {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class AttendanceTest : public ::testing::Test {
 protected:
  AttendanceTest() {
    status_.set_state(wire::RUNNING);
    status_.add_nodes()->mutable_info()->set_name("n1-7");
  }

  void hear(const char* kind, Seconds at) {
    wire::Event event;
    event.set_event(kind);
    event.set_node("n2-8");
    attendance_.hear(event, at);
  }

  /// The gate was opened at time zero, when n1 was granted.
  std::vector<std::string> idle_at(Seconds now, Seconds n2_granted_at = 0) const {
    const std::vector<Request> requests{
        {.id = "7", .machine = "n1", .node = "n1-7", .time_used = now},
        {.id = "8", .machine = "n2", .node = "n2-8", .time_used = now - n2_granted_at},
        {.id = "9", .is_pending = true}};
    std::vector<std::string> ids;
    for (const Request& request : attendance_.idle(requests, status_, now, now))
      ids.push_back(request.id);
    return ids;
  }

  Attendance attendance_;
  wire::JobStatus status_;
};

TEST_F(AttendanceTest, ALostNodeHasAMinuteToComeBack) {
  hear("lost", 1000);
  EXPECT_THAT(idle_at(1050), IsEmpty());
  EXPECT_THAT(idle_at(1070), ElementsAre("8"));
}

TEST_F(AttendanceTest, ItsReplacementOnTheSameMachineHasTimeToJoin) {
  hear("lost", 1000);
  EXPECT_THAT(idle_at(1500, 1010), IsEmpty());
  EXPECT_THAT(idle_at(1700, 1010), ElementsAre("8"));
}

TEST_F(AttendanceTest, ANeighbourOnItsMachineDoesNotStandInForIt) {
  hear("lost", 1000);
  status_.add_nodes()->mutable_info()->set_name("n2-5");
  wire::Event joined;
  joined.set_event("joined");
  joined.set_node("n2-5");
  attendance_.hear(joined, 1010);
  EXPECT_THAT(idle_at(1050), IsEmpty());
  EXPECT_THAT(idle_at(1070), ElementsAre("8"));
}

TEST_F(AttendanceTest, NoMachineIsGivenUpDuringARecovery) {
  hear("lost", 10);
  status_.set_state(wire::RECOVERING);
  EXPECT_THAT(idle_at(1000), IsEmpty());
}

TEST_F(AttendanceTest, ANodeIsNamedAbsentOnceAndNotIfItCameBack) {
  hear("lost", 10);
  hear("joined", 20);
  EXPECT_THAT(attendance_.take_absent(100), IsEmpty());
  hear("released", 100);
  EXPECT_THAT(attendance_.take_absent(101), IsEmpty());
  EXPECT_THAT(attendance_.take_absent(130), ElementsAre("n2-8"));
  EXPECT_THAT(attendance_.take_absent(140), IsEmpty());
}

}  // namespace
}  // namespace bellows::cli::slurm
