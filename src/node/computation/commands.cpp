#include "node/computation/commands.hpp"

#include <sys/stat.h>
#include <wordexp.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string_view>
#include <vector>

#include "node/computation/file_index.hpp"
#include "node/computation/version.hpp"
#include "store/disk/files.hpp"

namespace bellows::node {
namespace {

using Command = wire::MainFiles::Command;

constexpr const char* kFile = "/main-commands";
constexpr std::array kDestroyers{"rm", "rmdir", "unlink", "mv", "cp", "truncate", "-delete"};

/// With variables and patterns expanded, and without the shell's operators.
std::vector<std::string> words_of(std::string text) {
  const auto is_operator = [](char c) {
    return std::string_view("\n|&;<>()`").find(c) != std::string_view::npos;
  };
  std::ranges::replace_if(text, is_operator, ' ');
  std::vector<std::string> words;
  if (wordexp_t found{}; wordexp(text.c_str(), &found, WRDE_NOCMD) == 0) {
    words.assign(found.we_wordv, found.we_wordv + found.we_wordc);
    wordfree(&found);
    return words;
  }
  std::istringstream plain(text);
  for (std::string word; plain >> word;) words.push_back(word);
  return words;
}

bool empties_a_file(const std::string& text) {
  for (std::size_t at = text.find('>'); at != std::string::npos; at = text.find('>', at + 2)) {
    std::string target;
    std::istringstream(text.substr(at + 1)) >> target;
    if (target.find_first_of(">&") != 0 && !target.starts_with("/dev/")) return true;
  }
  return false;
}

bool may_destroy(const std::string& text) {
  return empties_a_file(text) || std::ranges::any_of(words_of(text), [](const std::string& word) {
           return std::ranges::count(kDestroyers, std::filesystem::path(word).filename()) > 0;
         });
}

bool has_changed_since(const std::string& path, std::int64_t time_ns) {
  struct stat status{};
  return stat(path.c_str(), &status) == 0 &&
         status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec >= time_ns;
}

}  // namespace

void Commands::write(store::Disk& job, const wire::Computation& computation) {
  wire::MainFiles record;
  *record.mutable_commands() = computation.main_files().commands();
  if (!record.commands().empty())
    store::replace_file(job, computation.folder() + kFile, "new", record.SerializeAsString());
}

Commands::Commands(const std::string& folder) {
  if (folder.empty()) return;
  std::ifstream record(folder + kFile, std::ios::binary);
  if (record && !first_.ParseFromIstream(&record)) first_.Clear();
}

int Commands::run(const std::string& text, int (*system)(const char*)) {
  if (!may_destroy(text)) return system(text.c_str());
  const auto is_there = [](const std::string& path) { return answer_of(path) != kNotFound; };
  const auto first = std::ranges::find(first_.commands(), text, &Command::text);
  Command command;
  if (first != first_.commands().end() && std::ranges::all_of(first->made(), is_there)) {
    command = *first;
  } else {
    const std::int64_t began_ns = file_time_ns();
    command.set_text(text);
    command.set_status(system(text.c_str()));
    for (const std::string& word : words_of(text)) {
      if (has_changed_since(word, began_ns)) command.add_made(word);
    }
  }
  const std::lock_guard lock(mutex_);
  *own_.add_commands() = command;
  return command.status();
}

void Commands::describe(wire::MainFiles& found) {
  const std::lock_guard lock(mutex_);
  *found.mutable_commands() = own_.commands();
}

}  // namespace bellows::node
