#include "grid/user_code.hpp"

#include <google/protobuf/stubs/common.h>

#include <algorithm>

namespace bellows::grid {

std::string one_line(std::string_view text) {
  std::string line(text);
  std::ranges::replace(line, '\n', ' ');
  // A message with a string that is not UTF-8 would be refused by every node that received it.
  if (!google::protobuf::internal::IsStructurallyValidUTF8(line)) {
    std::ranges::replace_if(line, [](unsigned char byte) { return byte >= 0x80; }, '?');
  }
  return line;
}

void rethrow_from(const Call& call, const char* failed) {
  constexpr std::size_t kMaxMessageBytes = 1024;
  const std::string where = describe(call, failed);
  try {
    throw;
  } catch (const std::exception& error) {
    const std::string_view message = std::string_view(error.what()).substr(0, kMaxMessageBytes);
    throw ProgramError(kind_of(error), fmt::format("{}: {}", where, one_line(message)));
  } catch (...) {
    throw Error("{}: it threw something that is not a std::exception", where);
  }
}

ProgramError too_much_output(std::string_view who, std::size_t limit) {
  return beyond_limit(fmt::format(
      "{} emitted over {} MiB in one superstep: keep large results in fields or tile lists", who,
      limit >> 20));
}

void Output::emit(std::string_view text) {
  if (text.ends_with('\n')) text.remove_suffix(1);
  for (std::size_t from = 0; from <= text.size();) {
    const std::size_t to = std::min(text.find('\n', from), text.size());
    add(one_line(text.substr(from, to - from)));
    from = to + 1;
  }
}

void Output::add(std::string line) {
  bytes_ += line.size() + kLineOverheadBytes;
  if (bytes_ > kMaxOutputBytes) throw too_much_output("it");
  lines_.push_back(std::move(line));
}

}  // namespace bellows::grid
