#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "node/computation/fence_filter.hpp"

// What the fence lets a program do, and what it says about the rest.

namespace bellows::node::fence {

/// Set for a job's program, to the job's `--unchecked` words, one on each line. A program that runs
/// alone has BELLOWS_UNCHECKED, with commas.
inline constexpr const char* kUncheckedVariable = "BELLOWS_JOB_UNCHECKED";

/// Set while `amend` first runs the program of a job from before the fence. Only the first main()
/// of that job could empty an `--unchecked` file, and now each would.
inline constexpr const char* kUpgradeVariable = "BELLOWS_JOB_UPGRADE";

/// Reads those variables. Gives false if a program that `is_alone` is to have no fence.
bool read_rules(bool is_alone);
/// The words that they had.
std::vector<std::string> unchecked_words();
/// That one names a variable, and so no file.
void forget_pattern(const std::string& word);

/// From now on a refusal ends in that.
void set_reason(std::string reason);

/// Whether `--unchecked PATTERN` names that file or library. A pattern with no slash is for the
/// last part of a name, and any other for the whole or its end.
bool matches(const std::string& pattern, const std::string& name);

/// The program may do as it likes in that folder, as with its drafts. For any thread.
void allow(const std::string& folder);
/// Whether the name lies in such a folder.
bool is_allowed(std::string_view name);

/// Whether a sanitizer writes its reports there. This uses no heap, whose lock that may hold.
bool is_sanitizers(std::string_view path);

struct Change {
  Deed deed;
  bool follows_link;
  int folder;
  const char* path;  ///< Empty if `folder` is the file.
  int flags = 0;     ///< Of an opening.
};

/// The line that refuses it, or an empty one.
std::string refusal_of(const Change& change);
std::string explain_change(std::string_view verb, const std::string& name);

/// Libraries ask about the machine by a few commands, and do without the answer if those cannot be
/// started. So these fail, and the program goes on.
bool is_inquiry(const char* const* words);
/// Uses no heap, since a child of vfork() shares that.
void explain_command(const char* path, const char* const* words, char* line, std::size_t room);

}  // namespace bellows::node::fence
