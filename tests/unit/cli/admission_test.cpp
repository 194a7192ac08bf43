#include "cli/local/admission.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <string>

namespace bellows::cli {
namespace {

TEST(Admission, AnEnvironmentsOwnOpenSslIsLoadedBeforeTheSystems) {
  const std::filesystem::path folder = testing::TempDir() + "own-" + std::to_string(getpid());
  std::filesystem::create_directories(folder);
  std::ofstream(folder / "libcrypto.so.3").put('x');
  Launch launch;
  preload(launch, {"/module/libbellows.so", folder / "libstdc++.so.6"});
  std::filesystem::remove_all(folder);
  EXPECT_EQ(launch.get("LD_PRELOAD"), "libbellows.so:" + folder.string() +
                                          "/libstdc++.so.6:" + folder.string() + "/libcrypto.so.3");
}

}  // namespace
}  // namespace bellows::cli
