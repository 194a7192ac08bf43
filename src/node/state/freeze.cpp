#include "node/state/freeze.hpp"

#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <list>
#include <mutex>
#include <optional>
#include <string_view>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "grid/slip.hpp"
#include "grid/user_code.hpp"
#include "node/computation/caller.hpp"
#include "node/computation/sandbox.hpp"
#include "node/computation/watched_call.hpp"
#include "node/state/program_memory.hpp"
#include "node/state/verdicts.hpp"

namespace bellows::node {
namespace {

/// Of processor time for one trial, and of waiting after which no more are begun.
constexpr Seconds kLongestTrial = 1;
constexpr Seconds kLongestTrials = 4;
constexpr Seconds kPollGap = 20e-6;

Address top_of_main = 0;
Address frame_of_run = 0;
const grid::Definition* programs_definition = nullptr;

/// What one thread needs for its calls.
struct Seat {
  alignas(64) std::atomic<bool> is_in_call = false;
  int depth = 0;
  std::optional<FrozenMemory> thread_locals;
};

thread_local Seat* own_seat = nullptr;

/// Whether the word at `address` holds the two counts of a std::shared_ptr. Before them comes the
/// address of a virtual table, which leads to the name of its class.
bool is_count_of_references(Address address) {
  const auto follow = [](Address place) -> Address {
    Dl_info module;
    return dladdr(reinterpret_cast<void*>(place), &module) != 0 ? word_at(place) : 0;
  };
  constexpr Address kWord = sizeof(Address);
  if (address % kPageBytes < kWord) return false;
  const Address name = follow(follow(word_at(address - kWord) - kWord) + kWord);
  return follow(name) != 0 &&
         std::string_view(reinterpret_cast<const char*>(name)).find("_Sp_counted_") <= 5;
}

/// It is never destroyed, since threads may outlive run().
class Watch final : public grid::CallWatch {
 public:
  explicit Watch(std::span<const std::string> unchecked)
      : unchecked_(unchecked.begin(), unchecked.end()),
        program_(*programs_definition, frame_of_run,
                 gettid() == getpid() ? std::max(top_of_main, frame_of_run) : frame_of_run,
                 unchecked),
        shared_(program_.find_ranges()) {}

  FrozenMemory& shared() { return shared_; }

  /// An object's name stands for its attributes too.
  bool is_vouched_for(const std::string& name) const {
    return std::ranges::any_of(unchecked_, [&](const std::string& one) {
      return name == one || name.starts_with(one + '.');
    });
  }

  std::optional<Address> find_change() {
    for (;;) {
      const std::optional<Address> changed = shared_.find_change();
      const Address word = changed.value_or(0) & -sizeof(Address);
      if (!changed || !is_count_of_references(word)) return changed;
      shared_.exempt(word, word + sizeof(Address));
      if (shared_.find_change() == changed) return changed;
    }
  }

  std::string explain(Address changed) const {
    return program_.explain(changed, shared_.range_at(changed));
  }

  void begin() override {
    Seat& seat = own_seat != nullptr ? *own_seat : take_seat();
    if (seat.depth++ > 0) return;
    errno = 0;
    while (seat.is_in_call = true, must_wait_) {
      seat.is_in_call = false;
      const std::lock_guard wait(gate_);
    }
  }

  void end() override {
    Seat& seat = *own_seat;
    if (--seat.depth > 0) return;
    seat.is_in_call.store(false, std::memory_order_release);
    const bool has_met_frozen_page = errno == EFAULT;
    const auto own = seat.thread_locals ? seat.thread_locals->find_change() : std::nullopt;
    if (!own && !has_failed_ && !has_met_frozen_page && !find_change()) return;
    const std::lock_guard lock(gate_);
    if (!has_failed_) {
      const auto changed = own ? program_.on_main_thread(*own) : find_lasting_change();
      if (!changed && !has_met_frozen_page) return;
      refusal_ = changed ? explain(*changed) : explain_bad_address();
      has_failed_ = true;
    }
    throw grid::breach(refusal_);
  }

