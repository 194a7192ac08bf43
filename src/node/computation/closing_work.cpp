#include "node/computation/closing_work.hpp"

#include <fstream>
#include <set>

#include "node/computation/outputs.hpp"

namespace bellows::node {
namespace {

constexpr const char* kHasEffect = "closing-work";
constexpr const char* kHasEnded = "closing-work-ended";
constexpr const char* kOutputs = "closing-work-outputs";
constexpr const char* kTakings = "closing-work-takings";
constexpr const char* kLeftOut = "closing-work-left-out";
constexpr Seconds kPatience = 0.2;  ///< With one who only looks.

}  // namespace

void ClosingWork::note(const char* name) const {
  if (!folder_.empty()) std::ofstream(folder_ / name, std::ios::app).close();
}

void ClosingWork::note_effect() const {
  note(kHasEffect);
}

void ClosingWork::note_end() const {
  note(kHasEnded);
}

std::filesystem::path ClosingWork::end_note() const {
  return folder_ / kHasEnded;
}

void ClosingWork::note_outputs(const std::map<std::string, std::uint64_t>& sizes) const {
  if (folder_.empty() || sizes.empty()) return;
  std::ofstream file(folder_ / kOutputs, std::ios::app);
  for (const auto& [name, bytes] : sizes) file << std::to_string(bytes) << name << '\0';
}

void ClosingWork::note_taking(const std::string& name) const {
  if (!folder_.empty()) std::ofstream(folder_ / kTakings, std::ios::app) << name << '\0';
}

std::map<std::string, std::uint64_t> ClosingWork::outputs_taken(bool may_be_any) const {
  std::set<std::string> taken;
  std::ifstream takings(folder_ / kTakings);
  for (std::string name; std::getline(takings, name, '\0');) taken.insert(name);
  const auto is_taken = [&](std::string name) {
    while (name.starts_with('/') && !taken.contains(name)) name.erase(name.rfind('/'));
    return taken.contains(name);
  };
  std::map<std::string, std::uint64_t> sizes;
  std::ifstream outputs(folder_ / kOutputs);
  std::uint64_t bytes = 0;
  for (std::string name; std::getline(outputs >> bytes, name, '\0');) {
    if (may_be_any || is_taken(name)) sizes.emplace(name, bytes);
  }
  return sizes;
}

void ClosingWork::note_left_out(const std::string& name) const {
  if (!folder_.empty()) std::ofstream(folder_ / kLeftOut, std::ios::app) << name << '\0';
}

std::set<std::string> ClosingWork::left_out() const {
  std::set<std::string> names;
  std::ifstream file(folder_ / kLeftOut);
  std::error_code unknown;
  for (std::string name; std::getline(file, name, '\0');) {
    if (std::filesystem::exists(name, unknown)) names.insert(name);
  }
  return names;
}

std::string ClosingWork::explain_left_out(const std::string& name) {
  return name +
         " has lines that a node wrote after run() as it left, and that may be records or only a "
         "footer; take what you need, and remove it";
}

bool ClosingWork::is_owed() const {
  std::error_code unknown;
  return !folder_.empty() && std::filesystem::exists(folder_ / kHasEffect, unknown) &&
         !std::filesystem::exists(folder_ / kHasEnded, unknown) && !unknown;
}

std::optional<std::shared_ptr<void>> ClosingWork::claim() const {
  return Outputs(folder_).lock(kHasEffect, kPatience);
}

}  // namespace bellows::node
