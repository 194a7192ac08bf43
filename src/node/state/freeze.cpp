#include "node/state/freeze.hpp"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cctype>
#include <cerrno>
#include <iterator>
#include <list>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "grid/slip.hpp"
#include "grid/user_code.hpp"
#include "hdf5/sharing.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/sandbox.hpp"
#include "node/computation/watched_call.hpp"
#include "node/state/imports.hpp"
#include "node/state/memory_watch.hpp"
#include "node/state/verdicts.hpp"
#include "node/state/vouching.hpp"

namespace bellows::node {
namespace {

/// Of processor time for one trial, and of waiting after which no more are begun.
constexpr Seconds kLongestTrial = 1;
constexpr Seconds kLongestTrials = 4;

Address top_of_main = 0;
Address frame_of_run = 0;
bool is_on_main = true;
const grid::Definition* programs_definition = nullptr;

MemoryWatch* prepared = nullptr;
/// It stays after a thaw, for faults that are on their way.
std::atomic<MemoryWatch*> in_force = nullptr;
struct sigaction earlier_handler{};

void on_fault(int number, siginfo_t* info, void* context) {
  if (take_fault(*info, context)) return;
  if ((earlier_handler.sa_flags & SA_SIGINFO) != 0)
    return earlier_handler.sa_sigaction(number, info, context);
  sigaction(number, &earlier_handler, nullptr);
  if (info->si_code <= 0) std::raise(number);  // A true fault comes again by itself.
}

void prepare(std::span<const std::string> unchecked) {
  BELLOWS_CHECK(programs_definition != nullptr);
  const Inside inside;
  if (top_of_main != 0 && !is_on_main && std::ranges::count(unchecked, kUncheckedMain) == 0)
    throw Error("{}", explain_other_thread());
  const Address top = is_on_main ? std::max(top_of_main, frame_of_run) : frame_of_run;
  static auto* const all = new std::list<MemoryWatch>;  // Preflights have one of their own.
  prepared = &all->emplace_back(*programs_definition, frame_of_run, top, unchecked);
}

void protect() {
  struct sigaction action{};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  struct sigaction earlier{};
  sigaction(SIGSEGV, &action, &earlier);
  if (earlier.sa_sigaction != on_fault) earlier_handler = earlier;
  in_force = prepared;
  writing_watch = [](const void* place, std::size_t bytes) {
    if (MemoryWatch* const watch = in_force.load(std::memory_order_acquire))
      watch->before_writing(address_of(place), address_of(place) + bytes);
  };
  prepared->freeze();
}

void thaw() {
  grid::memory_watch = nullptr;
  if (in_force != nullptr) prepared->thaw();
}

/// Another thread may have held a lock.
void thaw_in_fork() {
  thaw();
  in_force = nullptr;
}

}  // namespace

void begin_main(const void* top) {
  top_of_main = address_of(top);
}

std::shared_ptr<const grid::Definition> end_main(std::shared_ptr<const grid::Definition> definition,
                                                 const void* frame) {
  heap::close();
  frame_of_run = address_of(frame);
  is_on_main = gettid() == getpid();
  programs_definition = definition.get();
  auto* const same = new grid::Definition(*definition);
  const auto refer = [](auto& function, const auto& original) {
    if (original) function = std::cref(original);
  };
  for (std::size_t nth = 0; nth < same->phases.size(); ++nth)
    refer(same->phases[nth].kernel, definition->phases[nth].kernel);
  for (std::size_t nth = 0; nth < same->starts.size(); ++nth)
    refer(same->starts[nth], definition->starts[nth]);
  for (std::size_t nth = 0; nth < same->edges.size(); ++nth)
    refer(same->edges[nth].function, definition->edges[nth].function);
  refer(same->loop, definition->loop);
  return {same, [keep = std::move(definition)](const grid::Definition* one) { delete one; }};
}

Freeze::Freeze(std::span<const std::string> unchecked) {
  prepare(unchecked);
  // The program may call the very HDF5 with which the runtime lays out snapshots and reads inputs.
  const Imports imports = find_imports();
  hdf5::must_be_alone = imports.closes_hdf5 || !hdf5::is_thread_safe();
  if (imports.has_other_locks) prepared->note_other_locks();
  pthread_atfork(nullptr, nullptr, thaw_in_fork);
  protect();
  grid::memory_watch = prepared;
}

Freeze::~Freeze() {
  thaw();
}

// The sandbox only says where the change is, since naming a variable may mean reading files.
void try_freeze(std::span<const std::string> unchecked, std::span<const Trial> trials) {
  prepare(unchecked);
  const Seconds until = steady_seconds() + kLongestTrials;
  for (const Trial& trial : trials) {
    if (steady_seconds() > until) return;
    const auto run = [&]() noexcept {
      protect();
      std::string thrown;
      try {
        trial.run();
      } catch (const Error& error) {
        if (grid::kind_of(error) == wire::Fault::BREACH) thrown = error.what();
      }
      Words words{prepared->find_change().value_or(0)};
      words.insert(words.end(), thrown.begin(), thrown.end());
      return words;
    };
    Sandbox sandbox(kLongestTrial, Sight{.is_only_compared = true});
    if (sandbox.is_inside()) sandbox.leave(run());
    const Words words = sandbox.wait(kLongestTrials).value_or(Words{0});
    if (const std::string line = sandbox.refusal(); !line.empty())
      throw Error("in {}{} {}", trial.code, trial.code.ends_with(',') ? "" : ",", line);
    if (words[0] != 0)
      throw Error("{} failed on a probe tile: {}", trial.code, prepared->explain(words[0]));
    if (words.size() > 1) throw Error("{}", std::string(words.begin() + 1, words.end()));
  }
}

void refuse_change(const std::string& variable) {
  const MemoryWatch* const watch = in_force;
  if (watch == nullptr || watch->is_vouched_for(variable)) return;
  const Variable object{.kind = Variable::Kind::kObject, .name = variable};
  throw grid::breach(explain_change(object, word_for(object, {}), false));
}

bool is_vouched_for(const std::string& variable) {
  const MemoryWatch* const watch = in_force;
  return watch == nullptr || watch->is_vouched_for(variable);
}

void note_object(const std::string& name, const void* place, std::size_t bytes) {
  lent_objects().push_back(
      {Variable::Kind::kObject, name, address_of(place), address_of(place) + bytes});
}

void note_handle(const std::string& name, const void* place, std::size_t bytes) {
  if (!heap::was_opened()) return;
  note_object(name, place, bytes);
  lent_objects().back().kind = Variable::Kind::kHandle;
}

// A word in capitals is most likely also meant for the environment.
std::vector<std::string> words_for_variables(std::span<const std::string> unchecked) {
  std::vector<std::string> words;
  std::ranges::copy_if(unchecked, std::back_inserter(words), [](const std::string& word) {
    return variable_in(word) == word && is_name_of_variable(word) &&
           std::ranges::any_of(word, [](unsigned char one) { return std::islower(one) != 0; });
  });
  if (words.empty()) return words;
  const Inside inside;
  std::vector<Variable> all = Frames(frame_of_run, is_on_main ? top_of_main : 0).variables();
  std::ranges::move(find_variables(), std::back_inserter(all));
  std::ranges::copy(lent_objects(), std::back_inserter(all));
  std::erase_if(words, [&](const std::string& word) {
    return std::ranges::none_of(all, [&](const Variable& one) { return is_called(one, word); });
  });
  return words;
}

void note_lock(const void* place, std::size_t bytes) {
  if (MemoryWatch* const watch = in_force.load(std::memory_order_acquire))
    watch->note_lock(address_of(place), address_of(place) + bytes);
}

void note_futex(const void* place) {
  if (MemoryWatch* const watch = in_force.load(std::memory_order_acquire))
    watch->keep_open(address_of(place));
}

bool take_fault(const siginfo_t& info, void* context) {
  const int error = errno;
  MemoryWatch* const watch = in_force.load(std::memory_order_acquire);
  const bool is_taken = watch != nullptr && watch->take_signal(info, context);
  errno = error;
  return is_taken;
}

}  // namespace bellows::node
