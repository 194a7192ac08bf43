#include "protocol/work/move/admission.hpp"

#include <gtest/gtest.h>

namespace bellows::protocol {
namespace {

TEST(Admission, OneSeedMayAlwaysGo) {
  Admission admission;
  admission.review(0, 1, 0.01);
  EXPECT_TRUE(admission.has_room(0));
  EXPECT_FALSE(admission.has_room(1));
}

TEST(Admission, AsManyGoAsTheLinkCarriesWithinTheAge) {
  Admission admission;
  admission.review(0, 2, 5);
  EXPECT_TRUE(admission.has_room(9));
  EXPECT_FALSE(admission.has_room(10));
}

TEST(Admission, AnUnknownLinkIsLearntFromWhatArrives) {
  Admission admission;
  for (const Seconds at : {0.1, 0.2, 0.3}) admission.arrived(at);
  admission.review(0.3, 1, 0);
  EXPECT_TRUE(admission.has_room(2));
  admission.review(5, 1, 0);
  EXPECT_FALSE(admission.has_room(1));
}

}  // namespace
}  // namespace bellows::protocol
