#include "node/state/word_change.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <utility>

#include "node/state/byte_trace.hpp"

namespace bellows::node {
namespace {

std::uint64_t number_in(std::string_view bytes) {
  std::uint64_t number = 0;
  std::memcpy(&number, bytes.data(), bytes.size());
  return number;
}

std::uint64_t first_number_in(const Piece& piece) {
  return number_in((piece.bytes > sizeof(std::uint64_t) ? piece.first_word() : piece).read());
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
  return piece.holds(byte) && (mask() >> 8 * ((byte.offset - piece.offset) % 8) & 1) != 0;
}

bool WordChange::is_of_one_byte() const {
  return std::popcount(mask()) == 8;
}

bool WordChange::can_be_made() const {
  return ((first_number_in(piece) ^ before) & mask()) == 0;
}

bool WordChange::is_lacked() const {
  const std::uint64_t now = first_number_in(piece);
  const std::uint64_t unmade = WordChange{piece, now, after}.mask() & mask();
  return unmade != 0 && ((now ^ before) & unmade) == 0;
}

[[gnu::no_sanitize("address", "thread")]] void WordChange::make() const {
  volatile std::byte* const bytes = const_cast<std::byte*>(piece.address());
  for (std::size_t nth = 0; nth < piece.bytes; ++nth) {
    if ((mask() >> nth % 8 * 8 & 1) != 0) bytes[nth] = static_cast<std::byte>(after >> nth % 8 * 8);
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

// Half of a word at either end may be a constant beside the table. Only a number of eight bytes,
// such as 3.0, is taken to change in its upper half alone.
std::vector<WordChange> runs_since(const Piece& piece, const Bytes& before) {
  constexpr std::size_t kMostRuns = 4;
  constexpr std::size_t kWord = sizeof(std::uint64_t);
  std::vector<WordChange> runs;
  for (std::size_t at = piece.first_word().bytes % kWord; at + kWord <= piece.bytes; at += kWord) {
    const Piece word{piece.variable, piece.offset + at, kWord};
    const WordChange change{word, number_in({&before[at], kWord}), number_in(word.read())};
    if (change.before == change.after || is_address(change.after)) continue;
    Piece* const last = runs.empty() ? nullptr : &runs.back().piece;
    const std::size_t bytes = change.mask() >> 32 == 0 ? kWord / 2 : kWord;
    if (last != nullptr && word.offset - last->offset - last->bytes < kWord) {
      last->bytes = word.offset + bytes - last->offset;
    } else if (word.offset == 0 || static_cast<std::uint32_t>(change.mask()) != 0) {
      runs.push_back(change);
    } else {
      runs.push_back({{word.variable, word.offset + kWord, 0}});
    }
    if (runs.back().piece.offset == word.offset) runs.back() = change;
  }
  std::erase_if(runs, [](const WordChange& run) { return !run.is_run(); });
  std::ranges::stable_sort(runs, std::greater(), [](const auto& run) { return run.piece.bytes; });
  runs.resize(std::min(runs.size(), kMostRuns));
  return runs;
}

std::vector<WordChange> without_tables(std::vector<WordChange> changes) {
  const auto whole_of = [](const WordChange& change) {
    constexpr std::size_t kBlockBytes = 128;
    const Piece& word = change.piece;
    return std::pair(word.variable, word.variable->is_several ? word.offset / kBlockBytes : 0);
  };
  std::map<std::pair<const Variable*, std::size_t>, int> words;
  for (const WordChange& change : changes) ++words[whole_of(change)];
  std::erase_if(changes,
                [&](const WordChange& one) { return words[whole_of(one)] > kMostPlainWords; });
  return changes;
}

}  // namespace bellows::node
