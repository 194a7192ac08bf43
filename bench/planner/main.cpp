// Prints the planner's figures: bytes moved, halo surface, balance, keepers, time and size.
// It takes a few minutes. `planner-bench NAME` prints one of the tables that main lists.

#include <string>
#include <utility>

#include "tables.hpp"

int main(int argc, char** argv) {
  namespace bench = bellows::plan::testing;
  const std::pair<std::string, void (*)()> tables[] = {{"compactness", bench::compactness},
                                                       {"unequal", bench::unequal},
                                                       {"links", bench::links},
                                                       {"balance", bench::balance},
                                                       {"costs", bench::costs},
                                                       {"scale", bench::scale},
                                                       {"aged", bench::aged}};
  for (const auto& [name, print] : tables) {
    if (argc == 1 || name == argv[1]) print();
  }
}
