#pragma once

#include <string>
#include <string_view>

#include "wire/record.pb.h"

// A program's output is of three kinds: the lines that it emits, records of the files that it
// writes, and the values that it records. All travel as lines until they become events. An emitted
// line has no line break, so the others begin with one.
namespace bellows::wire {

inline constexpr const char* kAppend = "append";
inline constexpr const char* kReplace = "replace";
inline constexpr const char* kValue = "value";
/// Of a loop's draft that is not closed at its first superstep, and of one such that never is.
inline constexpr const char* kDraftWaits = "draft_waits";
inline constexpr const char* kDraftUnused = "draft_unused";

inline bool is_file_record(const Event& event) {
  return event.event() == kAppend || event.event() == kReplace;
}

inline bool is_output(const Event& event) {
  return event.event() == "output" || event.event() == kValue || is_file_record(event) ||
         event.has_draft();
}

/// No serialised Event begins with '='.
inline bool is_value(std::string_view line) {
  return line.starts_with("\n=");
}

inline bool is_file_record(std::string_view line) {
  return line.starts_with('\n') && !is_value(line);
}

std::string as_line(const Event& record);
std::string line_of_value(std::string_view name, double value);

/// Of a line of any kind. It has no time or step yet.
Event event_of(std::string_view line);

/// Why no file may have that name. Empty if one may.
std::string_view flaw_of_file_name(std::string_view name);

}  // namespace bellows::wire
