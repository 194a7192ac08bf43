#include <gmock/gmock.h>

#include <chrono>

#include "base/check.hpp"
#include "node/machine.hpp"
#include "node/options.hpp"
#include "node/scratch.hpp"
#include "support/temp_folder.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

TEST(Options, PassThroughTheEnvironment) {
  const Options options{.job = "/a b", .name = "\"x\"", .memory_bytes = 1ULL << 40, .trace = "t"};
  const Options decoded = decode_options(encode_options(options));
  EXPECT_EQ(decoded.job, options.job);
  EXPECT_EQ(decoded.name, options.name);
  EXPECT_EQ(decoded.memory_bytes, options.memory_bytes);
  EXPECT_EQ(decoded.trace, options.trace);
  EXPECT_THROW(decode_options("{\"threads\": \"many\"}"), Error);
}

TEST(Options, DefaultsFillOnlyWhatIsMissing) {
  const Options options = with_defaults({.host_id = "given", .threads = 3});
  EXPECT_EQ(options.host_id, "given");
  EXPECT_EQ(options.threads, 3U);
  EXPECT_THAT(options.name, HasSubstr(std::to_string(getpid())));
  EXPECT_GT(options.memory_bytes, resident_bytes());
}

TEST(Scratch, GoesWithItsNodeOrWithTheNextOne) {
  const testing::TempFolder parent;
  fs::path first_path;
  {
    const ScratchFolder first(parent.path());
    first_path = first.path();
    EXPECT_EQ(fs::status(first_path).permissions(), fs::perms::owner_all);
    const fs::path abandoned = first_path.string() + "x";
    const fs::path unrelated = parent.path() / "results";
    for (const fs::path& path : {first_path, abandoned, unrelated}) {
      fs::create_directories(path / "spill");
      fs::last_write_time(path, fs::file_time_type::clock::now() - std::chrono::hours(1));
    }
    const ScratchFolder second(parent.path());
    EXPECT_TRUE(fs::exists(first_path));
    EXPECT_TRUE(fs::exists(unrelated));
    EXPECT_FALSE(fs::exists(abandoned));
  }
  EXPECT_FALSE(fs::exists(first_path));
}

}  // namespace
}  // namespace bellows::node
