#include "store/settings.hpp"

#include <gmock/gmock.h>

#include "support/fake_disk.hpp"

namespace bellows::store {
namespace {

using testing::FakeDisk;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

wire::Settings example() {
  wire::Settings settings;
  settings.set_job_id("job");
  settings.add_command("/bin/heat");
  settings.set_binary_hash(UINT64_MAX);
  settings.set_nodes(4);
  settings.set_failure_timeout_s(10);
  settings.mutable_schema()->add_extent(100);
  settings.mutable_schema()->add_periodic(true);
  settings.mutable_schema()->add_tiles(7);
  return settings;
}

TEST(Settings, SurviveAPowerCutAndTellZeroFromUnset) {
  FakeDisk disk;
  EXPECT_EQ(read_settings(disk), std::nullopt);
  auto settings = example();
  for (int round = 0; round < 2; ++round) {
    write_settings(disk, settings);
    EXPECT_EQ(read_settings(*disk.after_power_cut(0)).value().DebugString(),
              settings.DebugString());
    settings.set_save_every(0);
  }
  EXPECT_THAT(disk.contents("settings.json"), HasSubstr("\n \"failure_timeout_s\": 10,\n"));
}

TEST(Settings, AProbeGainsNoKeyThatTheJobsOwnProgramMayNotKnow) {
  FakeDisk disk;
  auto settings = example();
  settings.mutable_computation()->mutable_probe()->set_machine(1);
  write_settings(disk, settings);
  EXPECT_THAT(disk.contents("settings.json"), ::testing::Not(HasSubstr("reduced")));
  EXPECT_EQ(read_settings(disk).value().DebugString(), settings.DebugString());
}

TEST(Settings, NonsenseIsRefusedAndNothingIsWritten) {
  const std::function<void(wire::Settings&)> mistakes[] = {
      [](auto& s) { s.set_nodes(0); },
      [](auto& s) { s.clear_command(); },
      [](auto& s) { s.add_command("\xff"); },
      [](auto& s) { s.set_failure_timeout_s(0); },
      [](auto& s) { s.set_checkpoint_every_s(-1); },
      [](auto& s) { s.mutable_schema()->set_tiles(0, 101); },
  };
  for (const auto& mistake : mistakes) {
    FakeDisk disk;
    auto settings = example();
    mistake(settings);
    EXPECT_THROW(write_settings(disk, settings), Error);
    EXPECT_TRUE(disk.list("").empty());
  }
}

TEST(Settings, AMisspeltKeyIsNamed) {
  FakeDisk disk;
  write_settings(disk, example());
  Bytes& text = disk.contents("settings.json");
  text.replace(1, text.find(','), R"("nodse": 3,)");  // In place of the checksum.
  EXPECT_THAT([&] { read_settings(disk); }, ThrowsMessage<Error>(HasSubstr("nodse")));
}

TEST(Settings, EveryFlippedBitIsRefused) {
  FakeDisk disk;
  write_settings(disk, example());
  const Bytes whole = disk.contents("settings.json");
  for (std::size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    Bytes text = whole;
    text[bit / 8] = static_cast<char>(text[bit / 8] ^ (1 << (bit % 8)));
    ASSERT_THROW(parse_settings(text), Error) << text;
  }
}

}  // namespace
}  // namespace bellows::store
