#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace bellows::node {

/// Ends the name of the file, beside a log, for lines that may be either records or closing ones.
inline constexpr const char* kLeftOutEnding = ".left-out";

/// The same for closing texts that differ only in their numbers, and for binary ones of one length.
std::uint32_t footer_hash(std::string_view footer);

/// What the code after run() adds to a log may be records from a buffer of the program's, and then
/// closing lines, which only the job's last process may write. Gives the records. A line is taken
/// for one if it differs only in its numbers from another there, or from one of the log's last.
/// So is a row of numbers. At least `closing_lines` are left out.
std::string_view records_among(std::string_view added, const std::string& log,
                               std::size_t closing_lines);

}  // namespace bellows::node
