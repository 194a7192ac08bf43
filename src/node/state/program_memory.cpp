#include "node/state/program_memory.hpp"

#include <algorithm>
#include <cstring>
#include <fstream>
#include <iterator>
#include <optional>
#include <thread>

#include "base/check.hpp"
#include "node/computation/sandbox.hpp"
#include "node/state/verdicts.hpp"

namespace bellows::node {
namespace {

constexpr Address kWordBytes = sizeof(Address);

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

  std::vector<Range> found;

 private:
  void scan(const Range& range, bool is_frame) {
    for (Address at = (range.begin + kWordBytes - 1) & -kWordBytes; at + kWordBytes <= range.end;
         at += kWordBytes) {
      const Address word = word_at(at);
      const auto block = is_frame && heap::is_by_fortran(word) ? std::nullopt : census_.claim(word);
      if (block) add({block->begin, block->end, range.pointer != 0 ? range.pointer : at});
    }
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
    constexpr std::uint64_t kPresentOrSwapped = std::uint64_t{3} << 62;
    std::ifstream pages("/proc/self/pagemap", std::ios::binary);
    pages.seekg(static_cast<std::streamoff>(part.begin / kPageBytes * sizeof(std::uint64_t)));
    for (Address page = part.begin; page < part.end; page += kPageBytes) {
      std::uint64_t bits = kPresentOrSwapped;
      pages.read(reinterpret_cast<char*>(&bits), sizeof bits);
      if ((bits & kPresentOrSwapped) != 0)
        to_scan_.push_back({page, std::min(page + kPageBytes, part.end), part.pointer});
    }
  }

  heap::Census census_;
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
    : definition_(definition), frames_(frame, top) {
  const auto is_vouched_for = [&](const Variable& variable) {
    return variable.kind == Variable::Kind::kUnchecked ||
           std::ranges::any_of(unchecked, [&](const std::string& name) {
             return !name.empty() && (name == variable.name || name == variable.library);
           });
  };
  std::vector<Variable> frames{{.kind = Variable::Kind::kOfMain, .begin = frame, .end = top}};
  if (std::ranges::any_of(unchecked, is_name_of_variable)) {
    std::ranges::copy_if(frames_.variables(), std::back_inserter(vouched_), is_vouched_for);
    for (const Variable& hole : vouched_) frames = cut_out(frames, hole);
  }
  for (const Variable& variable : find_variables())
    (is_vouched_for(variable) ? vouched_ : frozen_).push_back(variable);
  std::ranges::copy_if(frozen_, std::back_inserter(thread_locals_), &Variable::is_thread_local);
  frozen_.insert(frozen_.end(), frames.begin(), frames.end());
  refuse_values_of_main();
  if (heap::is_displaced() && std::ranges::count(unchecked, "malloc") == 0)
    throw Error("{}", explain_own_allocator());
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
  if (set != thread_locals_.end()) throw Error("{}", explain_value_of_main(*set));
}

std::vector<Range> ProgramMemory::find_ranges() const {
  Search search;
  for (const Variable& one : vouched_) search.follow(one);
  search.found.clear();
  for (const Variable& one : frozen_) {
    search.follow(one);
    search.found.push_back({one.begin, one.end});
  }
  search.follow({.begin = address_of(&definition_), .end = address_of(&definition_ + 1)});
  remove_overlaps(search.found);
  return std::move(search.found);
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

std::string ProgramMemory::explain(Address address, const Range& range) const {
  const Address place = range.pointer != 0 ? range.pointer : address;
  const auto find = [&](const std::vector<Variable>& all) -> std::optional<Variable> {
    const auto found = std::ranges::find_if(
        all, [&](const Variable& one) { return one.begin <= place && place < one.end; });
    return found != all.end() ? std::optional(*found) : std::nullopt;
  };
  std::optional<Variable> variable = find(frozen_);
  if (variable && variable->kind == Variable::Kind::kOfMain)
    variable = find(frames_.variables()).value_or(*variable);
  return explain_change(variable.value_or(Variable{.kind = Variable::Kind::kCaptured}),
                        range.pointer != 0);
}

}  // namespace bellows::node
