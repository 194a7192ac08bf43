#include "node/state/word_change.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <utility>

namespace bellows::node {
namespace {

std::uint64_t number_in(std::string_view bytes) {
  std::uint64_t number = 0;
  std::memcpy(&number, bytes.data(), bytes.size());
  return number;
}

}  // namespace

std::uint64_t WordChange::mask() const {
  std::uint64_t mask = 0;
  for (std::uint64_t byte = 0xff; byte != 0; byte <<= 8) {
    if (((before ^ after) & byte) != 0) mask |= byte;
  }
  return mask;
}

bool WordChange::changes(const Piece& byte) const {
  return piece.holds(byte) && (mask() >> 8 * (byte.offset - piece.offset) & 1) != 0;
}

bool WordChange::is_of_one_byte() const {
  return std::popcount(mask()) == 8;
}

bool WordChange::can_be_made() const {
  return ((number_in(piece.read()) ^ before) & mask()) == 0;
}

bool WordChange::is_lacked() const {
  const std::uint64_t now = number_in(piece.read());
  const std::uint64_t unmade = WordChange{piece, now, after}.mask() & mask();
  return unmade != 0 && ((now ^ before) & unmade) == 0;
}

[[gnu::no_sanitize("address", "thread")]] void WordChange::make() const {
  volatile std::byte* const bytes = const_cast<std::byte*>(piece.address());
  for (std::size_t nth = 0; nth < piece.bytes; ++nth) {
    if ((mask() >> 8 * nth & 1) != 0) bytes[nth] = static_cast<std::byte>(after >> 8 * nth);
  }
}

std::vector<WordChange> reversed(std::vector<WordChange> changes) {
  std::ranges::transform(changes, changes.begin(), &WordChange::reversed);
  return changes;
}

Bytes read_all(const std::vector<Piece>& pieces) {
  Bytes all;
  for (const Piece& piece : pieces) all += piece.read();
  return all;
}

std::vector<WordChange> changes_since(const std::vector<Piece>& pieces, const Bytes& before) {
  constexpr std::size_t kMostInAPiece = 32;
  std::vector<WordChange> changes;
  std::string_view rest = before;
  for (const Piece& piece : pieces) {
    const std::size_t most = changes.size() + kMostInAPiece;
    for (std::size_t at = 0; at < piece.bytes && changes.size() < most;) {
      const Piece word = Piece{piece.variable, piece.offset + at, piece.bytes - at}.first_word();
      const WordChange change{word, number_in(rest.substr(at, word.bytes)), number_in(word.read())};
      if (change.before != change.after) changes.push_back(change);
      at += word.bytes;
    }
    rest.remove_prefix(piece.bytes);
  }
  return changes;
}

std::vector<WordChange> without_tables(std::vector<WordChange> changes) {
  constexpr int kMostWords = 8;
  const auto whole_of = [](const WordChange& change) {
    constexpr std::size_t kBlockBytes = 128;
    const Piece& word = change.piece;
    return std::pair(word.variable, word.variable->is_several ? word.offset / kBlockBytes : 0);
  };
  std::map<std::pair<const Variable*, std::size_t>, int> words;
  for (const WordChange& change : changes) ++words[whole_of(change)];
  std::erase_if(changes, [&](const WordChange& one) { return words[whole_of(one)] > kMostWords; });
  return changes;
}

}  // namespace bellows::node
