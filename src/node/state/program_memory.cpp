#include "node/state/program_memory.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <functional>
#include <iterator>
#include <optional>
#include <thread>

#include "base/check.hpp"
#include "node/computation/sandbox.hpp"
#include "node/state/verdicts.hpp"
#include "node/state/vouching.hpp"

namespace bellows::node {
namespace {

constexpr Address kWordBytes = sizeof(Address);

/// Whether the address that lies at `at` begins the descriptor of one of gfortran's arrays.
bool is_descriptor(Address at, Address end) {
  constexpr std::uint64_t kMostRank = 15;
  if (at + 4 * kWordBytes > end) return false;
  const std::uint64_t type = word_at(at + 3 * kWordBytes), rank = (type >> 32) & 0xff;
  return (type & 0xffffffff) == 0 && rank >= 1 && rank <= kMostRank && type >> 40 != 0 &&
         type >> 48 == 0;
}

/// The bytes of the array that is described there, unless it has gaps.
std::optional<Range> array_described_at(Address at, Address end) {
  const auto word = [&](Address nth) { return word_at(at + nth * kWordBytes); };
  if (!is_descriptor(at, end)) return std::nullopt;
  const Address rank = (word(3) >> 32) & 0xff, first_axis = 5;
  if (at + (first_axis + 3 * rank) * kWordBytes > end) return std::nullopt;
  Address items = 1, offset = 0;
  for (Address axis = first_axis; axis < first_axis + 3 * rank; axis += 3) {
    const Address stride = word(axis), lower = word(axis + 1), upper = word(axis + 2);
    if (stride != items || static_cast<std::int64_t>(upper - lower) < 0) return std::nullopt;
    items *= upper - lower + 1;
    offset -= lower * stride;
  }
  if (word(0) == 0 || word(1) != offset) return std::nullopt;
  return Range{.begin = word(0), .end = word(0) + items * word(2), .stands_alone = true};
}

/// Of the pages from `begin` to `end`. Linux gives only whole entries, which a stream would not ask
/// for.
void for_each_touched(Address begin, Address end, const std::function<void(Address)>& visit) {
  constexpr std::uint64_t kPresentOrSwapped = std::uint64_t{3} << 62;
  constexpr Address kPagesAtOnce = 512;
  const int file = open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC);
  std::array<std::uint64_t, kPagesAtOnce> entries{};
  for (Address page = begin, nth = 0; page < end; page += kPageBytes, ++nth) {
    const auto from = static_cast<off_t>(page / kPageBytes * sizeof(std::uint64_t));
    if (nth % kPagesAtOnce == 0 && pread(file, entries.data(), sizeof entries, from) <= 0)
      entries.fill(kPresentOrSwapped);
    if ((entries[nth % kPagesAtOnce] & kPresentOrSwapped) != 0) visit(page);
  }
  if (file >= 0) close(file);
}

/// Finds the blocks that variables lead to. Any word that holds an address within one is taken for
/// a pointer to it. But Fortran's statements leave the addresses of their units in frames.
class Search {
 public:
  void follow(const Variable& variable) {
    scan({variable.begin, variable.end}, variable.kind == Variable::Kind::kOfMain);
    while (!to_scan_.empty()) {
      const Range block = to_scan_.back();
      to_scan_.pop_back();
      scan(block, false);
    }
  }

  /// Takes in the program's blocks to which no plain pointer leads, as when an array is indexed
  /// from 1. But one that a library or a thread points to has been handed to that.
  void add_strays() {
    if (!census_.has_strays() || !claim_what_others_hold()) return;
    for (const Address stray : census_.strays()) {
      const auto block = census_.claim(stray);
      if (!block) continue;
      found.push_back({block->begin, block->end, block->begin});
      follow({.begin = block->begin, .end = block->end});
    }
  }

  std::vector<Range> found;

