// Writes a program's final cells to standard output as raw bytes, x varying fastest.

#include <cstdio>
#include <string>
#include <vector>

#include "reference/plain.hpp"

namespace {

constexpr const char* kUsage =
    "usage: reference heat SIZE STEPS                       u as f64\n"
    "       reference converge SIZE MAX_STEPS TOLERANCE     u as f64\n"
    "       reference gauntlet DEPTH STEPS NX [NY [NZ]]     mix as u64, then wave and before as "
    "f64\n";

template <class... Cells>
int dump(const std::vector<Cells>&... fields) {
  const bool written =
      ((std::fwrite(fields.data(), sizeof(Cells), fields.size(), stdout) == fields.size()) && ...);
  return written ? 0 : 1;
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> args(argv + 1, argv + argc);
  const auto number = [&](std::size_t i) { return std::stol(args[i]); };
  if (args.size() == 3 && args[0] == "heat") return dump(plain::heat(number(1), number(2)));
  if (args.size() == 4 && args[0] == "converge") {
    return dump(plain::converge(number(1), number(2), std::stod(args[3])).u);
  }
  if (args.size() >= 4 && args.size() <= 6 && args[0] == "gauntlet") {
    std::vector<long> extent;
    for (std::size_t i = 3; i < args.size(); ++i) extent.push_back(number(i));
    const plain::Gauntlet fields = plain::gauntlet(extent, number(1), number(2));
    return dump(fields.mix, fields.wave, fields.before);
  }
  std::fputs(kUsage, stderr);
  return 2;
}
