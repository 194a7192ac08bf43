#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>

// A file's *name* is its absolute path, with no "." or "..", and with links left as they are.
namespace bellows::node {

/// Of `path`, which is relative to the descriptor `folder`. If it is empty, `folder` is the file.
std::string name_of(int folder, const char* path);

/// It allocates nothing.
bool matches_any(std::span<const char* const> patterns, const char* text);

/// With all links followed, or all but a last one.
std::string target_of(const std::string& name);
std::string entry_of(const std::string& name);

/// A path that leads to whatever the descriptor has open.
std::string path_of(int descriptor);

/// Such as /proc, /etc and time zones. They describe the machine, and rightly differ between nodes.
bool is_the_machines(const std::string& name);

/// Whether it belongs to the system's packages, whose libraries open parts of themselves at will.
bool is_installed(const std::string& name);

/// The last parts of the real names of all that this process has open or mapped. None if that
/// cannot be told. It touches no disk, which might hang.
std::optional<std::set<std::string>> names_in_use();

}  // namespace bellows::node