 private:
  void scan(const Range& range, bool is_frame) {
    for (Address at = (range.begin + kWordBytes - 1) & -kWordBytes; at + kWordBytes <= range.end;
         at += kWordBytes) {
      const Address word = word_at(at), owner = range.pointer != 0 ? range.pointer : at;
      const bool is_unit = is_frame && heap::is_by_fortran(word) && !is_descriptor(at, range.end);
      const auto block = is_unit ? std::nullopt : census_.claim(word);
      if (block) add({block->begin, block->end, owner});
      if (!knows_blocks_) add_array(array_described_at(at, range.end), owner);
    }
  }

  /// In a script that runs alone malloc() has no stand-in, but Fortran's arrays tell their own
  /// bounds.
  void add_array(std::optional<Range> array, Address owner) {
    const auto holds_it = [&](const Mapping& one) {
      return one.rights.starts_with("rw") && one.begin <= array->begin && array->end <= one.end;
    };
    if (!array || array->begin >= array->end || std::ranges::none_of(mappings_, holds_it) ||
        !arrays_.insert(array->begin).second)
      return;
    array->pointer = owner;
    to_scan_.push_back(found.emplace_back(*array));
  }

  /// A mapping may have parts with other rights, and be far larger than what has been touched.
  void add(const Range& block) {
    if (heap::owns(block.begin) || block.begin % kPageBytes != 0)
      return to_scan_.push_back(found.emplace_back(block));
    for (const Mapping& mapping : mappings_) {
      const Address begin = std::max(mapping.begin, block.begin);
      const Address end = std::min(mapping.end, block.end);
      if (begin >= end || !mapping.rights.starts_with('r')) continue;
      if (mapping.rights.starts_with("rw")) found.push_back({begin, end, block.pointer});
      if (mapping.name.empty() || mapping.rights.starts_with("rw"))
        add_touched({begin, end, block.pointer});
    }
  }

  void add_touched(const Range& part) {
    for_each_touched(part.begin, part.end, [&](Address page) {
      to_scan_.push_back({page, std::min(page + kPageBytes, part.end), part.pointer});
    });
  }

  /// Claims what the rest of the process points to, but for the stack of main(), which is full of
  /// old pointers. It reads copies, since another thread may unmap a page. False if it cannot.
  bool claim_what_others_hold() {
    const int memory = open("/proc/self/mem", O_RDONLY | O_CLOEXEC);
    if (memory < 0) return false;
    const std::size_t programs = found.size();
    std::array<Address, kPageBytes / kWordBytes> copy{};
    for (const Mapping& one : mappings_) {
      if (one.rights != "rw-p" || one.name == "[stack]" || heap::owns(one.begin)) continue;
      for_each_touched(one.begin, one.end, [&](Address page) {
        if (pread(memory, copy.data(), kPageBytes, static_cast<off_t>(page)) > 0)
          follow({.begin = address_of(copy.data()), .end = address_of(copy.data()) + kPageBytes});
      });
    }
    found.resize(programs);
    close(memory);
    return true;
  }

