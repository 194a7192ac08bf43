#include "cli/local/unchecked.hpp"

#include <algorithm>
#include <regex>
#include <string_view>

#include "base/check.hpp"
#include "cli/os/process.hpp"
#include "node/computation/computation.hpp"
#include "node/computation/fence_rules.hpp"
#include "node/state/vouching.hpp"

namespace bellows::cli {
namespace {

bool has(const wire::Settings& settings, std::string_view kind, const std::string& name) {
  return std::ranges::count(settings.unchecked(), std::string(kind) + name) > 0;
}

void drop(wire::Settings& settings, const std::string& word) {
  auto& words = *settings.mutable_unchecked();
  words.erase(std::remove(words.begin(), words.end(), word), words.end());
}

}  // namespace

void drop_outdated_words(wire::Settings& settings) {
  for (const auto words = settings.unchecked(); const std::string& word : words) {
    if (word.starts_with(node::kDeclared)) drop(settings, word);
    const std::string name(node::variable_in(word));
    if (!node::is_name_of_variable(name) || name.find(':') != std::string::npos) continue;
    const std::regex in_scope(
        fmt::format(R"(.*::{0}|{0}\.\d+|_Z.*{1}{0}(_.*)?)", name, name.size()));
    const auto is_plainer = [&](const std::string& other) {
      return std::regex_match(other, in_scope);
    };
    if ((name == word &&
         (has(settings, node::kOfVariable, word) || has(settings, node::kOfEnvironment, word))) ||
        std::ranges::any_of(words, is_plainer))
      drop(settings, word);
  }
}

void settle_words(wire::Settings& settings, const wire::Settings& answer) {
  for (const std::string& word : answer.unchecked()) {
    if (!has(settings, "", word)) settings.add_unchecked(word);
    if (!word.starts_with(node::kOfVariable)) continue;
    const std::string name(node::variable_in(word));
    drop(settings, name);
    for (const wire::Ingredient& input : answer.computation().ingredients()) {
      if (input.kind() != wire::Ingredient::INPUT || !node::fence::matches(name, input.name()) ||
          node::is_exempt(input, settings))
        continue;
      throw Error(
          "`--unchecked {}` names both a variable and a file: give `--unchecked {}` for the first, "
          "or `--unchecked {}` for the second",
          name, word, input.name());
    }
  }
}

void refuse_ambiguous_waiver(const wire::Settings& settings, const std::string& word) {
  if (settings.command().empty() || has(settings, node::kOfVariable, word) ||
      !node::has_static_variable(find_program(settings.command(0)), word))
    return;
  throw Error(
      "`--unchecked {0}` names both a variable and a waiver of `amend`: give `--unchecked {1}{0}` "
      "for the first, or `--unchecked {2}{0}` for the second",
      word, node::kOfVariable, node::kOfAmend);
}

}  // namespace bellows::cli