  // Another node may be the one to run the next iteration.
  void begin_iteration(Step /*first_step*/) override {
    const std::unique_ptr<Watch, decltype([](Watch* self) { self->begin(); })> go_on(this);
    end();
  }

 private:
  Seat& take_seat() {
    struct Lease {
      Watch& watch;
      ~Lease() {
        const std::lock_guard lock(watch.gate_);
        own_seat->thread_locals.reset();
        watch.seats_.remove_if([](const Seat& seat) { return &seat == own_seat; });
        own_seat = nullptr;
      }
    };
    const Inside inside;
    const std::lock_guard lock(gate_);
    own_seat = &seats_.emplace_back();
    if (pthread_equal(pthread_self(), main_thread_) != 0) return *own_seat;
    thread_local const Lease lease{*this};
    if (std::vector<Range> ranges = program_.find_thread_locals(); !ranges.empty())
      own_seat->thread_locals.emplace(std::move(ranges)).freeze();
    return *own_seat;
  }

  /// A call that is still running may put back what it has changed. So no new ones begin, until
  /// either the change has gone or none is running.
  std::optional<Address> find_lasting_change() {
    must_wait_ = true;
    for (;; sleep_for(kPollGap)) {
      const bool is_still =
          std::ranges::none_of(seats_, [](const Seat& seat) { return seat.is_in_call.load(); });
      const std::optional<Address> changed = find_change();
      if (changed && !is_still) continue;
      must_wait_ = false;
      return changed;
    }
  }

  const std::vector<std::string> unchecked_;
  const pthread_t main_thread_ = pthread_self();
  const ProgramMemory program_;
  FrozenMemory shared_;
  std::atomic<bool> must_wait_ = false;
  std::atomic<bool> has_failed_ = false;
  std::mutex gate_;
  std::list<Seat> seats_;
  std::string refusal_;
};

Watch* prepared = nullptr;
/// It stays after a thaw, for faults that are on their way.
std::atomic<Watch*> in_force = nullptr;
struct sigaction earlier_handler{};

void on_fault(int number, siginfo_t* info, void* context) {
  if (info->si_code == SEGV_ACCERR && take_fault(info->si_addr)) return;
  if ((earlier_handler.sa_flags & SA_SIGINFO) != 0)
    return earlier_handler.sa_sigaction(number, info, context);
  sigaction(number, &earlier_handler, nullptr);
  if (info->si_code <= 0) std::raise(number);  // A true fault comes again by itself.
}

/// Gives whether `act` holds for the memory that all threads share, or for this thread's own.
template <class Act>
bool for_frozen(const void* place, std::size_t bytes, const Act& act) {
  Watch* const watch = in_force.load(std::memory_order_acquire);
  if (watch == nullptr) return false;
  const Address begin = address_of(place);
  return act(watch->shared(), begin, begin + bytes) ||
         (own_seat != nullptr && own_seat->thread_locals &&
          act(*own_seat->thread_locals, begin, begin + bytes));
}

void prepare(std::span<const std::string> unchecked) {
  BELLOWS_CHECK(programs_definition != nullptr);
  const Inside inside;
  own_seat = nullptr;
  prepared = new Watch(unchecked);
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
    for_frozen(place, bytes, std::mem_fn(&FrozenMemory::open));
  };
  prepared->shared().freeze();
}

void thaw() {
  grid::memory_watch = nullptr;
  if (in_force == nullptr) return;
  prepared->shared().thaw();
  if (own_seat != nullptr && own_seat->thread_locals) own_seat->thread_locals->thaw();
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
  const Watch* const watch = in_force;
  if (watch != nullptr && !watch->is_vouched_for(variable))
    throw grid::breach(explain_change({.kind = Variable::Kind::kObject, .name = variable}, false));
}

void note_lock(const void* place, std::size_t bytes) {
  for_frozen(place, bytes, [](FrozenMemory& memory, Address begin, Address end) {
    memory.exempt(begin, end);
    return false;
  });
}

bool take_fault(const void* place) {
  const int error = errno;
  const bool is_taken = for_frozen(place, 1, std::mem_fn(&FrozenMemory::open));
  errno = error;
  return is_taken;
}

}  // namespace bellows::node
