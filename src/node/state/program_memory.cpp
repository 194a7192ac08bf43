#include "node/state/program_memory.hpp"

#include <algorithm>
#include <cstring>
#include <iterator>
#include <optional>
#include <thread>

#include "base/check.hpp"
#include "node/state/verdicts.hpp"

namespace bellows::node {
namespace {

constexpr Address kWordBytes = sizeof(Address);

/// Any word that holds an address within a block is taken for a pointer to it. But Fortran's
/// statements leave the addresses of their units in frames.
void follow_pointers(heap::Census& census, const Variable& variable, std::vector<Range>& found) {
  const auto scan = [&](const Range& range) {
    const bool is_frame = range.pointer == 0 && variable.kind == Variable::Kind::kOfMain;
    for (Address at = (range.begin + kWordBytes - 1) & -kWordBytes; at + kWordBytes <= range.end;
         at += kWordBytes) {
      const Address word = word_at(at);
      if (is_frame && heap::is_by_fortran(word)) continue;
      if (const auto block = census.claim(word))
        found.push_back({block->begin, block->end, range.pointer != 0 ? range.pointer : at});
    }
  };
  std::size_t next = found.size();
  scan({variable.begin, variable.end});
  while (next < found.size()) scan(Range(found[next++]));
}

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
    return std::ranges::any_of(unchecked, [&](const std::string& name) {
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
  heap::Census census;
  std::vector<Range> ranges;
  for (const Variable& one : vouched_) follow_pointers(census, one, ranges);
  ranges.clear();
  for (const Variable& one : frozen_) {
    follow_pointers(census, one, ranges);
    ranges.push_back({one.begin, one.end});
  }
  follow_pointers(census, {.begin = address_of(&definition_), .end = address_of(&definition_ + 1)},
                  ranges);
  remove_overlaps(ranges);
  return ranges;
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
