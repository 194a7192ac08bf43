#include "cli/local/nodes.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "cli/client/destination.hpp"
#include "cli/client/summaries.hpp"
#include "cli/local/program.hpp"
#include "cli/show/text.hpp"
#include "net/address.hpp"
#include "node/computation/private_folder.hpp"
#include "node/machine.hpp"
#include "node/resources.hpp"
#include "store/disk/safe_path.hpp"
#include "wire/promises.hpp"

namespace bellows::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxNameLength = 128;
constexpr const char* kNameVariable = "BELLOWS_NODE_NAME";

std::string log_file(const std::string& name) {
  return fmt::format("{}/{}.log", kLogFolder, name);
}

void make_absolute(std::string& path) {
  if (!path.empty()) path = fs::absolute(path);
}

/// Of `--trace` or `--metrics`, each of which names a file or a folder.
void check_output(const Job& job, const fs::path& path, const std::string& node,
                  const std::string& extension) {
  if (path.empty()) return;
  refuse_file_of_a_job(job, fs::absolute(path));
  refuse_file_of_a_job(job, fs::absolute(node::own_file(path, node, extension)));
}

/// The wrapper starts `bellows` and not the program, so it cannot change what that is given.
Launch wrapper_launch(const Job& job, node::Options node) {
  node.name = node::with_defaults(node).name;
  const std::string script = std::exchange(node.wrap, "") + R"( "$@")";
  return {.command = {"/bin/sh", "-c", script, "--wrap", this_program(), "wrapped-node", job.path,
                      job.settings.job_id(), node::encode_options(node)},
          .environment = environment_with(kNameVariable, node.name),
          .is_wrapper = true};
}

}  // namespace

fs::path log_path(const Job& job, const std::string& name) {
  mkdir((job.folder.way() / kLogFolder).c_str(),
        0770);  // Whoever opens the log tells of a failure.
  return job.folder.way() / log_file(name);
}

// A name belongs to whoever creates its log.
std::vector<std::string> reserve_names(const Job& job, std::uint32_t count) {
  std::vector<std::string> names;
  for (std::uint64_t number = 1; names.size() < count; ++number) {
    std::string name = fmt::format("n{}", number);
    if (job.disk->create(log_file(name))) names.push_back(std::move(name));
  }
  return names;
}

void claim_name(const Job& job, const std::string& name) try {
  if (!name.starts_with('n') || name.find_first_not_of("0123456789", 1) != name.npos) return;
  if (const auto log = job.disk->create(log_file(name))) {
    log->append("this node was started by `bellows node`, and logs to its standard error\n");
  }
} catch (const Error& error) {
  // A full disk is no reason to turn a node away.
  complain(fmt::format("warning: {}", error.what()));
}

void share_machine(node::Options& node, std::uint32_t nodes) {
  const node::Options whole = node::with_defaults({});
  if (node.threads == 0) node.threads = std::max(1U, whole.threads / nodes);
  node.memory_allowance_bytes = whole.memory_allowance_bytes / nodes;
  if (node.memory_bytes == 0) node.memory_bytes = node.memory_allowance_bytes;
}

void check_node_options(const node::Options& node) {
  const auto unfit = [](unsigned char letter) { return letter <= ' ' || letter == ','; };
  if (node.name.size() > kMaxNameLength || std::ranges::any_of(node.name, unfit)) {
    throw Error("a node's name has at most {} characters, and no space or comma", kMaxNameLength);
  }
  net::local_address(node.listen);
  net::local_address(node.bulk_listen);
  store::check_safe_folder(node::with_defaults(node).scratch);
  if (node.scratch.empty()) return;
  std::error_code ignored;
  fs::create_directories(node.scratch, ignored);
  if (!fs::is_directory(node.scratch, ignored) || access(node.scratch.c_str(), W_OK) != 0) {
    throw Error("--scratch {} is not a folder that you can write in", node.scratch);
  }
}

node::Options with_absolute_paths(node::Options node) {
  make_absolute(node.scratch);
  make_absolute(node.trace);
  if (!node::is_address(node.metrics)) make_absolute(node.metrics);
  return node;
}

Launch node_launch(const Job& job, node::Options node) {
  check_output(job, node.trace, node.name, ".json");
  if (!node::is_address(node.metrics)) check_output(job, node.metrics, node.name, ".prom");
  if (!node.wrap.empty()) return wrapper_launch(job, with_absolute_paths(std::move(node)));
  node.job = job.path;
  node.board = board_folder();
  for (const char* name : node::kRuntimesVariables) {
    if (const std::string value = variable(name); !value.empty()) node.variables[name] = value;
  }
  node.patience_s = wire::joiners_patience(job.settings);
  node.computation = job.settings.computation().folder();
  Launch launch = program_launch(job.folder, job.settings, node::kNodeVariable,
                                 node::encode_options(with_absolute_paths(node)));
  launch.set(node::kScratchVariable,
             node.scratch.empty() ? node::default_scratch() : fs::absolute(node.scratch));
  launch.holds_stop_signals = true;
  return launch;
}

std::optional<std::string> spares_note(const Job& job, std::uint64_t nodes) {
  if (nodes <= job.tile_count()) return std::nullopt;
  return fmt::format(
      "{} for {} leaves {}; --max-nodes or a smaller --tile at creation would use them all",
      counted(nodes, "node"), counted(job.tile_count(), "tile"),
      counted(nodes - job.tile_count(), "spare"));
}

}  // namespace bellows::cli
