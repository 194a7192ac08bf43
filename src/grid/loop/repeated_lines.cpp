#include "grid/loop/repeated_lines.hpp"

#include <cctype>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "base/hash.hpp"
#include "wire/output.hpp"

namespace bellows::grid {
namespace {

/// Of its letters, but for one that follows a digit, as an exponent's does.
std::uint64_t hash_of_words(std::string_view line) {
  std::string words;
  unsigned char before = ' ';
  for (const unsigned char letter : line) {
    if ((std::isalpha(letter) != 0 || letter > 127) && std::isdigit(before) == 0)
      words += static_cast<char>(letter);
    before = letter;
  }
  return hash_bytes(words);
}

/// Nothing for a replacement.
std::optional<std::uint64_t> hash_of_log(std::string_view record) {
  const wire::Event event = wire::event_of(record);
  if (event.event() == wire::kValue) return hash_bytes(event.name(), 2);
  if (event.event() != wire::kAppend) return std::nullopt;
  return hash_bytes(event.file(), 1);
}

}  // namespace

void note_line(std::string_view line, wire::Trail::Lines& noted) {
  noted.add_hashes(hash_bytes(line));
  noted.add_words(hash_of_words(line));
}

std::vector<std::string> new_lines(const std::vector<std::string>& lines,
                                   const wire::Trail::Lines& noted) {
  std::multiset<std::uint64_t> unmatched(noted.hashes().begin(), noted.hashes().end());
  std::map<std::uint64_t, int> surplus;
  for (const std::uint64_t words : noted.words()) --surplus[words];
  for (const std::string& line : lines) ++surplus[hash_of_words(line)];
  std::vector<std::string> fresh;
  for (const std::string& line : lines) {
    if (!unmatched.extract(hash_bytes(line)) && surplus[hash_of_words(line)] > 0)
      fresh.push_back(line);
  }
  return fresh;
}

void note_record(std::string_view record, wire::Trail::Lines& noted) {
  if (const auto hash = hash_of_log(record)) noted.add_hashes(*hash);
}

std::vector<std::string> new_records(std::vector<std::string> records,
                                     const wire::Trail::Lines& noted,
                                     const std::set<std::uint64_t>& owed) {
  std::multiset<std::uint64_t> unmatched(noted.hashes().begin(), noted.hashes().end());
  std::vector<std::string> fresh;
  for (std::string& record : records) {
    const auto hash = hash_of_log(record);
    const wire::Event event = wire::event_of(record);
    if (!hash || owed.contains(event.draft()) || !unmatched.extract(*hash)) {
      fresh.push_back(std::move(record));
    } else if (event.has_waited()) {
      // Nor is the history to wait for it.
      std::erase_if(fresh, [&](auto& one) { return wire::event_of(one).draft() == event.draft(); });
    }
  }
  return fresh;
}

}  // namespace bellows::grid
