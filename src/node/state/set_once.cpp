#include "node/state/set_once.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "node/state/verdicts.hpp"

namespace bellows::node {
namespace {

/// Each holds a tile's input.
constexpr std::size_t kMostBuilds = 8;
constexpr int kTestsOfScratch = 4;
/// A decision runs the end of one iteration and the start of the next, which may be the last.
constexpr std::uint64_t kIterationsToWait = 2;

const SetByte* find_byte(const std::vector<SetByte>& set, const Piece& byte) {
  const auto found = std::ranges::find(set, byte, &SetByte::byte);
  return found == set.end() ? nullptr : &*found;
}

bool holds(const std::vector<SetByte>& set, const Piece& byte, char value) {
  const SetByte* const found = find_byte(set, byte);
  return found != nullptr && found->value == value;
}

}  // namespace

bool SetOnce::is_test_of(const BlindStore& store, const Call& call) const {
  return call.question.function != reference_.loop() ||
         (call.ends_round && call.round >= store.round + kIterationsToWait);
}

// The job may go back to before the build.
bool SetOnce::is_test_of(const Build& build, const Call& call) const {
  return call.question.function == reference_.loop() || call.round > build.round;
}

bool SetOnce::awaits(const Call& call) {
  const FunctionId function = call.question.function;
  const std::lock_guard lock(mutex_);
  const auto awaits_rebuild = [&](const Build& build) {
    return build.function == function && build.tile == call.tile && !build.is_tested &&
           is_test_of(build, call);
  };
  const auto awaits_test = [&](const auto& entry) {
    const auto& [key, store] = entry;
    return key.first == function && store.tests < kTestsOfScratch && is_test_of(store, call);
  };
  return std::ranges::any_of(builds_, awaits_rebuild) ||
         std::ranges::any_of(blind_stores_, awaits_test);
}

std::vector<Piece> SetOnce::doubted(const Call& call) {
  const std::lock_guard lock(mutex_);
  std::vector<Piece> bytes;
  for (const auto& [key, store] : blind_stores_) {
    if (key.first == call.question.function) bytes.push_back(key.second);
  }
  return bytes;
}

void SetOnce::judge(const Call& call, std::vector<SetByte> set, const Reference::Copy& copy) {
  test_blind_stores(call, set);
  std::erase_if(set, [](const SetByte& one) {
    const Variable& variable = *one.byte.variable;
    return one.content != Content::kPlain || variable.is_librarys || variable.is_thread_local();
  });
  compare_builds(call, set);
  look_for_blind_stores(call, std::move(set), copy);
}

void SetOnce::forget_kernels() {
  const std::lock_guard lock(mutex_);
  std::erase_if(builds_, [&](const Build& build) { return build.function != reference_.loop(); });
}

void SetOnce::compare_builds(const Call& call, const std::vector<SetByte>& set) {
  const FunctionId function = call.question.function;
  std::vector<Build> others;
  std::vector<SetByte> unheard_of = set;
  std::unique_lock lock(mutex_);
  for (Build& build : builds_) {
    if (build.function != function || build.tile != call.tile) continue;
    std::erase_if(unheard_of, [&](const SetByte& one) { return find_byte(build.set, one.byte); });
    if (build.input == call.input) continue;
    build.is_tested |= is_test_of(build, call);
    const auto differs = [&](const SetByte& one) {
      return find_byte(build.set, one.byte) && !holds(build.set, one.byte, one.value);
    };
    if (std::ranges::any_of(set, differs)) others.push_back(build);
  }
  if (call.saw_change && !unheard_of.empty())
    builds_.push_back({function, call.tile, call.round, call.input, set});
  if (builds_.size() > kMostBuilds) builds_.pop_front();
  lock.unlock();
  for (const Build& earlier : others) {
    if (const Variable* const variable = confirm(call, set, earlier))
      throw remembered_value(*variable);
  }
}

// A time or a process's id differs too, but not because the input does.
const Variable* SetOnce::confirm(const Call& call, const std::vector<SetByte>& set,
                                 const Build& earlier) const {
  std::vector<Piece> bytes;
  for (const SetByte& one : set) {
    if (find_byte(earlier.set, one.byte) && !holds(earlier.set, one.byte, one.value))
      bytes.push_back(one.byte);
  }
  const auto keep_those_that_recur = [&](const Bytes& input, const std::vector<SetByte>& values) {
    const auto again = Reference::ask(reference_.make_copy(), call.question, input, {}, bytes);
    for (const Piece& byte : std::vector(bytes)) {
      if (again && holds(again->set, byte, find_byte(values, byte)->value)) continue;
      std::erase_if(bytes, [&](const Piece& near) { return near.is_in_word_of(byte); });
    }
  };
  for (int repeats = 0; repeats < 2 && !bytes.empty(); ++repeats) {
    keep_those_that_recur(earlier.input, earlier.set);
    keep_those_that_recur(call.input, set);
  }
  return bytes.empty() ? nullptr : bytes.front().variable;
}

void SetOnce::test_blind_stores(const Call& call, const std::vector<SetByte>& set) {
  const std::lock_guard lock(mutex_);
  for (auto& [key, store] : blind_stores_) {
    const auto& [function, byte] = key;
    if (function != call.question.function || !is_test_of(store, call)) continue;
    if (std::ranges::count(call.asked, byte) == 0) continue;  // Another thread has just found it.
    if (!store.may_be_scratch || !holds(set, byte, store.value))
      throw remembered_value(*byte.variable);
    ++store.tests;
  }
}

void SetOnce::look_for_blind_stores(const Call& call, std::vector<SetByte> set,
                                    const Reference::Copy& copy) {
  const FunctionId function = call.question.function;
  const bool is_loop = function == reference_.loop();
  std::unique_lock lock(mutex_);
  std::erase_if(set, [&](const SetByte& one) {
    return std::ranges::any_of(blind_stores_, [&](const auto& entry) {
      return entry.first == std::pair(function, one.byte);
    });
  });
  lock.unlock();
  if (set.empty()) return;
  const std::vector<SetByte> blind = Reference::blind_stores(copy, call.question, call.input, set);
  // Had it been scratch, the function's first calls would have set it.
  const bool is_late = call.saw_change && call.round > first_rounds_[function];
  lock.lock();
  for (const SetByte& one : blind) {
    if (is_late && !is_loop) throw remembered_value(*one.byte.variable);
    blind_stores_.try_emplace({function, one.byte}, BlindStore{one.value, call.round, !is_late});
  }
}

}  // namespace bellows::node
