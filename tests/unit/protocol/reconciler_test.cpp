#include "protocol/copies/reconciler.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace bellows::protocol {
namespace {

using wire::Goal;

constexpr std::uint64_t kOld = 1, kInForce = 2, kTarget = 3;
constexpr std::uint64_t kKept = 10, kNext = 20, kForDisk = 30, kNew = 100;

Goal goal(std::uint64_t cut, Step step, std::uint64_t layout = kInForce) {
  Goal made;
  made.set_cut(cut);
  made.set_step(step);
  made.set_layout(layout);
  made.set_source_layout(std::min(layout, kInForce));
  made.set_keepers_too(cut != kForDisk);
  made.set_purpose(wire::SAVE);
  made.set_is_open(cut != kKept);
  made.set_is_met(cut == kKept);
  return made;
}

/// A job at rest at step 9, which was saved at step 2.
struct Scene {
  Facts facts{.layouts = {{kOld, {}}, {kInForce, {}}, {kTarget, {}}},
              .in_force = kInForce,
              .horizon = 9,
              .unused_ids = {kNew, kNew + 1}};
  Goals goals{.kept = goal(kKept, 2)};

  void saving(std::uint64_t layout = kInForce) { goals.next = goal(kNext, 5, layout); }
  void pin_save_of_now() {
    goals.next->set_step(facts.horizon);
    goals.next->set_digest(1);
  }
  void repairing() {
    goals.kept->set_purpose(wire::REPAIR);
    goals.kept->set_is_met(false);
    goals.kept->set_is_open(true);
  }
  void draining(bool is_seeded) {
    facts.layouts[kInForce].has_leavers = facts.is_resizing = true;
    if (is_seeded) facts.drain.target = kTarget;
  }
  void draining_few(bool is_seeded) {
    draining(is_seeded);
    facts.drain.is_shallow = true;
    facts.movable = {kKept, kNext, kNew, kNew + 1};
  }
  void writing_from_owners() {
    goals.for_disk = goal(kForDisk, 7);
    goals.for_disk->set_digest(1);
    facts.checkpoint.cut = kForDisk;
  }
  void checkpoint_is_due(bool is_worth_keepers) {
    facts.checkpoint = {.is_wanted = true, .is_worth_keepers = is_worth_keepers};
  }
};

/// Each open goal as `role step@layout`, with a `!` if it is urgent. Then the checkpoint's step.
std::string summary(const Reconciled& result) {
  std::string text;
  const auto& [kept, next, for_disk] = result.goals;
  for (const auto& [role, it] : {std::pair("repair", kept), {"next", next}, {"disk", for_disk}}) {
    if (!it || !it->is_open()) continue;
    text += fmt::format("{} {}@{}{} ", role, it->step(), it->layout(),
                        it->purpose() == wire::RECLAIM ? "!" : "");
  }
  for (const auto& it : {kept, next, for_disk}) {
    if (it && it->cut() == result.checkpoints_cut) text += fmt::format("writes {} ", it->step());
  }
  if (result.wants_room) text += "room ";
  return text.substr(0, text.size() - 1);
}

struct Row {
  const char* story;
  std::function<void(Scene&)> set_up;
  const char* wanted;
};

// clang-format off
const Row kRows[] = {
    {"nothing is due", [](Scene&) {}, ""},
    {"the budget allows a save", [](Scene& s) { s.facts.saves.is_time = true; }, "next 9@2"},
    {"the job has no save yet", [](Scene& s) { s.goals.kept.reset(); }, "next 9@2"},
    {"saves are off", [](Scene& s) { s.goals.kept.reset(); s.facts.saves.are_on = false; }, ""},
    {"a copy is damaged", [](Scene& s) { s.facts.saves.is_kept_flawed = true; }, "next 9@2"},
    {"a save is due beside one under way", [](Scene& s) { s.saving(); s.facts.saves.is_time = true; }, "next 5@2"},
    {"a save is due in a repair", [](Scene& s) { s.repairing(); s.facts.saves.is_time = true; }, "repair 2@2"},
    {"a repair has failed", [](Scene& s) { s.repairing(); s.facts.failed = {kKept}; }, "next 9@2"},
    {"a save has failed", [](Scene& s) { s.saving(); s.facts.failed = {kNext}; }, ""},
    {"nodes lack room", [](Scene& s) { s.facts.saves.is_time = s.facts.should_wait_for_room = true; }, "room"},
    {"a save meets a grow", [](Scene& s) { s.saving(); s.facts.is_resizing = true; }, "next 5@2"},
    {"an overdue one does", [](Scene& s) { s.saving(); s.facts.is_resizing = s.facts.saves.goes_before_seeds = true; }, "next 5@2!"},
    {"the job has doubled since it was ordered", [](Scene& s) { s.saving(kOld); s.facts.saves.is_next_outrun = true; }, "next 9@2"},

    {"a checkpoint at rest", [](Scene& s) { s.checkpoint_is_due(true); }, "next 9@2 writes 9"},
    {"one that is worth no keepers", [](Scene& s) { s.checkpoint_is_due(false); }, "disk 9@2 writes 9"},
    {"one beside a save that is due", [](Scene& s) { s.checkpoint_is_due(false); s.facts.saves.is_time = true; }, "next 9@2 writes 9"},
    {"one beside a slow save", [](Scene& s) { s.saving(); s.checkpoint_is_due(true); }, "next 5@2 disk 9@2 writes 9"},
    {"one in a repair", [](Scene& s) { s.repairing(); s.checkpoint_is_due(true); }, "repair 2@2 disk 9@2 writes 9"},
    {"one in a drain", [](Scene& s) { s.draining(true); s.checkpoint_is_due(false); }, "next 9@3! disk 9@2 writes 9"},
    {"one of a pinned save that a drain withdraws", [](Scene& s) { s.saving(); s.pin_save_of_now(); s.draining(false); s.checkpoint_is_due(false); }, "disk 9@2 writes 9 room"},
    {"its cut waits its turn", [](Scene& s) { s.saving(); s.writing_from_owners(); s.facts.checkpoint.is_worth_keepers = true; }, "next 5@2 disk 7@2"},
    {"and then has it", [](Scene& s) { s.writing_from_owners(); s.facts.checkpoint.is_worth_keepers = true; }, "next 7@2"},
    {"or is no goal once it is pinned", [](Scene& s) { s.writing_from_owners(); }, ""},
    {"a save does not wait for the disk", [](Scene& s) { s.writing_from_owners(); s.facts.saves.is_time = true; }, "next 9@2"},

    {"seeds are crossing", [](Scene& s) { s.saving(); s.draining(false); }, "room"},
    {"and the job is exposed", [](Scene& s) { s.saving(); s.draining(false); s.facts.saves.is_exposed = true; }, "next 5@2 room"},
    {"and the save is of a checkpoint", [](Scene& s) { s.saving(); s.draining(false); s.facts.checkpoint.cut = kNext; }, "disk 5@2 room"},
    {"they have crossed", [](Scene& s) { s.saving(); s.draining(true); }, "next 9@3!"},
    {"few nodes leave", [](Scene& s) { s.draining_few(true); }, ""},
    {"beside a save", [](Scene& s) { s.saving(); s.draining_few(true); }, "next 5@2"},
    {"as one falls due", [](Scene& s) { s.draining_few(true); s.facts.saves.is_time = true; }, ""},
    {"one after another", [](Scene& s) { s.draining_few(true); s.facts.saves.is_time = s.facts.drain.has_lasted = true; }, "next 9@2"},
    {"and the save's copies cannot move", [](Scene& s) { s.draining_few(true); s.facts.movable.erase(kKept); }, "next 9@2"},
    {"one has gone from the save under way", [](Scene& s) { s.saving(kOld); s.draining_few(true); s.facts.layouts[kOld].has_lost_a_node = true; }, ""},
    {"after its copies had moved", [](Scene& s) { s.saving(kOld); s.draining_few(true); s.facts.layouts[kOld].has_lost_a_node = true; s.facts.moved = {kNext}; }, "next 5@1"},
    {"a drain displaces no repair", [](Scene& s) { s.repairing(); s.draining(true); }, "repair 2@2 next 9@3!"},
    {"nor a save that has been accepted", [](Scene& s) { s.saving(); s.draining(true); s.facts.saves.is_next_accepted = true; }, "next 5@2"},
    {"drains have starved saves", [](Scene& s) { s.draining(true); s.facts.saves.is_starved = true; }, "next 9@2!"},
    {"earlier leavers are due", [](Scene& s) { s.saving(kTarget); s.draining(true); s.facts.drain.are_earlier_leavers_due = true; }, "next 9@2"},
    {"a save would rest on leavers", [](Scene& s) { s.saving(kOld); s.facts.layouts[kOld].has_leavers = true; }, "next 9@2"},
    {"a drain would end on one node", [](Scene& s) { s.draining(true); s.facts.layouts[kTarget].would_expose = true; }, ""},
    {"leavers go by their own clocks", [](Scene& s) { s.saving(); s.checkpoint_is_due(true); s.facts.is_held_back = true; }, ""},

    {"the job stops", [](Scene& s) { s.saving(); s.facts.has_stopped = true; s.checkpoint_is_due(false); }, "disk 9@2 writes 9"},
    {"again, after the disk refused", [](Scene& s) { s.saving(); s.facts.has_stopped = true; s.checkpoint_is_due(false); s.facts.checkpoint.has_failed = true; }, "next 5@2 disk 9@2 writes 9"},
    {"it saves while the disk refuses", [](Scene& s) { s.facts.has_stopped = s.facts.checkpoint.has_failed = s.facts.saves.is_time = true; }, "next 9@2"},
    {"it has no live tile", [](Scene& s) { s.facts.horizon = 2; s.facts.has_stopped = true; s.facts.has_live_tiles = false; s.checkpoint_is_due(true); }, "writes 2"},
};
// clang-format on

TEST(Reconciler, DecidesAsItsTableSays) {
  for (const auto& [story, set_up, wanted] : kRows) {
    Scene scene;
    set_up(scene);
    EXPECT_EQ(summary(reconcile(scene.facts, scene.goals)), wanted) << story;
  }
}

Scene random_scene(std::mt19937& random) {
  const auto chance = [&](unsigned one_in) { return random() % one_in == 0; };
  Scene scene;
  auto& facts = scene.facts;
  if (chance(4)) scene.repairing();
  if (chance(2)) scene.saving(1 + random() % 3);
  if (scene.goals.next && chance(3)) scene.pin_save_of_now();
  if (chance(3)) chance(2) ? scene.draining(chance(2)) : scene.draining_few(chance(2));
  if (chance(3)) {
    scene.writing_from_owners();
  } else {
    facts.checkpoint.is_wanted = chance(2);
  }
  for (bool* fact : {&facts.has_stopped,
                     &facts.is_pausing,
                     &facts.is_held_back,
                     &facts.should_wait_for_room,
                     &facts.saves.keep_failing,
                     &facts.saves.is_time,
                     &facts.saves.is_overdue,
                     &facts.saves.is_starved,
                     &facts.saves.is_next_outrun,
                     &facts.saves.is_kept_flawed,
                     &facts.saves.is_exposed,
                     &facts.drain.has_lasted,
                     &facts.drain.may_give_up_save,
                     &facts.drain.needs_all_links,
                     &facts.drain.has_leavers,
                     &facts.drain.cannot_commit,
                     &facts.drain.are_earlier_leavers_due,
                     &facts.checkpoint.is_worth_keepers,
                     &facts.checkpoint.has_failed,
                     &facts.checkpoint.must_be_in_place,
                     &facts.layouts[kOld].has_leavers,
                     &facts.layouts[kOld].has_lost_a_node,
                     &facts.layouts[kInForce].would_expose})
    *fact = chance(5);
  facts.layouts[kInForce].has_one_node = facts.layouts[kInForce].would_expose && chance(2);
  if (chance(5)) facts.moved.insert(kKept);
  if (chance(5)) facts.moved.insert(kNext);
  facts.saves.is_next_accepted = scene.goals.next && chance(5);
  return scene;
}

/// Or else the coordinator would order one cut after another, and none would ever be met.
TEST(Reconciler, LeavesItsOwnResultAloneAndNeverDropsTheKeptCut) {
  std::mt19937 random(1);
  for (int round = 0; round < 200'000; ++round) {
    Scene scene = random_scene(random);
    const auto first = reconcile(scene.facts, scene.goals);
    ASSERT_EQ(first.goals.kept.value().cut(), kKept);
    if (first.checkpoints_cut) {
      scene.facts.checkpoint.is_wanted = false;
      scene.facts.checkpoint.cut = *first.checkpoints_cut;
    }
    scene.facts.unused_ids = {kNew + 2, kNew + 3};
    const auto second = reconcile(scene.facts, first.goals);
    const auto cut = [](const std::optional<Goal>& it) { return it ? it->cut() : 0; };
    ASSERT_EQ(cut(second.goals.next), cut(first.goals.next))
        << round << ": " << summary(first) << ", then " << summary(second);
    // A cut that is pinned already is a goal only until its checkpoint has begun.
    const auto& for_disk = first.goals.for_disk;
    bool is_done = for_disk && for_disk->has_digest() && first.checkpoints_cut == for_disk->cut();
    if (is_done) {
      const auto& layout = scene.facts.layouts.at(for_disk->layout());
      is_done =
          !scene.facts.checkpoint.is_worth_keepers || layout.has_leavers || layout.would_expose;
    }
    ASSERT_EQ(cut(second.goals.for_disk), is_done ? 0 : cut(for_disk)) << round;
  }
}

}  // namespace
}  // namespace bellows::protocol
