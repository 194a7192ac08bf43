#include "node/state/instruction.hpp"

#include <gtest/gtest.h>

#include <array>
#include <sstream>
#include <string>

namespace bellows::node {
namespace {

struct Sample {
  const char* hex;
  int width = -1;  ///< If it names the place 16 bytes after its end.
};

TEST(Instruction, TellsItsLengthAndWhatItNames) {
  for (const auto& [hex, width] :
       std::to_array<Sample>({{"c3"},                             // ret
                              {"f3 0f 1e fa"},                    // endbr64
                              {"66 2e 0f 1f 84 00 00 00 00 00"},  // nop
                              {"48 b8 01 02 03 04 05 06 07 08"},  // movabs
                              {"66 66 48 e8 01 02 03 04"},  // The call for a thread-local variable.
                              {"f2 0f 10 04 c5 10 00 00 00"},         // movsd, at a fixed address
                              {"f7 d8"},                              // neg
                              {"c5 f8 77"},                           // vzeroupper
                              {"48 8d 05 10 00 00 00", 0},            // lea
                              {"80 3d 10 00 00 00 00", 1},            // cmpb
                              {"66 c7 05 10 00 00 00 01 00", 2},      // movw
                              {"f7 05 10 00 00 00 01 00 00 00", 4},   // testl
                              {"c5 fb 59 05 10 00 00 00", 8},         // vmulsd
                              {"f3 0f 6f 05 10 00 00 00", 16},        // movdqu
                              {"c4 e3 fd 01 05 10 00 00 00 1b", 32},  // vpermpd
                              {"62 f1 fd 48 10 05 10 00 00 00", 64}})) {  // vmovupd
    std::array<std::uint8_t, 32> code{};
    std::size_t bytes = 0;
    std::istringstream text(hex);
    for (int byte = 0; text >> std::hex >> byte;) code[bytes++] = byte;
    const Instruction found = decode_instruction(code.data()).value_or(Instruction());
    EXPECT_EQ(found.bytes, bytes) << hex;
    const auto named = reinterpret_cast<std::uintptr_t>(&code[bytes + 16]);
    EXPECT_EQ(found.target, width < 0 ? 0 : named) << hex;
    EXPECT_TRUE(width < 0 || static_cast<int>(found.width) == width) << hex;
  }
}

TEST(Instruction, GivesNothingForWhatNoCompilerEmits) {
  const std::array<std::uint8_t, 16> code{0x06};
  EXPECT_FALSE(decode_instruction(code.data()));
}

}  // namespace
}  // namespace bellows::node
