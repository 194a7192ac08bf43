#pragma once

#include <filesystem>
#include <initializer_list>
#include <set>
#include <string>
#include <string_view>

// A process's own folder. It holds the program's TMPDIR, and the caches of its libraries. It goes
// when the process exits, or if that is killed, when the next one starts on the machine.

namespace bellows::node {

/// Set for a node, to the folder that it has for large files.
inline constexpr const char* kScratchVariable = "BELLOWS_SCRATCH";

/// Makes it if need be, and points the program's variables there. It lies in the first of that
/// folder, TMPDIR and /tmp that is safe and has room. If there is none, the program has no scratch.
void enter_private_folder();
/// Gives the variables their earlier values. The folder stays.
void restore_variables();
/// For a process that is about to end without running destructors.
void remove_private_folder();

/// What TMPDIR was before.
std::string machines_temporary_folder();
/// The program's TMPDIR. Empty if it has no scratch.
std::string_view scratch_folder();
/// Whether the name lies there. A signal handler may ask.
bool is_scratch(std::string_view name);
/// How the name of a draft's folder begins.
inline constexpr std::string_view kDraftPrefix = "/bellows-draft-";
/// Whether append() or replace() has given it out. A signal handler may ask.
bool is_draft(std::string_view name);
/// The names of all that lies there now.
std::set<std::string> all_scratch();

/// By no link. Negative if it cannot.
int open_folder(const std::filesystem::path& path);
/// Removes the folder `name`, to which `way` leads. Of its contents it removes only the `parts`,
/// since a colleague can give any folder of ours that name.
void clear_folder(const std::filesystem::path& way, const std::filesystem::path& name,
                  std::initializer_list<const char*> parts);
/// A folder that is in use is locked. This clears our own in `parent` whose names begin so, and
/// that are not.
void clear_abandoned_folders(const std::filesystem::path& parent, const std::string& prefix,
                             std::initializer_list<const char*> parts);

}  // namespace bellows::node
