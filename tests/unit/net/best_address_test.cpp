#include <gtest/gtest.h>

#include "net/address.hpp"

namespace bellows::net {
namespace {

using asio::ip::make_address;

const OwnAddress kDocker{make_address("172.17.0.1"), "docker0"};
const OwnAddress kCampus{
    .address = make_address("10.8.0.1"), .interface = "eno1", .default_metric = 100};
const OwnAddress kFabric{make_address("10.9.0.1"), "ib0"};
const OwnAddress kFabric6{make_address("fd09::1"), "ib0"};

std::string best(const std::vector<OwnAddress>& own, const Clues& clues = {}) {
  const auto address = best_address(own, clues);
  return address ? address->to_string() : "none";
}

TEST(BestAddress, NetworksThatEndAtTheMachineComeLast) {
  const OwnAddress link_local{make_address("169.254.0.2"), "eno2"};
  EXPECT_EQ(best({kDocker, link_local, kFabric6}, {.wanted = Clues::Wanted::kV4}), "fd09::1");
  EXPECT_EQ(best({kDocker, kFabric}, {.of_host_name = {kDocker.address}}), "10.9.0.1");
  EXPECT_EQ(best({kDocker, link_local}), "169.254.0.2");
  EXPECT_EQ(best({{make_address("fe80::1"), "eno1"}}), "none");
}

TEST(BestAddress, TheBestDefaultRouteCountsEvenOnABridge) {
  const OwnAddress bridge{.address = make_address("10.7.0.1"),
                          .interface = "br-ex",
                          .is_virtual = true,
                          .default_metric = 50};
  EXPECT_EQ(best({kFabric, kCampus}), "10.8.0.1");
  EXPECT_EQ(best({kFabric, kCampus, bridge}), "10.7.0.1");
}

TEST(BestAddress, AWildcardFollowsTheJobAndAHostNameDoesNot) {
  Clues clues{.of_host_name = {kCampus.address}, .towards_job = kFabric6.address};
  EXPECT_EQ(best({kFabric, kFabric6, kCampus}, clues), "10.8.0.1");
  clues.wanted = Clues::Wanted::kV4;
  EXPECT_EQ(best({kCampus, kFabric, kFabric6}, clues), "fd09::1");
}

TEST(BestAddress, AWildcardKeepsToItsFamilyAndToAddressesThatLast) {
  const OwnAddress temporary{
      .address = make_address("fd09::abcd"), .interface = "ib0", .is_temporary = true};
  EXPECT_EQ(best({kFabric6, kFabric}), "10.9.0.1");
  EXPECT_EQ(best({kFabric, temporary, kFabric6}, {.wanted = Clues::Wanted::kV6}), "fd09::1");
  EXPECT_EQ(best({kFabric, temporary, kFabric6}, {.towards_job = temporary.address}), "fd09::1");
}

}  // namespace
}  // namespace bellows::net
