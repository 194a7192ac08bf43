#include "node/computation/probe.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <future>

#include "node/computation/sandbox.hpp"
#include "support/programs.hpp"
#include "support/temp_folder.hpp"

namespace bellows::node {
namespace {

// A sanitizer makes system calls of its own, so that under one there may be no results.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kIsSanitized = true;
#else
constexpr bool kIsSanitized = false;
#endif

TEST(Sandbox, CodeThatDoesMoreThanComputeHasNoResultAndLeavesNoTrace) {
  const testing::TempFolder folder;
  auto* const calls = static_cast<volatile int*>(
      mmap(nullptr, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const std::vector<std::function<void()>> misdeeds{
      [] { throw std::runtime_error("made-up cells"); },
      [] { std::abort(); },
      [] { std::exit(0); },
      [] { sleep(1000); },
      [] {
        std::promise<void> never;
        never.get_future().wait();
      },
      [&] {
        while (*calls == 0) {
        }
      },
      [&] { *calls = 1; },
      [&] { std::ofstream(folder.path() / "trace") << 1; }};
  for (const auto& misdeed : misdeeds)
    EXPECT_EQ(run_in_sandbox([&] { return misdeed(), Words{1}; }, 0.05), std::nullopt);
  EXPECT_EQ(*calls, 0);
  EXPECT_TRUE(std::filesystem::is_empty(folder.path()));
}

TEST(Probe, HoldsOtherMachinesOnlyToWhatCouldBeRepeated) {
  if (kIsSanitized) GTEST_SKIP();
  double gain = 1;
  Program program({.extent = {24, 24}});
  const auto u = program.field<double>("u", 2);
  const auto scale = [&](const char* name, const std::function<double()>& factor) {
    program.phase(name).reads(u, {.depth = 1}).writes(u).kernel([=](auto& tile) {
      const auto [i, j, k] = tile.box().lower;
      tile.write(u)(i, j, k, 1) = factor() * tile.read(u)(i - 1, j, k, 1);
    });
  };
  scale("impure", getpid);
  scale("picky", []() -> double { throw std::runtime_error("made-up cells"); });
  scale("tuned", [&] { return gain; });
  const auto definition = grid::repeated(program, 1);
  const wire::Schema schema = grid::describe(*definition, Triple{8, 8, 1});
  wire::Probe job = repeat_probe(*definition, run_probe(*definition, schema.tiles()));
  job.set_machine(~job.machine());
  EXPECT_FALSE(find_other_result(*definition, job));
  gain += 0x1p-52;
  EXPECT_THAT(find_other_result(*definition, job).value().name(), ::testing::HasSubstr("tuned"));
}

}  // namespace
}  // namespace bellows::node
