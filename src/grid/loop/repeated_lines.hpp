#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "wire/trail.pb.h"

// An amended program emits again what the earlier one emitted after its last superstep. The trail
// notes those lines, so that the history has each only once.
namespace bellows::grid {

void note_line(std::string_view line, wire::Trail::Lines& noted);

/// Those of `lines` that are not among the `noted`. One that differs only in its numbers is among
/// them, as when "5 of 5" has become "5 of 8", unless there are now more lines with its words.
std::vector<std::string> new_lines(const std::vector<std::string>& lines,
                                   const wire::Trail::Lines& noted);

/// The same for the records of files. The first appends to a log stand for as many that are noted,
/// whatever their bytes. A replacement is always new, and so is a draft that the earlier program
/// has left `owed`.
void note_record(std::string_view record, wire::Trail::Lines& noted);
std::vector<std::string> new_records(std::vector<std::string> records,
                                     const wire::Trail::Lines& noted,
                                     const std::set<std::uint64_t>& owed);

}  // namespace bellows::grid
