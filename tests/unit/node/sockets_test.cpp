#include "node/sockets.hpp"

#include <gmock/gmock.h>
#include <sched.h>

#include <thread>

#include "support/temp_folder.hpp"

namespace bellows::node {
namespace {

TEST(Sockets, ShareThreadsOutByTheirCores) {
  const Sockets sockets({{0, {0, 1}}, {2, {4, 5, 6, 7}}});
  std::vector<int> numbers;
  for (std::uint32_t thread = 0; thread < 6; ++thread)
    numbers.push_back(sockets.of_thread(thread, 6).number);
  EXPECT_THAT(numbers, ::testing::ElementsAre(0, 0, 2, 2, 2, 2));
  EXPECT_TRUE(sockets.matter_to(3));
  EXPECT_FALSE(sockets.matter_to(2));
  EXPECT_FALSE(Sockets({{0, {0, 1}}}).matter_to(2));
}

TEST(Sockets, AreReadFromTheKernelAndBindAThread) {
  const int core = sched_getcpu();
  const testing::TempFolder folder;
  const std::filesystem::path root = folder.path();
  for (const std::string& name : {"node1/cpu" + std::to_string(core), std::string("node0/cpu99999"),
                                  std::string("node1/cpumap"), std::string("online")}) {
    std::filesystem::create_directories(root / name);
  }
  const Sockets::Socket socket = Sockets::of_this_process(root).of_thread(0, 1);
  EXPECT_EQ(socket.number, 1);
  EXPECT_THAT(socket.cores, ::testing::ElementsAre(core));
  std::jthread([&] {
    Sockets::bind_this_thread(socket);
    EXPECT_EQ(sched_getcpu(), core);
  }).join();

  const std::vector<std::byte> cells(1 << 20, std::byte{7});
  Sockets::move_memory(cells, {0, {core}});
  Sockets::move_memory(cells, {999, {core}});
  EXPECT_THAT(cells, ::testing::Each(std::byte{7}));
  EXPECT_FALSE(Sockets::of_this_process(root / "nothing").matter_to(64));
}

}  // namespace
}  // namespace bellows::node
