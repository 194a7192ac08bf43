#include "wire/output.hpp"

#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/check.hpp"

namespace bellows::wire {

std::string as_line(const Event& record) {
  std::string line = "\n";
  record.AppendToString(&line);
  return line;
}

std::string line_of_value(std::string_view name, double value) {
  Event event;
  event.set_event(kValue);
  event.set_name(std::string(name));
  event.set_value(std::isnan(value) ? std::numeric_limits<double>::quiet_NaN() : value);
  return "\n=" + event.SerializeAsString();
}

Event event_of(std::string_view line) {
  Event event;
  if (line.starts_with('\n')) {
    line.remove_prefix(is_value(line) ? 2 : 1);
    BELLOWS_CHECK(event.ParseFromArray(line.data(), static_cast<int>(line.size())));
  } else {
    event.set_event("output");
    event.set_text(std::string(line));
  }
  return event;
}

std::string_view flaw_of_file_name(std::string_view name) {
  constexpr std::size_t kMostBytes = 1024;
  constexpr std::size_t kMostBytesInPart = 200;  // Leaves room for a temporary file's suffix.
  if (name.empty()) return "it is empty";
  if (name.size() > kMostBytes) return "it is over 1024 bytes long";
  if (name.starts_with('/')) return "it begins with '/'";
  if (std::ranges::any_of(name, [](unsigned char byte) { return byte < ' '; }))
    return "it has a control character";
  if (!google::protobuf::internal::IsStructurallyValidUTF8(std::string(name)))
    return "it is not UTF-8";
  for (std::size_t from = 0; from <= name.size();) {
    const std::string_view part = name.substr(from, name.find('/', from) - from);
    if (part.empty() || part == "." || part == "..") return "a part of it is empty, '.' or '..'";
    if (part.size() > kMostBytesInPart) return "a part of it is over 200 bytes long";
    from += part.size() + 1;
  }
  return "";
}

}  // namespace bellows::wire
