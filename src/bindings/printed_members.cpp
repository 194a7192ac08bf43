// Finds the padding of a struct in C, which clang cannot be asked for. But it prints any struct
// through a function of ours, so a bit is a member's if what is printed changes with it.
// See bellows/detail/c_padding.h.

#include <algorithm>
#include <array>
#include <climits>
#include <cstdarg>
#include <cstddef>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "bellows/bellows.h"

namespace {

/// With any one bit flipped it makes no real a denormal, which a processor may take for zero.
constexpr std::byte kFilling{0x3f};
constexpr std::size_t kBytesOfLongDouble = 10;
constexpr auto kFormsOfInts =
    std::to_array<std::string_view>({"%d", "%u", "%hd", "%hu", "%hhd", "%hhu"});
constexpr auto kFormsOfWords = std::to_array<std::string_view>(
    {"%ld", "%lu", "%lld", "%llu", "%zd", "%zu", "%td", "%jd", "%ju", "%p", "%s", "%.32s"});

template <class Value>
void append(std::string& text, Value value, std::size_t bytes = sizeof(Value)) {
  text.append(reinterpret_cast<const char*>(&value), bytes);
}

}  // namespace

struct bellows_padding_search {
  std::span<std::byte> record;
  /// An array is printed only by its address, so all from there on may be values.
  std::size_t end = record.size();
  std::vector<std::byte> mask = std::vector<std::byte>(record.size());
  std::string printed{};
  std::string usual{};
  std::size_t rounds = 0;  ///< The first flips no bit.
};

bellows_padding_search* bellows_begin_padding_search(void* record, size_t bytes) {
  auto* const search = new bellows_padding_search{{static_cast<std::byte*>(record), bytes}};
  std::ranges::fill(search->record, kFilling);
  return search;
}

void bellows_print_member(bellows_padding_search* search, const char* format, ...) {
  const std::string_view text = format;
  va_list rest;
  va_start(rest, format);
  for (auto at = text.find('%'); at != text.npos; at = text.find('%', at + 1)) {
    const std::string_view form = text.substr(at, text.find_first_of("dufsp", at) + 1 - at);
    if (at > 0 && text[at - 1] == '*') {
      const auto* const member = va_arg(rest, const std::byte*);
      search->end = std::min<std::size_t>(search->end, member - search->record.data());
    } else if (form == "%Lf") {
      append(search->printed, va_arg(rest, long double), kBytesOfLongDouble);
    } else if (form == "%f") {
      append(search->printed, va_arg(rest, double));
    } else if (std::ranges::count(kFormsOfWords, form) > 0) {
      append(search->printed, va_arg(rest, std::size_t));
    } else if (std::ranges::count(kFormsOfInts, form) > 0) {
      append(search->printed, va_arg(rest, int));
    } else {  // Such as a vector. It does not tell where it lies.
      search->end = 0;
      break;
    }
  }
  va_end(rest);
}

bool bellows_go_on_with_padding_search(bellows_padding_search* search) {
  const auto bit_of = [](std::size_t nth) { return std::byte{1} << nth % CHAR_BIT; };
  if (search->rounds == 0) {
    search->usual = search->printed;
  } else {
    const std::size_t last = search->rounds - 1;
    search->record[last / CHAR_BIT] = kFilling;
    if (search->printed != search->usual) search->mask[last / CHAR_BIT] |= bit_of(last);
  }
  search->printed.clear();
  if (const std::size_t next = search->rounds++; next / CHAR_BIT < search->end) {
    search->record[next / CHAR_BIT] ^= bit_of(next);
    return true;
  }
  std::ranges::fill(search->record, ~std::byte{});
  std::copy_n(search->mask.begin(), search->end, search->record.begin());
  delete search;
  return false;
}
