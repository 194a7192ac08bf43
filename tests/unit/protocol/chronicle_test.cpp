#include "protocol/coordinator/history/event_log.hpp"

#include <gmock/gmock.h>

#include "protocol/coordinator/history/abridgement.hpp"

namespace bellows::protocol {
namespace {

using ::testing::ElementsAre;
using Events = std::vector<wire::Event>;

wire::Event event(const char* name, store::EventNumber number, Step step = 0, Seconds t = 0) {
  wire::Event event;
  event.set_t(t);
  event.set_event(name);
  event.set_term(number.term);
  event.set_serial(number.serial);
  event.set_step(step);
  return event;
}

std::vector<std::string> names_of(const Events& events) {
  std::vector<std::string> names;
  for (const auto& one : events)
    names.push_back(fmt::format("{}.{} {} {}", one.term(), one.serial(), one.event(), one.step()));
  return names;
}

std::vector<std::string> missing(const Events& left, const Events& written) {
  store::Summary history;
  for (const auto& one : written) store::include(history, one);
  return names_of(not_yet_logged(left, history));
}

wire::Event abridgement_of(const Events& events) {
  wire::Event abridged = abridge(events.front());
  for (const auto& next : std::span(events).subspan(1)) EXPECT_TRUE(extend(abridged, next));
  return abridged;
}

const Events kReplay{event("step", {2, 4}, 1),  event("step", {2, 5}, 2),
                     event("saved", {2, 6}, 1), event("saved", {2, 7}, 2),
                     event("step", {2, 8}, 3),  event("saved", {2, 9}, 3)};

TEST(NotYetLogged, AnEventIsNewThoughItsClockWasBehind) {
  const Events written{event("checkpoint", {1, 8}, 2, 500), event("warning", {1, 9}, 0, 501)};
  const Events left{event("rollback", {2, 1}, 2, 380), event("checkpoint", {2, 2}, 3, 381)};
  EXPECT_EQ(missing(left, written), names_of(left));
}

TEST(NotYetLogged, EventsOfOneInstantAreToldApart) {
  const Events left{event("warning", {1, 1}, 0, 7), event("warning", {1, 2}, 0, 7)};
  EXPECT_THAT(missing(left, {left[0]}), ElementsAre("1.2 warning 0"));
  EXPECT_THAT(missing(left, left), ElementsAre());
}

TEST(NotYetLogged, ASuccessorsFirstEventHidesNoCheckpointOrSave) {
  const Events left{event("saved", {1, 5}, 3, 10), event("checkpoint", {1, 6}, 3, 11)};
  EXPECT_EQ(missing(left, {event("coordinator", {2, 1}, 0, 20)}), names_of(left));
}

TEST(NotYetLogged, NoSaveIsReportedAfterALaterRollback) {
  EXPECT_THAT(missing({event("saved", {1, 5}, 3)}, {event("rollback", {2, 4}, 0)}), ElementsAre());
}

TEST(NotYetLogged, AnAbridgedReplayGoesOnWhereverTheHistoryEnds) {
  for (auto cut = kReplay.begin(); cut != kReplay.end(); ++cut) {
    Events written{event("step", {1, 90}, 50, 1000)};
    written.insert(written.end(), kReplay.begin(), cut);
    EXPECT_EQ(missing({abridgement_of(kReplay)}, written), names_of({cut, kReplay.end()}));
  }
  EXPECT_THAT(missing({abridgement_of(kReplay)}, kReplay), ElementsAre());
}

TEST(Abridgement, StepsKeepTheirNumbersIfSavesAreStruckOut) {
  wire::Event abridged = abridgement_of(kReplay);
  abridged.mutable_abridgement()->clear_saves();
  EXPECT_THAT(names_of(unabridge(abridged)), ElementsAre("2.4 step 1", "2.5 step 2", "2.8 step 3"));
}

TEST(Abridgement, TakesOnlyTheNextNumber) {
  wire::Event abridged = abridge(event("step", {1, 4}, 1));
  EXPECT_FALSE(extend(abridged, event("step", {2, 5}, 2)));
  EXPECT_FALSE(extend(abridged, event("step", {1, 6}, 2)));
}

}  // namespace
}  // namespace bellows::protocol
