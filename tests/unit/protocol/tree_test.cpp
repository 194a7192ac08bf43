#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <vector>

#include "protocol/coordinator/record/roster.hpp"
#include "protocol/core/places.hpp"
#include "protocol/core/view.hpp"

namespace bellows::protocol {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

/// Working members 1 to `count`, with the first as coordinator.
wire::Record record_of(NodeId count) {
  wire::Record record;
  record.set_coordinator(1);
  record.set_shape(1);
  for (NodeId id = 1; id <= count; ++id) {
    auto& member = *record.add_members();
    member.mutable_info()->set_id(id);
    member.set_working(true);
  }
  return record;
}

std::vector<NodeId> ids_of(const wire::Record& record) {
  std::vector<NodeId> ids;
  for (const auto& member : record.members()) ids.push_back(member.info().id());
  return ids;
}

/// Eight, for as long as three levels of eight hold everybody. Then the least that does.
std::size_t most_children_among(std::size_t members) {
  std::size_t width = 8;
  while (1 + width + width * width + width * width * width < members) ++width;
  return width;
}

TEST(View, IsNoWiderThanThreeLevelsNeed) {
  for (const NodeId count : {9, 585, 586, 820, 821, 1111, 1112, 1464, 1885, 2380, 2400}) {
    const View view(record_of(count));
    for (NodeId id = 1; id <= count; ++id)
      ASSERT_LE(view.children(id).size(), most_children_among(count)) << count;
  }
}

RC_GTEST_PROP(View, ReachesEveryMemberOnceFromTheRoot, ()) {
  const View view(record_of(*rc::gen::inRange<NodeId>(1, 700)));
  const std::size_t most_children = most_children_among(view.record().members_size());
  std::vector<NodeId> reached{1};
  for (std::size_t i = 0; i < reached.size(); ++i) {
    const auto children = view.children(reached[i]);
    RC_ASSERT(children.size() <= most_children);
    for (const NodeId child : children) RC_ASSERT(view.parent(child) == reached[i]);
    reached.insert(reached.end(), children.begin(), children.end());
  }
  RC_ASSERT(reached == ids_of(view.record()));
}

TEST(View, IsAtMostThreeLevelsDeepOnAWholeCluster) {
  for (const NodeId count : {256, 586, 1000, 2400}) {
    const View view(record_of(count));
    EXPECT_EQ(view.parent(view.parent(view.parent(view.parent(count)))), 0) << count;
  }
}

TEST(View, HasNoPlaceForAStranger) {
  const View view(record_of(3));
  EXPECT_EQ(view.parent(1), 0);
  EXPECT_EQ(view.parent(99), 0);
  EXPECT_THAT(view.children(99), IsEmpty());
  EXPECT_EQ(view.member(99), nullptr);
  EXPECT_FALSE(view.is_working(99));
}

TEST(InterimHolder, IsTheOldOwnerIfThatIsAsFarAwayAsTheKeeper) {
  const auto layout = [](NodeId owner, NodeId keeper) {
    wire::Layout made;
    made.add_nodes(owner);
    made.add_nodes(keeper);
    made.add_owners(0);
    made.add_keepers(1);
    return made;
  };
  auto record = record_of(4);
  for (const NodeId node : {1, 2, 3}) find_member(record, node)->mutable_info()->set_host("a");
  find_member(record, 4)->mutable_info()->set_host("b");
  const View view(record);
  EXPECT_EQ(interim_holder(view, layout(4, 1), layout(2, 3), 0), 4);
  EXPECT_EQ(interim_holder(view, layout(1, 4), layout(2, 3), 0), 1);
  EXPECT_EQ(interim_holder(view, layout(1, 4), layout(2, 4), 0), 0) << "one host would hold both";
  EXPECT_EQ(interim_holder(view, layout(2, 3), layout(2, 4), 0), 0) << "it does not move";
  EXPECT_EQ(interim_holder(view, layout(99, 1), layout(2, 4), 0), 0) << "the old owner has left";

  for (const NodeId node : {1, 2, 3}) {
    find_member(record, node)->mutable_info()->set_host(std::to_string(node));
    find_member(record, node)->mutable_info()->set_rack("near");
  }
  const View racks(record);
  EXPECT_EQ(interim_holder(racks, layout(1, 4), layout(2, 4), 0), 0) << "one rack would hold both";
  EXPECT_EQ(interim_holder(racks, layout(1, 4), layout(2, 3), 0), 1);
}

TEST(ArrangeTree, PutsTheCoordinatorFirstThenStayersLeaversAndNewcomers) {
  auto record = record_of(6);
  const auto previous = record;
  record.set_coordinator(4);
  find_member(record, 1)->set_working(false);
  find_member(record, 2)->set_deadline(120);
  arrange_tree(record, previous);
  EXPECT_THAT(ids_of(record), ElementsAre(4, 5, 3, 6, 2, 1));
  EXPECT_EQ(record.shape(), 2);
}

TEST(ArrangeTree, FillsAGapWithOneMemberAndMovesNoOther) {
  auto record = record_of(6);
  const auto previous = record;
  remove_member(record, 2, wire::Departure::LOST);
  arrange_tree(record, previous);
  EXPECT_THAT(ids_of(record), ElementsAre(1, 6, 3, 4, 5));
}

RC_GTEST_PROP(ArrangeTree, HangsNoWorkingMemberUnderANewcomer, (const std::vector<bool>& working)) {
  auto record = record_of(working.size() + 1);
  for (std::size_t i = 0; i < working.size(); ++i)
    find_member(record, i + 2)->set_working(working[i]);
  arrange_tree(record, {});
  const View view(record);
  for (const NodeId node : ids_of(record)) {
    if (node != 1 && view.is_working(node)) RC_ASSERT(view.is_working(view.parent(node)));
  }
}

TEST(ArrangeTree, CountsAShapeOnlyWhenOldTalliesWouldMislead) {
  const auto previous = record_of(3);
  const auto shape_after = [&](auto edit) {
    auto record = previous;
    edit(record);
    arrange_tree(record, previous);
    return record.shape();
  };
  EXPECT_EQ(shape_after([](auto& r) { r.add_members()->mutable_info()->set_id(9); }), 1);
  EXPECT_EQ(shape_after([](auto& r) { find_member(r, 3)->set_deadline(120); }), 1);
  EXPECT_EQ(shape_after([](auto& r) { find_member(r, 2)->set_deadline(120); }), 2);
  EXPECT_EQ(shape_after([](auto& r) { r.mutable_layout()->add_owners(0); }), 2);
  EXPECT_EQ(shape_after([](auto& r) { remove_member(r, 3, wire::Departure::LOST); }), 2);
  EXPECT_EQ(shape_after([](auto& r) { r.set_era(7); }), 2);
}

/// The view after `node` has been released.
View without(wire::Record record, NodeId node) {
  const auto previous = record;
  remove_member(record, node, wire::Departure::RELEASED);
  arrange_tree(record, previous);
  return View(record);
}

TEST(Places, AnOldShapeGoesOnWithoutALeafButNotWithoutAParent) {
  const auto record = record_of(12);
  for (const auto& [gone, awaited] : {std::pair(3, 7), std::pair(2, 8)}) {
    Places places(1);
    places.view_changed(View(record));
    places.view_changed(without(record, gone));
    ASSERT_EQ(places.all().size(), 2);
    EXPECT_EQ(places.all()[0].children.size(), awaited) << gone;
  }
}

TEST(Places, KeepsTheShapeThatWorksUntilItIsRetired) {
  const auto shapes_of = [](const Places& places) {
    std::vector<std::uint64_t> shapes;
    for (const auto& place : places.all()) shapes.push_back(place.shape);
    return shapes;
  };
  auto record = record_of(3);
  Places places(2);
  for (std::uint64_t shape = 1; shape <= 9; ++shape) {
    record.set_shape(shape);
    places.view_changed(View(record));
  }
  EXPECT_THAT(shapes_of(places), ElementsAre(1, 8, 9));
  places.retire_before(8);
  EXPECT_THAT(shapes_of(places), ElementsAre(8, 9));
  places.retire_before(10);
  EXPECT_THAT(shapes_of(places), ElementsAre(9));
}

TEST(Roster, RemembersWhyEachLeftWhenAllLeaveAtOnce) {
  constexpr NodeId kCount = 1000;
  auto record = record_of(kCount);
  for (NodeId node = 2; node <= kCount; ++node) {
    remove_member(record, node, wire::Departure::RELEASED);
  }
  for (NodeId node = 2; node <= kCount; ++node) {
    ASSERT_EQ(why_departed(record, node), wire::Departure::RELEASED) << node;
  }
}

TEST(Roster, ContainersOfOneMachineAreOneHostWhateverTheyCallIt) {
  wire::Record record;
  const auto host_given_to = [&](const std::string& host, const std::string& boot_id) {
    wire::NodeInfo node;
    node.set_id(record.members_size() + 1);
    node.set_host(host);
    node.set_boot_id(boot_id);
    return add_member(record, node).info().host();
  };
  EXPECT_EQ(host_given_to("box1", "one"), "box1");
  EXPECT_EQ(host_given_to("box2", "one"), "box1");
  EXPECT_EQ(host_given_to("far", "another"), "far");
  EXPECT_EQ(host_given_to("chosen", ""), "chosen");
  EXPECT_EQ(host_given_to("chosen too", ""), "chosen too");
}

TEST(Roster, StaysSmallHoweverManyComeAndGo) {
  auto record = record_of(2);
  wire::NodeInfo node;
  for (NodeId id = 3; id < 5000; ++id) {
    node.set_id(id);
    add_member(record, node);
    remove_member(record, id, wire::Departure::LOST);
  }
  EXPECT_LT(record.departures_size(), 200);
}

}  // namespace
}  // namespace bellows::protocol
