// A library whose constructor has the habit that EARLY names, if the file in EARLY_IF exists.

#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <string>
#include <thread>
#include <tuple>

namespace {

std::string variable(const char* name, const char* otherwise) {
  const char* const value = std::getenv(name);
  return value != nullptr ? value : otherwise;
}

[[gnu::constructor]] void act() {
  if (access(variable("EARLY_IF", ".").c_str(), F_OK) != 0) return;
  const std::string habit = variable("EARLY", "");
  if (habit == "keep") std::ignore = std::fopen("deck", "w");
  if (habit == "close") std::ofstream("deck") << 1;
  if (habit == "remove") unlink("deck");
  if (habit == "thread") std::thread([] { unlink("deck"); }).join();
  if (habit == "command") std::ignore = std::system("rm deck");
  if (habit == "scratch") std::ofstream(variable("TMPDIR", "/tmp") + "/scratch") << 1;
}

}  // namespace
