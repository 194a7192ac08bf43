#include "cli/parse/command_line.hpp"

int main(int argc, char** argv) {
  return bellows::cli::run_command_line(argc, argv);
}
