// Plays one story in the simulator. bench/simulate.py has the stories, and draws the figures.

#include <fmt/format.h>

#include "scale/story.hpp"

int main(int argc, char** argv) {
  if (argc != 2 || !nlohmann::json::accept(argv[1])) {
    fmt::print(stderr, "usage: bellows-story '{}'\n",
               nlohmann::json(bellows::sim::Story{.acts = {{}}}).dump());
    return 2;
  }
  const auto figures = bellows::sim::play(nlohmann::json::parse(argv[1]));
  fmt::print("{}\n", figures.dump());
  return figures["failure"] == "" ? 0 : 1;
}
