#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "wire/record.pb.h"

namespace bellows::store {

/// One line of JSON, without its newline. It starts with `{"t":`.
std::string event_json(const wire::Event& event);

/// Gives nothing if the line is not an event. Fields that this version does not know are skipped.
std::optional<wire::Event> parse_event(std::string_view line);

/// A JSON string, with its quotes. Bytes that are not UTF-8 become U+FFFD.
std::string json_string(const std::string& text);

/// With all its digits. JSON has no NaN or infinity, so those are strings.
std::string json_number(double value);

}  // namespace bellows::store
