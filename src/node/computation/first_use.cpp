#include "node/computation/first_use.hpp"

#include <algorithm>
#include <fstream>
#include <string>

#include "node/computation/caller.hpp"

namespace bellows::node {
namespace {

constexpr Seconds kPatience = 1;
constexpr std::streamsize kSoughtBytes = 1 << 20;

thread_local FirstUse* current = nullptr;

/// Their common lines may differ, as in a time.
std::string heading_of(const std::string& first, const std::string& later) {
  if (first.ends_with(later)) return first.substr(0, first.size() - later.size());
  if (first.find('\0') != std::string::npos) return "";
  std::size_t end = 0;
  for (auto more = std::ranges::count(first, '\n') - std::ranges::count(later, '\n'); more > 0;
       --more)
    end = first.find('\n', end) + 1;
  return first.substr(0, end);
}

bool is_near_start(const std::string& bytes, const std::string& name) {
  std::string start(bytes.size() + kSoughtBytes, '\0');
  start.resize(std::ifstream(name).read(start.data(), std::ssize(start)).gcount());
  return start.find(bytes) != std::string::npos;
}

}  // namespace

FirstUse::FirstUse() {
  current = this;
}

FirstUse::~FirstUse() {
  current = nullptr;
}

bool FirstUse::is_watched() {
  return current != nullptr;
}

void FirstUse::note(const Repeat& repeat, Outputs& outputs) {
  if (current == nullptr) return;
  const Inside inside;
  current->outputs_ = &outputs;
  (current->first_ ? current->last_ : current->first_.emplace()) = repeat.writings();
}

void FirstUse::hand_in() const {
  if (!first_) return;
  const Inside inside;
  for (const auto& [name, first] : *first_) {
    const bool is_log = last_.contains(name) || outputs_->is_marked(name, Outputs::Mark::kFilled);
    if (last_.contains(name) && last_.at(name).is_whole) continue;
    const std::string heading =
        heading_of(first.bytes, last_.contains(name) ? last_.at(name).bytes : "");
    if (heading.empty()) continue;
    const std::string deed = name + " at first use";
    const auto held = outputs_->lock(deed, kPatience);
    if (outputs_->is_marked(deed, Outputs::Mark::kLog) || is_near_start(heading, name)) continue;
    std::ofstream(name, first.is_whole && !is_log ? std::ios::trunc : std::ios::app) << heading;
    outputs_->mark(deed, Outputs::Mark::kLog);
  }
}

}  // namespace bellows::node
