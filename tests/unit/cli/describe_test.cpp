#include "cli/local/describe.hpp"

#include <gmock/gmock.h>

#include "base/check.hpp"

namespace bellows::cli {
namespace {

using ::testing::HasSubstr;

std::string complaint_about(const std::vector<std::string>& command) try {
  describe_program({command, environment_with("BELLOWS_DESCRIBE", "8,4"), "/"});
  return "";
} catch (const Error& error) {
  return error.what();
}

TEST(Describe, EveryFailureIsOneLine) {
  EXPECT_THAT(complaint_about({"/absent"}), HasSubstr("cannot run /absent"));
  EXPECT_THAT(complaint_about({"/bin/true"}), HasSubstr("not a Bellows program"));
  EXPECT_THAT(complaint_about({"/bin/false"}), HasSubstr("status 1"));
  EXPECT_THAT(complaint_about({"/bin/sh", "-c", "kill -KILL $$"}), HasSubstr("died"));
  EXPECT_EQ(
      complaint_about({"/bin/sh", "-c", "echo $BELLOWS_DESCRIBE >&2; pwd >&2; echo out; exit 2"}),
      "8,4 /");
}

}  // namespace
}  // namespace bellows::cli
