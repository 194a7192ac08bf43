#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "node/state/variables.hpp"

// Which variable a word of `--unchecked` means. See journal/one-word-one-meaning.md.

namespace bellows::node {

/// Before a word, these say what kind of thing it names.
inline constexpr std::string_view kOfVariable = "variable:";
inline constexpr std::string_view kOfEnvironment = "environment:";
/// An environment variable by the program's word, which holds for no later program.
inline constexpr std::string_view kDeclared = "declared:";
inline constexpr std::string_view kOfAmend = "amend:";

/// These turn a check off, and so name no variable. `loop` turns off the loop's witness, which
/// spares a superstep about 0.2 ms and lets a clock steer the loop. Off, as the answer may then
/// depend on which node has run the loop. Give it when that is meant. See journal/loops-witness.md.
inline constexpr const char* kUncheckedLoop = "loop";
/// These two admit memory that cannot be frozen. Give them if no call changes it.
inline constexpr const char* kUncheckedMalloc = "malloc";
inline constexpr const char* kUncheckedMain = "main";

/// The name of the variable that `word` would vouch for. Empty if it is for a check.
std::string_view variable_in(std::string_view word);

/// Whether that is its name, its name after its scope, its symbol, `*::NAME`, or its library's.
bool is_called(const Variable& variable, std::string_view name);

/// For one of an interpreter's, whose name stands for its attributes too.
bool is_object_vouched_for(const std::string& name, std::span<const std::string> words);

/// Throws Error if `word` could mean several of `all`.
void refuse_namesakes(const std::string& word, std::span<const Variable> all);

/// The plainest word that means this one of `all`, and nothing else.
std::string word_for(const Variable& variable, std::span<const Variable> all);

}  // namespace bellows::node
