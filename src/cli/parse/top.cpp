#include "cli/parse/top.hpp"

#include <memory>

#include "cli/commands/commands.hpp"

namespace bellows::cli {
namespace {

constexpr const char* kFooter =
    R"(A FOLDER is a job's, or one that holds jobs. Without any, it lists the jobs on the board
(BELLOWS_BOARD, or else your own), those in Slurm's queue, and those in the current folder.
It needs no key, and asks no node.

Examples:
  bellows top --watch
  bellows top /scratch/geo --json | jq '.jobs[] | select(.within_30_s > 0) | .job')";

struct Wishes {
  std::vector<std::string> folders;
  bool json = false;
  bool watch = false;
};

}  // namespace

void add_top_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("top", "List jobs, and what each could give back")
                           ->footer(kFooter)
                           ->group("Commands");
  const auto wishes = std::make_shared<Wishes>();
  command.add_option("FOLDER", wishes->folders, "Only the jobs there")->option_text("...");
  command.add_flag("--json", wishes->json, "Print JSON, for scripts");
  command.add_flag("--watch", wishes->watch, "Keep it up to date");
  command.callback([wishes] { show_top(wishes->folders, wishes->json, wishes->watch); });
}

}  // namespace bellows::cli
