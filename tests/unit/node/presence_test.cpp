#include "node/presence.hpp"

#include <gmock/gmock.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <fstream>
#include <list>

#include "base/check.hpp"
#include "node/machine.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;
using IfAbsent = Presence::IfAbsent;

class Presences : public ::testing::Test {
 protected:
  void SetUp() override { fs::create_directories(folder_); }
  void TearDown() override { fs::remove_all(folder_); }

  const fs::path folder_ = fs::temp_directory_path() / fmt::format("presence-{}", getpid());
  const wire::Settings job_;
  Lookout lookout_{folder_, job_};
};

TEST_F(Presences, OneOnThisMachineIsKnownAtOnceToBeAliveOrDead) {
  std::string name;
  {
    const Presence presence(folder_, job_, IfAbsent::kStayAbsent);
    name = presence.name();
    EXPECT_TRUE(lookout_.look().at(0).is_alive);
    EXPECT_THAT(lookout_.guess().value().who, ::testing::HasSubstr(std::to_string(getpid())));
    fs::copy_file(folder_ / name, folder_ / (name + "-killed"));
    EXPECT_EQ(lookout_.look().size(), 1U);
  }
  EXPECT_TRUE(lookout_.wait_until_deserted().empty());
}

TEST_F(Presences, OneElsewhereIsAliveIfItBeatsThoughItsLockDoesNotShow) {
  const fs::path file = folder_ / "elsewhere-0-12-far-away";
  std::ofstream(file) << "1";
  EXPECT_FALSE(lookout_.look().at(0).is_alive);
  std::ofstream(file) << "2";
  EXPECT_TRUE(lookout_.look().at(0).is_alive);
  EXPECT_EQ(lookout_.look().at(0).who, "process 12 on far-away");
}

/// How many times `look` opens a file in the folder for reading.
int files_read(const fs::path& folder, const std::function<void()>& look) {
  const int watch = inotify_init1(IN_NONBLOCK);
  inotify_add_watch(watch, folder.c_str(), IN_CLOSE_NOWRITE);
  look();
  std::vector<char> events(1 << 20);
  const ssize_t size = read(watch, events.data(), events.size());
  close(watch);
  int count = 0;
  inotify_event event{};
  for (ssize_t at = 0; at < size; at += static_cast<ssize_t>(sizeof event + event.len)) {
    std::memcpy(&event, &events[at], sizeof event);
    count += event.len > 0 ? 1 : 0;
  }
  return count;
}

TEST_F(Presences, OneLockIsEnoughToShowLife) {
  std::list<Presence> nodes;
  while (nodes.size() < 50) nodes.emplace_back(folder_, job_, IfAbsent::kStayAbsent);
  EXPECT_EQ(files_read(folder_, [&] { EXPECT_FALSE(lookout_.count_unlocked(false)); }), 1);
  EXPECT_EQ(files_read(folder_, [&] { EXPECT_TRUE(lookout_.guess()); }), 1);
}

TEST_F(Presences, AFewBeatsAreEnoughToShowLifeAndTheLastFileIsWatchedToo) {
  constexpr int kFiles = 2000;
  const auto path = [&](int node) { return folder_ / fmt::format("elsewhere-0-{:04}-far", node); };
  for (int node = 0; node < kFiles; ++node) std::ofstream(path(node)) << "0";
  // It beats whenever it is read, which no thread of the test's could promise.
  const auto reads_while_beating = [&](int node) {
    fs::remove(path(node));
    fs::create_symlink("/dev/urandom", path(node));
    const int reads = files_read(folder_, [&] { EXPECT_FALSE(lookout_.stands_still()); });
    fs::remove(path(node));
    std::ofstream(path(node)) << "0";
    return reads;
  };
  EXPECT_LT(reads_while_beating(0), kFiles);
  EXPECT_GT(reads_while_beating(kFiles - 1), kFiles);
}

TEST_F(Presences, ANodeRemovesWhatTheDeadOfItsHostHaveLeft) {
  const Presence first(folder_, job_, IfAbsent::kMakeAgain);
  const std::string place = first.name().substr(0, first.name().find('-'));
  const auto leave = [&](const std::string& name, int days_ago) {
    std::ofstream(folder_ / name) << "1";
    fs::last_write_time(folder_ / name,
                        fs::file_time_type::clock::now() - std::chrono::days(days_ago));
    return folder_ / name;
  };
  const auto killed = leave(place + "-0-12-" + host_name(), 0);
  const auto before_restart = leave("earlier-0-13-" + host_name(), 2);
  const auto through_another_mount = leave("beside-0-14-" + host_name(), 0);
  const auto elsewhere = leave("elsewhere-0-15-far-away", 2);
  const Presence second(folder_, job_, IfAbsent::kMakeAgain);
  EXPECT_FALSE(fs::exists(killed));
  EXPECT_FALSE(fs::exists(before_restart));
  EXPECT_TRUE(fs::exists(through_another_mount));
  EXPECT_TRUE(fs::exists(elsewhere));
  EXPECT_TRUE(first.is_shown());
}

TEST_F(Presences, ACommandLearnsThatItWasTakenForDead) {
  const Presence presence(folder_, job_, IfAbsent::kStayAbsent);
  EXPECT_TRUE(presence.is_shown());
  fs::remove(folder_ / presence.name());
  EXPECT_FALSE(presence.is_shown());
}

TEST(Locks, ReachOtherMachinesOnlyIfTheMountSaysSo) {
  EXPECT_TRUE(locks_reach_across("nfs4", "rw,vers=4.2,local_lock=none"));
  EXPECT_FALSE(locks_reach_across("nfs", "rw,nolock,local_lock=all"));
  EXPECT_TRUE(locks_reach_across("lustre", "rw,flock"));
  EXPECT_FALSE(locks_reach_across("lustre", "rw,localflock"));
  EXPECT_FALSE(locks_reach_across("fuse.sshfs", "rw"));
}

}  // namespace
}  // namespace bellows::node
