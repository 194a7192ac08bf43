#pragma once

#include <string>
#include <string_view>

#include "wire/record.pb.h"

// A program's output is of two kinds: the lines that it emits, and records of the files that it
// writes. Both travel as lines until they become events. An emitted line has no line break, so a
// record begins with one.
namespace bellows::wire {

inline constexpr const char* kAppend = "append";
inline constexpr const char* kReplace = "replace";

inline bool is_file_record(const Event& event) {
  return event.event() == kAppend || event.event() == kReplace;
}

inline bool is_output(const Event& event) {
  return event.event() == "output" || is_file_record(event);
}

inline bool is_file_record(std::string_view line) {
  return line.starts_with('\n');
}

std::string as_line(const Event& record);

/// Of a line of either kind. It has no time or step yet.
Event event_of(std::string_view line);

/// Why no file may have that name. Empty if one may.
std::string_view flaw_of_file_name(std::string_view name);

}  // namespace bellows::wire
