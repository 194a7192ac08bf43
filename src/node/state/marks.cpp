#include "node/state/marks.hpp"

#include <sys/auxv.h>

#include <algorithm>
#include <utility>

#include "base/clock.hpp"
#include "base/hash.hpp"
#include "node/state/verdicts.hpp"
#include "protocol/core/tuning.hpp"

namespace bellows::node {
namespace {

/// Every cursor carries them, at about 25 bytes each.
constexpr int kMostMarks = 64;
/// A table that is filled entry by entry must not take all the room.
constexpr int kMostInAVariable = 8;
constexpr int kMostInSeveral = 32;
/// A stretch, and those that were made beyond its end.
constexpr std::size_t kMostEarly =
    2 * std::max(protocol::tuning::kStepsInStretch, protocol::tuning::kStepsInLongStretch);

/// Another build has its variables elsewhere.
std::uint64_t hash_of_build(const std::vector<Variable>& variables) {
  std::uint64_t hash = hash_bytes({reinterpret_cast<const char*>(getauxval(AT_PHDR)),
                                   getauxval(AT_PHNUM) * getauxval(AT_PHENT)});
  for (const Variable& variable : variables) hash = hash_bytes(variable.name, hash);
  return hash;
}

bool has_room(const wire::Setters& all, const wire::Mark& mark, const Variable& variable) {
  int in_variable = 0;
  for (const wire::Mark& other : all.marks()) {
    if (other.variable() != mark.variable()) continue;
    if (other.offset() == mark.offset() && other.after() == mark.after()) return false;
    ++in_variable;
  }
  return all.marks_size() < kMostMarks &&
         in_variable < (variable.is_several ? kMostInSeveral : kMostInAVariable);
}

}  // namespace

Marks::Marks(const Reference& reference, Changes& changes)
    : reference_(reference), changes_(changes), program_(hash_of_build(changes.variables())) {}

void Marks::pass_over(const Piece& byte) {
  const std::lock_guard lock(mutex_);
  passed_over_.insert(byte);
}

void Marks::collect_changed() {
  collected_ = changes_.count();
  const std::vector<Piece> pieces = changes_.take_newly_set();
  if (pieces.empty()) return;
  const std::optional<Bytes> first = Reference::read(reference_.make_copy(), pieces);
  if (!first) return;
  const std::vector<WordChange> words = without_tables(changes_since(pieces, *first));
  const std::lock_guard lock(mutex_);
  for (WordChange word : words) {
    if (!word.is_of_one_byte() && is_address(word.after)) continue;
    for (std::size_t nth = 0; nth < word.piece.bytes; ++nth) {
      if (passed_over_.contains({word.piece.variable, word.piece.offset + nth, 1}))
        word.after ^= (word.after ^ word.before) & std::uint64_t{0xff} << 8 * nth;
    }
    if (word.after != word.before) own_.push_back(word);
  }
}

wire::Mark Marks::mark_of(const WordChange& word) const {
  wire::Mark mark;
  mark.set_program(program_);
  mark.set_variable(word.piece.variable - changes_.variables().data());
  mark.set_offset(word.piece.offset);
  mark.set_before(word.before & word.mask());
  mark.set_after(word.after & word.mask());
  return mark;
}

// What has changed again is no latch. It may be a lock.
Bytes Marks::news() {
  const std::lock_guard lock(mutex_);
  if (own_.empty()) return {};
  wire::Setters all = heard_;
  std::erase_if(own_, [&](const WordChange& word) {
    const wire::Mark mark = mark_of(word);
    if (!word.reversed().can_be_made() || !has_room(all, mark, *word.piece.variable)) return true;
    *all.add_marks() = mark;
    return false;
  });
  all.mutable_marks()->DeleteSubrange(0, heard_.marks_size());
  return all.SerializeAsString();
}

Bytes Marks::encode() {
  const std::lock_guard lock(mutex_);
  return heard_.SerializeAsString();
}

bool Marks::hear_of(const wire::Setters& heard) {
  const std::vector<Variable>& variables = changes_.variables();
  const std::lock_guard lock(mutex_);
  const int known = heard_.marks_size();
  for (const wire::Mark& mark : heard.marks()) {
    if (mark.program() != program_ || mark.variable() >= variables.size()) continue;
    const Variable& variable = variables[mark.variable()];
    if (mark.offset() >= variable.bytes || !has_room(heard_, mark, variable)) continue;
    *heard_.add_marks() = mark;
    const std::size_t bytes = std::min(sizeof mark.after(), variable.bytes - mark.offset());
    fresh_.push_back({{&variable, mark.offset(), bytes}, mark.before(), mark.after()});
  }
  return heard_.marks_size() > known;
}

void Marks::check(const grid::LoopInput& input, const Results& results,
                  const std::function<void()>& meanwhile) {
  const std::lock_guard lock(deciding_);
  if (input.step > 0 && input.total.is_identity()) keep(input, results);
  compare(input, results, meanwhile);
}

void Marks::keep(const grid::LoopInput& input, const Results& results) {
  while (!early_.empty() && early_.back().step >= input.step) early_.pop_back();
  early_.push_back(
      {input.step, input.phase, Bytes(input.globals), Bytes(input.trail), input.chapters, results});
  if (early_.size() > kMostEarly) early_.pop_front();
}

void Marks::check_again(Step from) {
  const std::lock_guard lock(deciding_);
  for (const EarlyDecision& one : early_) {
    if (one.step >= from)
      compare({one.step, one.phase, one.globals, one.trail, {}, one.chapters}, one.results, [] {});
  }
}

void Marks::compare(const grid::LoopInput& input, const Results& results,
                    const std::function<void()>& meanwhile) {
  std::unique_lock lock(mutex_);
  if (!fresh_.empty()) copy_.reset();
  std::ranges::copy(std::exchange(fresh_, {}), std::back_inserter(suspects_));
  lock.unlock();
  const Seconds began = steady_seconds();
  if (suspects_.empty() || began < patience_.rests_until) return meanwhile();
  Reference::Copy copy = copy_ ? std::move(copy_) : reference_.make_copy_with(suspects_);
  const Bytes bytes = Reference::input_of(input);
  const auto answer = Reference::ask(copy, question_, bytes, {}, {}, meanwhile);
  const bool has_same_values = answer && answer->results.values == results.values;
  if (has_same_values && (answer->results == results || false_alarms_ >= kMostFalseAlarms)) {
    copy_ = std::move(copy);
    return patience_.note(true, began);
  }
  const bool is_explained = investigate(bytes);
  if (has_same_values && !is_explained) ++false_alarms_;
  patience_.note(has_same_values || is_explained, began);
}

std::optional<Results> Marks::ask(const std::vector<WordChange>& words, const Bytes& input) const {
  const auto answer = Reference::ask(reference_.make_copy_with(words), question_, input);
  return answer ? std::optional(answer->results) : std::nullopt;
}

// A timing in a line of output would not. Both kinds of copy are made alike, and so take as long.
bool Marks::always_give(const Bytes& input, const Results& plain, const Results& marked) const {
  constexpr int kRounds = 16;
  for (int round = 0; round < (plain.values == marked.values ? kRounds : 1); ++round) {
    if (ask(reversed(suspects_), input) != plain || ask(suspects_, input) != marked) return false;
  }
  return true;
}

// A lock gets a copy stuck. The flag or the key of a table spares the decision a store to it.
bool Marks::is_innocent(const WordChange& word, const Bytes& input,
                        const std::vector<SetByte>& set_without) const {
  std::vector<Piece> bytes;
  for (const SetByte& set : set_without) {
    if (word.changes(set.byte)) return true;
    if (set.byte.variable == word.piece.variable && set.content == Content::kPlain)
      bytes.push_back(set.byte);
  }
  const auto with = Reference::ask(reference_.make_copy_with({word}), question_, input, {}, bytes);
  return !with || (with->results != Results{} && with->set.size() < bytes.size());
}

// Gives whether it has cleared a suspect.
bool Marks::investigate(const Bytes& input) {
  std::vector<Piece> pieces(suspects_.size());
  std::ranges::transform(suspects_, pieces.begin(), &WordChange::piece);
  const auto plain = Reference::ask(reference_.make_copy(), question_, input, {}, pieces);
  if (!plain || plain->results == Results{}) return false;
  std::erase_if(suspects_, [&](const auto& word) { return is_innocent(word, input, plain->set); });
  const std::optional<Results> marked = ask(suspects_, input);
  if (!marked || marked == plain->results || !always_give(input, plain->results, *marked))
    return suspects_.size() < pieces.size();
  std::vector<const Variable*> all;
  std::vector<const Variable*> decisive;
  for (const WordChange& word : suspects_) {
    all.push_back(word.piece.variable);
    if (ask({word}, input) != plain->results) decisive.push_back(word.piece.variable);
  }
  throw depends_on_kernels(decisive.empty() ? all : decisive);
}

}  // namespace bellows::node
