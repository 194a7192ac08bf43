#pragma once

#include <set>
#include <string>
#include <vector>

// What the text of a shell command names. Nothing here runs it.
namespace bellows::node {

/// With variables and patterns expanded, and without the shell's operators.
std::vector<std::string> words_of(std::string text);
/// With those of the scripts that it names.
std::vector<std::string> all_words_of(const std::string& text);
/// The names of the files among those, other than the system's.
std::set<std::string> files_named_by(const std::string& text);

}  // namespace bellows::node