  heap::Census census_;
  const bool knows_blocks_ = heap::was_opened();
  std::set<Address> arrays_;
  const std::vector<Mapping> mappings_ = own_mappings();
  std::vector<Range> to_scan_;
};

/// Several symbols may name the same bytes.
void remove_overlaps(std::vector<Range>& ranges) {
  std::ranges::sort(ranges, {}, &Range::begin);
  Address reached = 0;
  for (Range& range : ranges) {
    range.begin = std::max(range.begin, reached);
    reached = std::max(reached, range.end);
  }
  std::erase_if(ranges, [](const Range& range) { return range.begin >= range.end; });
}

/// The stacks that the program has given to threads, and to this one's handlers of signals.
std::vector<heap::Block> find_stacks() {
  std::vector<heap::Block> stacks = heap::stacks();
  if (stack_t own{}; sigaltstack(nullptr, &own) == 0 && (own.ss_flags & SS_DISABLE) == 0)
    stacks.push_back({address_of(own.ss_sp), address_of(own.ss_sp) + own.ss_size});
  return stacks;
}

/// No page of it may be protected, since a fault there could not be handled. `ranges` are in order.
void leave_out(std::vector<Range>& ranges, heap::Block stack) {
  if (heap::owns(stack.begin))
    stack = {stack.begin & -kPageBytes, (stack.end + kPageBytes - 1) & -kPageBytes};
  const auto first = std::ranges::upper_bound(ranges, stack.begin, {}, &Range::end);
  const auto end = std::ranges::lower_bound(ranges, stack.end, {}, &Range::begin);
  std::vector<Range> rest;
  if (first < end && first->begin < stack.begin) rest.emplace_back(*first).end = stack.begin;
  if (first < end && end[-1].end > stack.end) rest.emplace_back(end[-1]).begin = stack.end;
  ranges.insert(ranges.erase(first, end), rest.begin(), rest.end());
  const auto after = std::ranges::lower_bound(ranges, stack.end, {}, &Range::begin);
  if (after != ranges.end()) after->stands_alone = true;
}

/// What is left of `variable` without the bytes of `hole`.
std::vector<Variable> cut_out(const std::vector<Variable>& variables, const Variable& hole) {
  std::vector<Variable> rest;
  for (const Variable& whole : variables) {
    rest.push_back(whole);
    if (hole.begin >= whole.end || hole.end <= whole.begin) continue;
    rest.back().end = std::max(hole.begin, whole.begin);
    rest.push_back(whole);
    rest.back().begin = std::min(hole.end, whole.end);
  }
  return rest;
}

}  // namespace

ProgramMemory::ProgramMemory(const grid::Definition& definition, Address frame, Address top,
                             std::span<const std::string> unchecked)
    : definition_(definition),
      frames_(frame, top),
      trusts_blocks_(std::ranges::count(unchecked, kUncheckedMalloc) > 0) {
  const auto is_vouched_for = [&](const Variable& variable) {
    return variable.kind == Variable::Kind::kUnchecked ||
           std::ranges::any_of(unchecked, [&](const std::string& word) {
             return is_called(variable, variable_in(word));
           });
  };
  const auto may_be_of_main = [](const std::string& word) {
    return is_name_of_variable(variable_in(word));
  };
  std::vector<Variable> frames{{.kind = Variable::Kind::kOfMain, .begin = frame, .end = top}};
  std::vector<Variable> named;
  if (std::ranges::any_of(unchecked, may_be_of_main)) {
    named = frames_.variables();
    std::ranges::copy_if(named, std::back_inserter(vouched_), is_vouched_for);
    for (const Variable& hole : vouched_) frames = cut_out(frames, hole);
  }
  for (const Variable& variable : find_variables())
    (is_vouched_for(variable) ? vouched_ : frozen_).push_back(named.emplace_back(variable));
  for (const std::string& word : unchecked) refuse_namesakes(word, named);
  std::ranges::copy_if(frozen_, std::back_inserter(thread_locals_), &Variable::is_thread_local);
  frozen_.insert(frozen_.end(), frames.begin(), frames.end());
  refuse_values_of_main();
  for (const Variable& one : lent_objects()) {
    const bool is_free =
        one.kind == Variable::Kind::kHandle && is_object_vouched_for(one.name, unchecked);
    (is_free ? vouched_ : frozen_).push_back(one);
  }
  if (heap::is_displaced() && !trusts_blocks_) throw Error("{}", explain_own_allocator());
}

// To copy such a value to the other threads would not do. It may say which thread this is, or that
// a library has been set up for it.
void ProgramMemory::refuse_values_of_main() const {
  if (thread_locals_.empty()) return;
  const auto is_set = [](const Variable& one) {
    return std::memcmp(reinterpret_cast<const void*>(one.begin),
                       reinterpret_cast<const void*>(one.on_this_thread()),
                       one.end - one.begin) != 0;
  };
  auto set = thread_locals_.end();
  std::thread([&] { set = std::ranges::find_if(thread_locals_, is_set); }).join();
  if (set != thread_locals_.end()) throw Error("{}", explain_value_of_main(*set, word_for(*set)));
}

