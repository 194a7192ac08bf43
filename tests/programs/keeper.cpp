// Uses static and thread-local variables, and those of main(), in the way that its first argument
// names. The second is the number of supersteps. Each kernel call adds what that way gives to a
// cell.

#include <bellows/unchecked.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bellows/bellows.hpp>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <functional>
#include <iomanip>
#include <iostream>
#include <map>
#include <memory>
#include <mutex>
#include <numeric>
#include <random>
#include <shared_mutex>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

extern "C" {
extern double library_rate;
double rate_of_library();
double from_table(long nth);
long count_call();
void set_gain(double value);
double gain_of_library();
}

namespace {

using Tile = bellows::Tile<bellows::NoGlobals>;
using Loop = bellows::Loop<bellows::NoGlobals>;

/// No spot check looks at this superstep.
constexpr std::uint64_t kRareStep = 107;

struct OfMain {
  double number = 0;
  std::atomic<int> count = 0;
  std::mutex mutex;
  std::vector<double> history;
  std::ofstream log{"/dev/null"};
  std::unique_ptr<int> on_heap = std::make_unique<int>();
  std::array<double, 10'000> on_stack{};
};

struct Way {
  std::function<double(Tile&)> kernel = [](Tile&) { return 1; };
  /// Runs after each superstep, with the sum of the cells. It may end the job early.
  std::function<void(Loop&, double sum, bool& goes_on)> loop = [](Loop&, double, bool&) {};
};
using Ways = std::map<std::string, Way>;

double shared = 0;
thread_local double constant = 1;

bool is_last(const Tile& tile) {
  return tile.box().contains(31, 31, 0);
}

double place_of(const Tile& tile) {
  return tile.box().lower[0] + 32 * tile.box().lower[1];
}

bool is_rare(const Tile& tile) {
  return tile.step() == kRareStep && is_last(tile);
}

std::vector<double> make_table() {
  std::vector<double> table(1000);
  std::iota(table.begin(), table.end(), 0.5);
  return table;
}

double read_number(const std::string& file) {
  double number = 0;
  std::ifstream(file) >> number;
  return number;
}

double sum_through(std::span<double> scratch, const Tile& tile) {
  std::iota(scratch.begin(), scratch.end(), tile.step() + place_of(tile));
  return std::accumulate(scratch.begin(), scratch.end(), 0.0);
}

void add_tables(Ways& ways) {
  ways["plain"] = {};
  ways["static-table"].kernel = [](Tile& tile) {
    static const std::vector<double> table = make_table();
    return table[tile.step() % 1000];
  };
  ways["checked-input"] = ways["static-table"];
  ways["late-table"].kernel = [table = ways["static-table"].kernel](Tile& tile) {
    return tile.step() >= kRareStep && is_last(tile) ? table(tile) : 0;
  };
  ways["call-once"].kernel = [](Tile& tile) {
    static std::once_flag once;
    static std::array<double, 16> weights;
    std::call_once(once, [] {
      for (int pass = 0; pass < 20; ++pass) {
        for (double& weight : weights) weight += 0.1;
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
    });
    return weights[tile.step() % 16];
  };
  ways["if-first"].kernel = [](Tile& tile) { return from_table(tile.step() % 1000); };
  ways["table-by-entry"].kernel = [](Tile& tile) {
    static std::array<std::atomic<char>, 64> known;
    std::atomic<char>& entry = known[tile.step() % 64];
    if (entry == 0) entry = 1 + tile.step() % 64;
    return entry.load();
  };
  ways["table-by-tile"].kernel = [](Tile& tile) {
    static std::shared_mutex mutex;
    static std::map<double, double> plans;
    if (const std::shared_lock lock(mutex); plans.contains(place_of(tile)))
      return plans.at(place_of(tile));
    const std::lock_guard lock(mutex);
    return plans[place_of(tile)] = place_of(tile) / 3;
  };
  ways["table-in-loop"].loop = [](Loop& loop, double, bool&) {
    static std::vector<double> table;
    if (table.empty()) table = make_table();
    loop.emit(std::to_string(table[loop.step() % 1000]));
  };
}

void add_scratch_and_locks(Ways& ways, OfMain& of_main) {
  ways["mutex"].kernel = [&](Tile&) {
    static std::mutex mutex;
    const std::scoped_lock lock(mutex, of_main.mutex);
    std::this_thread::sleep_for(std::chrono::microseconds(50));
    return 1;
  };
  ways["scratch-vector"].kernel = [](Tile& tile) {
    thread_local std::vector<double> scratch;
    scratch.resize(1 + tile.step() * 7 % 100);
    return sum_through(scratch, tile);
  };
  ways["scratch-arrays"].kernel = [](Tile& tile) {
    thread_local std::array<double, 8> small;
    thread_local std::array<double, 2000> large;
    return sum_through(small, tile) + sum_through(large, tile);
  };
  ways["library-statistics"].kernel = [](Tile&) { return count_call() > 0; };
}

void add_output(Ways& ways, OfMain& of_main) {
  ways["streams"].loop = [&](Loop& loop, double sum, bool&) {
    const auto digits = std::setprecision(static_cast<int>(loop.step() % 9));
    of_main.log << digits << sum << '\n';
    std::clog << digits << sum << '\n';
  };
  ways["table-from-file"].kernel = [](Tile&) {
    static const double rate = read_number("deck");
    return rate;
  };
  ways["scratch-file"].kernel = [table = ways["static-table"].kernel](Tile& tile) {
    const std::string name = "scratch" + std::to_string(gettid());
    std::ofstream(name) << table(tile);
    const double number = read_number(name);
    std::remove(name.c_str());
    return number;
  };
  ways["last-report"].loop = [](Loop& loop, double, bool& goes_on) {
    if (goes_on) return;
    std::ofstream report("report");
    loop.emit(std::to_string((report << "done" << std::flush).tellp()));
  };
  ways["checked-report"] = {ways["static-table"].kernel, [](Loop&, double, bool&) {
                              std::ofstream report("report");
                              if ((report << "done" << std::flush).tellp() != 4)
                                throw std::runtime_error("no report");
                            }};
  ways["timings"] = {ways["static-table"].kernel, [](Loop& loop, double, bool&) {
                       loop.emit(std::clock() > CLOCKS_PER_SEC / 100 ? "long" : "short");
                     }};
}

void add_state_of_kernels(Ways& ways, OfMain& of_main) {
  static std::atomic<int> calls;
  ways["count"].kernel = [](Tile&) { return ++calls; };
  ways["rare-count"].kernel = [](Tile& tile) { return tile.step() == kRareStep ? ++calls : 0; };
  ways["rare-count-and-file"].kernel = [&](Tile& tile) {
    return ways.at("table-from-file").kernel(tile) + ways.at("rare-count").kernel(tile);
  };
  ways["count-that-matters-late"].kernel = [](Tile&) { return ++calls == 1'000'000; };
  ways["rare-count-of-main"].kernel = [&](Tile& tile) {
    return tile.step() == kRareStep && is_last(tile) ? ++of_main.count : 0;
  };
  ways["first-call"].kernel = [](Tile& tile) {
    static std::atomic<bool> has_fired;
    return tile.step() >= kRareStep && !has_fired.exchange(true);
  };
  ways["first-input"].kernel = [](Tile& tile) {
    static const double first_step = tile.step();
    return first_step;
  };
  ways["stale-coefficient"].kernel = [](Tile& tile) {
    static const double coefficient = tile.step() < 10;
    return coefficient;
  };
  ways["last-cells"].kernel = [](Tile& tile) {
    static std::array<std::atomic<double>, 100'000> before;
    return tile.step() < kRareStep ? 0 : before[90 * place_of(tile)].exchange(tile.step());
  };
  ways["gauge"] = {[](Tile& tile) { return is_last(tile) ? shared = tile.step() : 0; },
                   [](Loop& loop, double, bool&) { loop.emit(std::to_string(shared)); }};
  ways["library-count"].kernel = [](Tile&) { return count_call() == 100; };
}

void add_state_of_threads(Ways& ways) {
  ways["own-generator"].kernel = [](Tile& tile) {
    thread_local std::mt19937 generator(1);
    return tile.step() >= kRareStep ? generator() : 0;
  };
  ways["own-count"].kernel = [](Tile&) {
    thread_local int turns = 0;
    return ++turns == 1'000'000;
  };
  ways["own-last-value"].kernel = [](Tile& tile) {
    thread_local double previous = 0;
    return tile.step() == kRareStep ? std::exchange(previous, 1 + place_of(tile)) : 0;
  };
  ways["late-constant-of-main"].kernel = [](Tile& tile) {
    return tile.step() == 10 * kRareStep ? constant : 0;
  };
  ways["constant-of-main"].kernel = [](Tile& tile) {
    return tile.step() == kRareStep && is_last(tile) ? constant : 0;
  };
}

void add_state_of_loop(Ways& ways, OfMain& of_main) {
  ways["time"].loop = [&](Loop&, double, bool& goes_on) { goes_on &= ++of_main.number < 1e6; };
  ways["logged-time"].loop = [time = ways["time"].loop](Loop& loop, double sum, bool& goes_on) {
    std::ofstream("/dev/null", std::ios::app) << sum;
    time(loop, sum, goes_on);
  };
  ways["first-sum"].loop = [&](Loop& loop, double sum, bool& goes_on) {
    if (loop.iteration() == 0) of_main.number = 1 / sum;
    goes_on &= sum * of_main.number < kRareStep;
  };
  ways["first-sum-reported"].loop = [&](Loop& loop, double sum, bool&) {
    if (loop.iteration() == 0) of_main.number = sum;
    if (loop.step() == kRareStep) loop.emit(std::to_string(of_main.number));
  };
  ways["history"].loop = [&](Loop& loop, double sum, bool&) {
    of_main.history.push_back(sum);
    if (loop.step() == kRareStep) loop.emit(std::to_string(of_main.history.front()));
  };
  ways["time-on-heap"].loop = [&](Loop&, double, bool& goes_on) {
    goes_on &= ++*of_main.on_heap < 100;
  };
  ways["random-course"].loop = [](Loop& loop, double, bool& goes_on) {
    if (loop.step() % 10 == 3) goes_on &= drand48() > 1e-6 || loop.step() == 3;
  };
  ways["set-once"] = {[](Tile&) { return shared; },
                      [](Loop& loop, double, bool&) { shared = loop.step() >= kRareStep; }};
  ways["late-source"] = {[](Tile& tile) { return is_last(tile) && shared > 1e6; },
                         [](Loop& loop, double, bool&) { shared = 0.1 * loop.step(); }};
  ways["library-variable"] = {[](Tile&) { return rate_of_library() > 1e6; },
                              [](Loop& loop, double, bool&) { library_rate = loop.step(); }};
  ways["library-setting"] = {[](Tile&) { return gain_of_library(); },
                             [](Loop& loop, double, bool&) { set_gain(loop.step() < kRareStep); }};
}

void add_harmless_settings(Ways& ways) {
  ways["warns-once"] = {[](Tile& tile) {
                          static std::atomic<bool> has_warned;
                          if (tile.step() >= kRareStep && !has_warned.exchange(true))
                            std::fputs("late\n", stderr);
                          return 1;
                        },
                        [](Loop& loop, double, bool&) {
                          static bool has_warned = false;
                          if (has_warned || loop.step() < kRareStep) return;
                          has_warned = true;
                          std::fputs("late\n", stderr);
                        }};
  ways["start-time"].loop = [](Loop&, double, bool&) {
    static const auto began = std::chrono::steady_clock::now();
    std::clog << (std::chrono::steady_clock::now() - began).count() << '\n';
  };
  ways["table-with-key"].kernel = [table =
                                       std::make_shared<std::vector<double>>(1000)](Tile& tile) {
    static std::mutex mutex;
    static std::size_t built_for = 0;
    const std::lock_guard lock(mutex);
    if (built_for != table->size()) std::iota(table->begin(), table->end(), 0.5);
    built_for = table->size();
    return (*table)[tile.step() % 1000];
  };
  ways["table-for-reports"].loop = [](Loop& loop, double, bool&) {
    if (loop.step() % 25 != 0) return;
    static const std::array weights{std::sqrt(make_table()[1]), std::sqrt(make_table()[2])};
    loop.emit(std::to_string(weights[loop.step() % 2]));
  };
}

/// No call that follows the one which sets these need give other results in its process.
void add_values_set_once(Ways& ways, OfMain& of_main) {
  const auto late_reader = [](Tile& tile) {
    return tile.step() == kRareStep && is_last(tile) ? shared : 1;
  };
  ways["kick"] = {late_reader, [](Loop& loop, double, bool&) {
                    if (loop.iteration() == 0) shared = 2;
                  }};
  ways["armed-kick"] = {late_reader, [](Loop& loop, double, bool&) { shared = loop.step() >= 20; }};
  ways["scaled-kick"] = {late_reader, [](Loop&, double sum, bool&) {
                           if (shared == 0) shared = sum;
                         }};
  const auto latch = [](double& variable, bool is_time) {
    if (variable == 0 && is_time) variable = 1;
  };
  ways["latched-source"] = {[](Tile& tile) { return is_last(tile) ? shared : 0; },
                            [=](Loop& loop, double, bool&) { latch(shared, loop.step() == 20); }};
  ways["latched-kick"] = {late_reader, ways["latched-source"].loop};
  ways["latch-reported"].loop = [=, &of_main](Loop& loop, double, bool&) {
    latch(of_main.number, loop.step() == 20);
    if (loop.step() == kRareStep) loop.emit(std::to_string(of_main.number));
  };
  static std::atomic<bool> has_blown_up;
  ways["alarm"] = {[](Tile& tile) {
                     if (tile.step() >= 20 && is_last(tile)) has_blown_up = true;
                     return 1;
                   },
                   [](Loop& loop, double, bool& goes_on) {
                     if (loop.step() == kRareStep) goes_on = !has_blown_up;
                   }};
  ways["arrival"] = {[](Tile& tile) {
                       if (is_last(tile) && tile.step() >= 20 && shared == 0) shared = tile.step();
                       return 1;
                     },
                     [](Loop& loop, double, bool&) {
                       if (loop.step() == kRareStep) loop.emit(std::to_string(shared));
                     }};
}

/// Each gives what its namesake without "ported-" would, and keeps the rule.
void add_ports(Ways& ways, const std::string& chosen) {
  const auto table = []() -> const std::vector<double>& {
    static const std::vector<double> built = make_table();
    return built;
  };
  if (chosen == "ported-static-table") table();
  ways["ported-static-table"].kernel = [=](Tile& tile) { return table()[tile.step() % 1000]; };
  if (chosen == "ported-if-first") from_table(0);
  ways["ported-if-first"] = ways["if-first"];
  ways["ported-scratch-vector"].kernel = [](Tile& tile) {
    const auto scratch = tile.scratch<double>(1 + tile.step() * 7 % 100);
    const double left = std::accumulate(scratch.begin(), scratch.end(), 0.0);
    return left + sum_through(scratch, tile);
  };
  ways["ported-scratch-arrays"].kernel = [](Tile& tile) {
    const auto small = tile.scratch<double>(8);
    const auto large = tile.scratch<double>(2000);
    small[0] = 1;
    return large[0] + sum_through(small, tile) + sum_through(large, tile);
  };
}

/// These change memory for a while, or a library's.
void add_passing_changes(Ways& ways, const std::string& chosen) {
  const auto table = std::make_shared<const std::vector<double>>(make_table());
  ways["shared-pointer"].kernel = [=](Tile&) {
    const auto own = table;  // NOLINT(performance-unnecessary-copy-initialization)
    std::this_thread::sleep_for(std::chrono::microseconds(50));
    return own->front();
  };
  ways["shared-mutex"].kernel = [mutex = std::make_shared<std::shared_mutex>()](Tile& tile) {
    is_last(tile) ? std::unique_lock(*mutex).unlock() : std::shared_lock(*mutex).unlock();
    return 1;
  };
  ways["own-lock"].kernel = [](Tile&) {
    static std::atomic<int> inside;
    ++inside;
    std::this_thread::sleep_for(std::chrono::microseconds(50));
    --inside;
    return 1;
  };
  ways["same-value"].kernel = [same = std::make_shared<std::vector<std::atomic<int>>>(5000)](
                                  Tile&) { return same->back() = 0; };
  if (chosen == "printing") std::ios::sync_with_stdio(false);
  ways["printing"].loop = [](Loop&, double sum, bool&) {
    std::clog << sum << '\n';
    std::fprintf(stderr, "%g\n", sum);
  };
}

struct Link {
  std::unique_ptr<Link> next;
  std::string text = std::string(100, ' ');
};

Link chain;
double* from_malloc = nullptr;
std::vector<double> huge;

char* map(std::size_t bytes, int flags = 0) {
  flags |= MAP_ANONYMOUS | ((flags & MAP_SHARED) != 0 ? 0 : MAP_PRIVATE);
  return static_cast<char*>(mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags, -1, 0));
}

char* line_of_text() {
  std::string text = std::string(1000, 'a') + '\n';
  FILE* const file = fmemopen(text.data(), text.size(), "r");
  char* line = nullptr;
  std::size_t room = 0;
  std::ignore = getline(&line, &room, file);
  std::fclose(file);
  return line;
}

/// Memory that is not from the program's own call of malloc().
const std::map<std::string, char* (*)()> kBlocks{
    {"strdup", [] { return strdup(kBlocks.begin()->first.c_str()); }},
    {"strdup-grown", [] { return static_cast<char*>(std::realloc(strdup("text"), 9999)); }},
    {"getline", line_of_text},
    {"getcwd", [] { return getcwd(nullptr, 0); }},
    {"realpath", [] { return realpath(".", nullptr); }},
    {"reallocarray", [] { return static_cast<char*>(reallocarray(nullptr, 9, 9)); }},
    {"asprintf",
     [] {
       char* text = nullptr;
       return asprintf(&text, "%d", 1) < 0 ? nullptr : text;
     }},
    {"mmap", [] { return map(1); }},
    {"mmap-shared", [] { return map(1, MAP_SHARED); }},
    {"mmap-moved",
     [] { return static_cast<char*>(mremap(map(1), 1, 1 << 20, MREMAP_MAYMOVE)) + 9999; }},
    {"mmap-with-holes",
     [] {
       char* const pages = map(5 * 4096);
       munmap(pages + 4096, 4096);
       mprotect(pages + 3 * 4096, 4096, PROT_NONE);
       return pages + 4 * 4096;
     }},
};

void add_state_on_heap(Ways& ways, OfMain& of_main, const std::string& chosen) {
  chain.next = std::make_unique<Link>(Link{std::make_unique<Link>()});
  from_malloc = static_cast<double*>(std::realloc(std::calloc(10, 8), 80'000));
  from_malloc[9000] = 0;
  huge.resize(2'000'000);
  const auto rarely = [&](const char* name, const std::function<void()>& change) {
    ways[name].kernel = [=](Tile& tile) {
      if (is_rare(tile)) change();
      return 1;
    };
  };
  rarely("far-link", [] { chain.next->next->text[50] = '!'; });
  rarely("malloc", [] { from_malloc[9000] = 1; });
  static char* block = nullptr;
  if (const auto way = kBlocks.find(chosen); way != kBlocks.end()) block = way->second();
  for (const auto& [name, make] : kBlocks) rarely(name.c_str(), [] { *block = '!'; });
  static char* const vast =
      chosen == "vast-mapping" ? map(std::size_t{1} << 36, MAP_NORESERVE) : nullptr;
  rarely("vast-mapping", [] { std::printf("%d\n", vast[1 << 30]); });
  BELLOWS_UNCHECKED_VARIABLE static auto* marked = new std::atomic<int>;
  ways["marked"].kernel = [](Tile&) { return ++*marked > 0; };
  static auto** const index = reinterpret_cast<char**>(map(1 << 20));
  index[9999] = new char[8]{};
  rarely("behind-mapping", [] { *index[9999] = '!'; });
  rarely("one-of-many", [] { huge[1'234'567] = 1; });
  rarely("all-of-many", [] { std::ranges::fill(huge, 1); });
  rarely("deep-in-main", [&] { of_main.on_stack[5000] = 1; });
  rarely("mutable-capture",
         [count = 0L, pad = std::array<char, 64>{}]() mutable { count += 1 + pad[0]; });
  rarely("zero-at-first-use", [] { [[maybe_unused]] static volatile double nothing = shared; });
  rarely("read", [] {
    const int deck = open("deck", O_RDONLY);
    std::ignore = read(deck, &huge[100'000], 1);
    close(deck);
  });
  rarely("system-call", [] { std::ignore = getrandom(&huge[100'000], 8, 0); });
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return EXIT_FAILURE;
  OfMain of_main;
  Ways ways;
  add_tables(ways);
  add_scratch_and_locks(ways, of_main);
  add_output(ways, of_main);
  add_state_of_kernels(ways, of_main);
  add_state_of_threads(ways);
  add_state_of_loop(ways, of_main);
  add_harmless_settings(ways);
  add_values_set_once(ways, of_main);
  add_ports(ways, argv[1]);
  add_passing_changes(ways, argv[1]);
  add_state_on_heap(ways, of_main, argv[1]);
  if (std::string(argv[1]).ends_with("constant-of-main")) constant = 2;
  read_number("deck");  // So that it is an input.
  const Way way = ways.at(argv[1]);
  const bool checks_input = argv[1] == std::string("checked-input");
  const std::uint64_t steps = std::strtoull(argv[2], nullptr, 10);

  bellows::Program program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  const auto sum = program.sum<double>();
  const auto add = program.phase("add").updates(u).reduces(sum).kernel([=](Tile& tile) {
    double& cell = tile.write(u)(tile.box().lower[0], tile.box().lower[1]);
    if (checks_input && tile.step() == 1 && cell != 0) std::abort();
    tile.reduce(sum, cell += way.kernel(tile));
  });
  program.loop([=, pointer = std::make_shared<int>()](Loop& loop) {
    const auto held_across_a_superstep = pointer;
    bool goes_on = loop.run(add).step() < steps;
    way.loop(loop, loop.result(sum), goes_on);
    return goes_on;
  });
  return program.run();
}
