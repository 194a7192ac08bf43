#include "node/state/latch_search.hpp"

#include <algorithm>
#include <optional>

namespace bellows::node {
namespace {

using Trial = Reference::Trial;
using WordChanges = std::vector<WordChange>;

constexpr std::size_t kMostFlags = 64;

bool has(const WordChanges& words, const WordChange& word) {
  return std::ranges::count(words, word) > 0;
}

/// It need not be valid without the rest of its object, as in a std::function.
bool is_address_in_object(const WordChange& word) {
  const Variable& variable = *word.piece.variable;
  return !variable.is_several && variable.bytes > sizeof(void*) && !word.is_of_one_byte() &&
         is_address(word.after);
}

class Search {
 public:
  Search(const Reference& reference, const WordChanges& earlier, const Bytes& input)
      : reference_(reference), earlier_(earlier), input_(input) {}

  std::vector<Latch> run() {
    copy_ = make_copy();
    if (!Reference::ask(copy_, question_, input_)) return {};
    pieces_ = Reference::changed_pieces(copy_);
    std::erase_if(pieces_, [](const Piece& piece) { return piece.variable->is_thread_local(); });
    for (const WordChange& word : earlier_) {
      const auto holds_it = [&](const Piece& piece) { return piece.holds(word.piece); };
      if (std::ranges::none_of(pieces_, holds_it)) pieces_.push_back(word.piece);
    }
    const std::optional<Trial> plain = try_with({});
    if (!plain) return {};
    WordChanges flags = without_tables(plain->plain_changes);
    std::erase_if(flags, is_address_in_object);
    flags.resize(std::min(flags.size(), kMostFlags));
    std::vector<Latch> latches;
    for (const WordChange& flag : flags) {
      if (!is_set_again(flag)) continue;
      if (const std::optional<Latch> latch = make_whole(flag, *plain)) latches.push_back(*latch);
    }
    return without_overlaps(std::move(latches));
  }

 private:
  Reference::Copy make_copy() const { return reference_.make_copy_with(earlier_); }

  std::optional<Trial> try_with(const Latch& latch) const {
    return Reference::try_with(make_copy(), question_, input_, latch, pieces_);
  }

  /// When it alone is taken back. What a flag guards is not, and must not travel without it.
  bool is_set_again(const WordChange& word) {
    if (!Reference::change(copy_, {word.reversed()})) {
      copy_ = make_copy();
      Reference::ask(copy_, question_, input_);
      Reference::change(copy_, {word.reversed()});
    }
    const auto again = Reference::ask(copy_, question_, input_, {}, {word.piece});
    Reference::change(copy_, {word});
    return again && !again->set.empty();
  }

  std::optional<Latch> make_whole(const WordChange& flag, const Trial& plain) const {
    Latch latch{flag};
    std::optional<Trial> trial = try_with(latch);
    if (!trial) return std::nullopt;
    for (const WordChange& word : plain.plain_changes) {
      if (word != flag && !has(trial->plain_changes, word)) latch.push_back(word);
    }
    if (latch.size() > 1) trial = try_with(latch);
    return trial && trial->footprint == plain.footprint ? std::optional(latch) : std::nullopt;
  }

  /// Those that share a word, such as a loop's index, can be set only as one.
  static std::vector<Latch> without_overlaps(std::vector<Latch> latches) {
    std::vector<Latch> apart;
    for (Latch& latch : latches) {
      std::erase_if(apart, [&](const Latch& other) {
        if (std::ranges::find_first_of(latch, other) == latch.end()) return false;
        latch.insert(latch.end(), other.begin(), other.end());
        return true;
      });
      apart.push_back(std::move(latch));
    }
    return apart;
  }

  const Reference& reference_;
  const WordChanges& earlier_;
  const Bytes& input_;
  const Reference::Question question_{reference_.loop(), Reference::kToSetUp};
  Reference::Copy copy_;  ///< It has made the decision.
  std::vector<Piece> pieces_;
};

}  // namespace

std::vector<Latch> find_latches(const Reference& reference, const WordChanges& earlier,
                                const Bytes& input) {
  return Search(reference, earlier, input).run();
}

bool is_bare_flag(const Reference& reference, const Reference::Question& question,
                  const Bytes& input, const WordChange& flag) {
  const auto plain = Reference::try_with(reference.make_copy(), question, input, {}, {});
  if (!plain) return false;
  const auto given = Reference::try_with(reference.make_copy(), question, input, {flag}, {});
  return given && given->footprint == plain->footprint;
}

}  // namespace bellows::node