std::vector<Range> ProgramMemory::find_ranges() const {
  Search search;
  for (const Variable& one : vouched_) search.follow(one);
  search.found.clear();
  for (const Variable& one : frozen_) {
    const bool is_object = one.kind == Variable::Kind::kObject;
    if (!is_object) search.follow(one);
    if (one.kind == Variable::Kind::kHandle) continue;
    search.found.push_back({.begin = one.begin,
                            .end = one.end,
                            .is_scratch = one.kind == Variable::Kind::kScratch,
                            .stands_alone = is_object});
  }
  search.follow({.begin = address_of(&definition_), .end = address_of(&definition_ + 1)});
  if (!trusts_blocks_) search.add_strays();
  remove_overlaps(search.found);
  for (const heap::Block& stack : find_stacks()) leave_out(search.found, stack);
  return std::move(search.found);
}

// The system may write to a variable that is vouched for, and a sanitizer to anything beside one.
std::set<Address> ProgramMemory::find_edges() const {
  std::set<Address> edges;
  if (heap::has_sanitizer()) return edges;
  const auto ends_of = [](const Variable& one) {
    return std::array{one.begin & -kPageBytes, (one.end - 1) & -kPageBytes};
  };
  for (const Variable& one : frozen_) {
    if (one.is_thread_local() || one.begin >= one.end || one.kind == Variable::Kind::kObject ||
        one.kind == Variable::Kind::kHandle)
      continue;
    for (const Address page : ends_of(one)) edges.insert(page);
  }
  for (const Variable& one : vouched_) {
    if (one.kind == Variable::Kind::kHandle) continue;
    for (const Address page : ends_of(one)) edges.erase(page);
  }
  for (const Variable& one : frozen_) {
    if (one.kind == Variable::Kind::kScratch) edges.insert(one.begin & -kPageBytes);
  }
  for (const heap::Block& stack : find_stacks()) {
    for (const Address page : ends_of({.begin = stack.begin, .end = stack.end})) edges.erase(page);
  }
  return edges;
}

std::vector<Range> ProgramMemory::find_thread_locals() const {
  std::vector<Range> ranges;
  for (const Variable& one : thread_locals_)
    ranges.push_back({one.on_this_thread(), one.on_this_thread() + (one.end - one.begin)});
  remove_overlaps(ranges);
  return ranges;
}

Address ProgramMemory::on_main_thread(Address address) const {
  for (const Variable& variable : thread_locals_) {
    const Address offset = address - variable.on_this_thread();
    if (offset < variable.end - variable.begin) return variable.begin + offset;
  }
  return address;
}

Variable ProgramMemory::owner_of(Address address, const Range& range) const {
  const Address place = range.pointer != 0 ? range.pointer : address;
  const auto find = [&](const std::vector<Variable>& all) -> std::optional<Variable> {
    const auto found = std::ranges::find_if(
        all, [&](const Variable& one) { return one.begin <= place && place < one.end; });
    return found != all.end() ? std::optional(*found) : std::nullopt;
  };
  if (heap::owns(place)) return {.kind = Variable::Kind::kBlock};
  std::optional<Variable> variable = find(frozen_);
  if (variable && variable->kind == Variable::Kind::kOfMain)
    variable = find(frames_.variables()).value_or(*variable);
  return variable.value_or(Variable{.kind = Variable::Kind::kCaptured});
}

std::string ProgramMemory::word_for(const Variable& variable) const {
  std::vector<Variable> all = frames_.variables();
  all.insert(all.end(), frozen_.begin(), frozen_.end());
  all.insert(all.end(), vouched_.begin(), vouched_.end());
  return node::word_for(variable, all);
}

std::vector<Variable>& lent_objects() {
  static auto* const objects = new std::vector<Variable>;
  return *objects;
}

}  // namespace bellows::node
