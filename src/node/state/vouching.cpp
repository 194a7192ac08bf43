#include "node/state/vouching.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "base/check.hpp"

namespace bellows::node {
namespace {

constexpr std::string_view kAnyScope = "*::";
/// The symbol of a variable in a lambda can fill many lines.
constexpr std::size_t kLongestChoice = 80;
constexpr auto kChecks = std::to_array<std::string_view>(
    {kUncheckedLoop, kUncheckedMalloc, kUncheckedMain, "fence", "probe"});
/// They are waivers only to `amend`.
constexpr auto kWaivers = std::to_array<std::string_view>(
    {"audits", "checkpoint", "history", "iteration", "premise", "reductions"});

/// A variable that the program shares with a library has a place in each.
std::size_t count_called(std::string_view name, std::span<const Variable> all) {
  std::map<std::string, std::map<std::string, std::set<Address>>> places;
  for (const Variable& one : all) {
    const bool is_lent = one.kind == Variable::Kind::kObject || one.kind == Variable::Kind::kHandle;
    if (!one.is_guard && !is_lent && is_called(one, name))
      places[one.symbol][one.library].insert(one.kind == Variable::Kind::kOfMain ? 0 : one.begin);
  }
  std::size_t count = 0;
  for (const auto& [symbol, by_library] : places) {
    std::size_t most = 0;
    for (const auto& [library, own] : by_library) most = std::max(most, own.size());
    count += most;
  }
  return count;
}

}  // namespace

std::string_view variable_in(std::string_view word) {
  if (word.starts_with(kOfVariable)) return word.substr(kOfVariable.size());
  return std::ranges::count(kChecks, word) > 0 ? "" : word;
}

bool is_called(const Variable& variable, std::string_view name) {
  if (name.starts_with(kAnyScope)) name.remove_prefix(kAnyScope.size());
  return !name.empty() && (name == variable.name || name == variable.full_name ||
                           name == variable.symbol || name == variable.library);
}

bool is_object_vouched_for(const std::string& name, std::span<const std::string> words) {
  return std::ranges::any_of(words, [&](const std::string& word) {
    const std::string one(variable_in(word));
    return !one.empty() && (name == one || name.starts_with(one + '.'));
  });
}

void refuse_namesakes(const std::string& word, std::span<const Variable> all) {
  const std::string_view name = variable_in(word);
  if (name.empty() || name.starts_with(kAnyScope) ||
      std::ranges::count(all, name, &Variable::library) > 0 || count_called(name, all) < 2)
    return;
  std::set<std::string> choices;
  for (const Variable& one : all) {
    if (!is_called(one, name)) continue;
    choices.insert({word_for(one, all), std::string(kAnyScope) + one.name});
  }
  std::erase_if(choices, [](const std::string& one) { return one.size() > kLongestChoice; });
  throw Error("`--unchecked {}` names several variables: say which, or all, by one of '{}'", word,
              fmt::join(choices, "', '"));
}

std::string word_for(const Variable& variable, std::span<const Variable> all) {
  for (const std::string& name : {variable.name, variable.full_name, variable.symbol}) {
    if (name.empty() || count_called(name, all) > 1) continue;
    const bool is_taken =
        std::ranges::count(kChecks, name) + std::ranges::count(kWaivers, name) > 0;
    return is_taken ? std::string(kOfVariable) + name : name;
  }
  return std::string(kAnyScope) + variable.name;
}

}  // namespace bellows::node
