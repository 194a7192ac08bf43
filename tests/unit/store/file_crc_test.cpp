#include "base/file_crc.hpp"

#include <gtest/gtest.h>

namespace bellows {
namespace {

TEST(FileCrc, PiecesInAnyOrderAndFromSeveralNodesGiveTheStandardCheckValue) {
  FileCrc one;
  FileCrc other;
  one.add(7, "89");
  one.add(0, "12");
  one.add(2, "3");
  other.add(5, "");
  other.add(3, "4567");
  EXPECT_EQ(FileCrc::finish(one.partial() ^ other.partial(), 9), 0xCBF43926);
}

TEST(FileCrc, AFileMayHaveHolesAndMoreThanFourGibibytes) {
  constexpr std::uint64_t kHole = std::uint64_t{5} << 30;
  FileCrc crc;
  crc.add(4 + kHole, "tail");
  crc.add(0, "head");
  EXPECT_EQ(FileCrc::finish(crc.partial(), kHole + 10), 0xD97B5767);  // By Python's zlib.crc32.
}

}  // namespace
}  // namespace bellows
