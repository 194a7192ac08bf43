#include "node/computation/first_answers.hpp"

#include <fmt/core.h>

#include <filesystem>
#include <fstream>
#include <utility>

#include "base/hash.hpp"
#include "store/disk/files.hpp"

namespace bellows::node {
namespace {

constexpr const char* kAnswersFile = "/first-answers";
constexpr const char* kMarksFolder = "/owned";

}  // namespace

void FirstAnswers::write(store::Disk& job, const std::string& folder,
                         const std::map<std::string, Answer>& answers) {
  if (answers.empty()) return;
  std::string text;
  for (const auto& [name, answer] : answers)
    text += fmt::format("{:d} {} {}", answer.exists, answer.size, name) + '\0';
  store::replace_file(job, folder + kAnswersFile, "new", text);
}

FirstAnswers::FirstAnswers(std::string folder) : folder_(std::move(folder)) {
  if (folder_.empty()) return;
  std::ifstream text(folder_ + kAnswersFile);
  Answer answer;
  for (std::string name; std::getline(text >> answer.exists >> answer.size >> std::ws, name, '\0');)
    answers_[name] = answer;
}

std::optional<Answer> FirstAnswers::find_other(const std::string& name, bool exists) const {
  const auto first = answers_.find(name);
  if (first == answers_.end() || first->second.exists == exists || is_owned(name))
    return std::nullopt;
  return first->second;
}

bool FirstAnswers::are_within_reach() const {
  std::error_code unknown;
  return std::filesystem::is_directory(folder_, unknown);
}

bool FirstAnswers::is_owned(const std::string& name) const {
  std::error_code unknown;
  return std::filesystem::exists(mark_of(name), unknown) || unknown;
}

void FirstAnswers::mark_as_owned(const std::string& name) const {
  if (folder_.empty()) return;
  std::error_code ignored;
  std::filesystem::create_directory(folder_ + kMarksFolder, folder_, ignored);
  const std::ofstream mark(mark_of(name));
}

std::string FirstAnswers::mark_of(const std::string& name) const {
  return fmt::format("{}{}/{:016x}", folder_, kMarksFolder, hash_bytes(name));
}

}  // namespace bellows::node
