// Loops that keep state in `store`, which a test may vouch for, or in a library, and correct ones
// that look like them. The arguments are the way, and the number of iterations.

#include <malloc.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bellows/bellows.hpp>
#include <cfenv>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <functional>
#include <future>
#include <iostream>
#include <locale>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

namespace {

struct Globals {
  double gain = 1;
};

using Loop = bellows::Loop<Globals>;
/// One iteration, of which `run` is a superstep.
using Way = std::function<void(Loop& loop, const std::function<void()>& run)>;
using Ways = std::map<std::string, Way>;

constexpr std::uint64_t kSetAt = 20;
constexpr std::uint64_t kUsedAt = 57;

std::vector<char>* store = nullptr;

/// It matters in one iteration, and no later one shows it.
Way latch(
    const std::function<void()>& set, const std::function<bool()>& is_set,
    const std::function<void(Loop&)>& beside = [](Loop&) {}) {
  return [=](Loop& loop, const auto& run) {
    run();
    beside(loop);
    if (loop.iteration() == kSetAt) set();
    if (loop.iteration() == kUsedAt && is_set()) ++loop.globals().gain;
    run();
  };
}

/// Each does something in every iteration that a copy can only seem to do, or does differently.
void add_ways_beside(Ways& ways, const std::function<Way(std::function<void(Loop&)>)>& beside) {
  ways["beside-threads"] = beside([](Loop&) {
    const auto nap = [] { std::this_thread::sleep_for(std::chrono::milliseconds(1)); };
    const std::jthread one(nap);
    const std::jthread other(nap);
  });
  ways["beside-proc"] = beside([](Loop& loop) {
    std::string pages;
    std::ifstream("/proc/self/statm") >> pages;
    loop.emit(std::to_string(std::stoul(pages)));
  });
  // NOLINTNEXTLINE(cert-env33-c,bugprone-command-processor)
  ways["beside-a-command"] = beside([](Loop&) { std::ignore = std::system("echo >> commands"); });
  ways["beside-a-pipe"] = beside([](Loop&) {
    FILE* const pipe = popen("echo", "r");  // NOLINT(cert-env33-c,bugprone-command-processor)
    std::fgetc(pipe);
    pclose(pipe);
  });
  ways["beside-a-dump"] = beside([](Loop& loop) {
    std::ofstream(loop.replace("dumps/" + std::to_string(loop.iteration()))) << loop.step();
  });
}

void add_wrong_ways(Ways& ways) {
  store = new std::vector<char>(std::size_t{8} << 20);
  const auto set = [=] { store->back() = 1; };
  const auto is_set = [=] { return store->back() != 0; };
  ways["heap"] = latch(set, is_set);
  ways["used-up"] = latch(set, [=] { return std::exchange(store->back(), 0) != 0; });
  ways["library"] = latch([] { setenv("SQUIRREL", "1", 1); }, [] { return getenv("SQUIRREL"); });
  ways["beside-a-log"] =
      latch(set, is_set, [](Loop& loop) { std::ofstream(loop.append("log")) << loop.step(); });
  ways["beside-a-thread"] = latch(set, is_set, [](Loop& loop) {
    if (loop.iteration() % 2 == 0) std::thread([] {}).join();
  });
  add_ways_beside(ways, [=](const auto& beside) { return latch(set, is_set, beside); });
  ways["beside-a-clock"] = latch(set, is_set, [](Loop& loop) {
    loop.emit(std::to_string(std::chrono::steady_clock::now().time_since_epoch().count()));
  });
  ways["beside-large-scratch"] = latch(set, is_set, [=](Loop& loop) {
    std::memset(store->data(), 1, store->size() - 1);
    loop.globals().gain *= std::vector(*store).front();
  });
  ways["environment"] = latch([] {}, [] { return getenv("SQUIRREL_KICKS"); });
  ways["at-the-top"] = [=](Loop& loop, const auto& run) {
    if (loop.iteration() == kSetAt) set();
    loop.globals().gain = loop.iteration() == kUsedAt && is_set() ? 2 : 1;
    run();
  };
  ways["from-the-last"] = [=](Loop& loop, const auto& run) {
    loop.globals().gain = std::exchange(store->back(), 0);
    run();
    if (loop.iteration() == kSetAt) set();
  };
  ways["count"] = [=](Loop& loop, const auto& run) {
    run();
    if (++store->back() == 90) ++loop.globals().gain;
  };
  ways["emitted-count"] = [=](Loop& loop, const auto& run) {
    run();
    std::ofstream(loop.append("log")) << loop.step();
    loop.emit(std::to_string(++store->back()));
  };
  ways["count-at-the-top"] = [=](Loop& loop, const auto& run) {
    loop.globals().gain = store->back();
    run();
    ++store->back();
  };
  ways["once-more"] = [=](Loop& loop, const auto& run) {
    run();
    if (loop.iteration() == kSetAt) set();
    if (loop.iteration() == kUsedAt && is_set()) run();
  };
  ways["line"] = [=](Loop& loop, const auto& run) {
    run();
    if (loop.iteration() == kSetAt) set();
    if (loop.iteration() == kUsedAt && is_set()) loop.emit("it was set");
  };
}

void add_correct_ways(Ways& ways) {
  const auto table = std::make_shared<std::map<std::uint64_t, double>>();
  ways["cache"] = [=](Loop& loop, const auto& run) {
    const std::uint64_t key = loop.iteration() % 7;
    loop.globals().gain = table->try_emplace(key, key * key).first->second;
    run();
  };
  ways["table"] = [squares = std::make_shared<std::vector<double>>(7)](Loop& loop,
                                                                       const auto& run) {
    const std::uint64_t key = loop.iteration() * 3 % squares->size();
    if ((*squares)[key] == 0) (*squares)[key] = static_cast<double>(key * key);
    loop.globals().gain = (*squares)[key];
    run();
  };
  ways["static-timer"] = [](Loop&, const auto& run) {
    static std::chrono::steady_clock::duration spent{};
    const auto began = std::chrono::steady_clock::now();
    run();
    spent += std::chrono::steady_clock::now() - began;
    std::fprintf(stderr, "%ld ns so far\n", spent.count());
  };
  ways["writer-behind"] = [](Loop& loop, const auto& run) {
    static std::future<void> writing;
    run();
    writing =
        std::async(std::launch::async, [step = loop.step()] { std::ofstream("dump") << step; });
  };
  ways["static-string"] = [](Loop& loop, const auto& run) {
    static std::string line;
    run();
    line = "step " + std::string(loop.step(), '|');
    loop.emit(line);
  };
  // In a copy, a superstep takes no time, and nor does a sleep.
  ways["coarse-timing"] = [](Loop& loop, const auto& run) {
    constexpr std::chrono::milliseconds kLong(200);
    const auto began = std::chrono::steady_clock::now();
    run();
    if (loop.iteration() != kSetAt) return;
    std::this_thread::sleep_for(kLong);
    loop.emit(std::chrono::steady_clock::now() - began < kLong ? "quick" : "slow");
  };
}

struct OwnLog : std::ofstream {};

struct Comma : std::numpunct<char> {
 protected:
  char do_decimal_point() const override { return ','; }
};

struct Foreign : Comma {
  char do_thousands_sep() const override { return '\''; }
  std::string do_grouping() const override { return "\3\2"; }
  std::string do_truename() const override { return "ja"; }
};

void add_ways_with_a_log(Ways& ways, std::ofstream& log) {
  ways["precise-grouped"] = [&log](Loop& loop, const auto& run) {
    if (loop.step() == 0) log.imbue(std::locale(std::locale::classic(), new Foreign));
    const std::locale before = log.imbue(std::locale::classic());
    for (int sweep = 0; sweep < 5; ++sweep) run();
    log.imbue(before);
    log << 1234567.5 << '\n';
  };
  ways["precise-words"] = [&log](Loop& loop, const auto& run) {
    if (loop.step() == 0) log.imbue(std::locale(std::locale::classic(), new Foreign));
    run();
    log << std::boolalpha << true << '\n';
  };
}

/// Each logs a third with twelve digits in every iteration.
void add_precise_ways(Ways& ways, std::ofstream& log, OwnLog& own) {
  ways["precise-again"] = [&log](Loop&, const auto& run) {
    const auto before = log.precision(2);
    for (int sweep = 0; sweep < 5; ++sweep) run();
    log.precision(before);
    log << 1.0 / 3 << '\n';
  };
  ways["precise-opening"] = [&log](Loop&, const auto& run) {
    if (!log.is_open()) {
      log.open("log");
      log.precision(12);
    }
    for (int sweep = 0; sweep < 3; ++sweep) {
      log << 1.0 / 3 << '\n';
      run();
    }
  };
  ways["precise-locale"] = [&log](Loop& loop, const auto& run) {
    if (loop.step() == 0) log.imbue(std::locale(std::locale::classic(), new Comma));
    run();
    log << 1.0 / 3 << '\n';
  };
  const auto from_the_first = [](const std::function<std::ostream&()>& stream) {
    return [=](Loop& loop, const auto& run) {
      if (loop.step() == 0) stream().precision(12);
      run();
      stream() << 1.0 / 3 << '\n';
    };
  };
  ways["precise-log"] = from_the_first([&log]() -> auto& { return log; });
  ways["precise-class"] = from_the_first([&own]() -> auto& { return own; });
  ways["precise-clog"] = from_the_first([]() -> auto& { return std::clog; });
  ways["precise-static"] = from_the_first([]() -> auto& {
    static std::ofstream at_first_use("log");
    return at_first_use;
  });
}

void add_correct_ways_with_files(Ways& ways) {
  ways["scratch-file"] = [](Loop& loop, const auto& run) {
    for (const std::uint64_t number : {loop.iteration(), loop.iteration() + 5}) {
      std::ofstream("scratch") << number;
      double read = 0;
      std::ifstream("scratch") >> read;
      loop.globals().gain += read;
    }
    run();
  };
  ways["request"] = [](Loop& loop, const auto& run) {
    run();
    if (loop.iteration() != kSetAt || access("request", F_OK) != 0) return;
    std::remove("request");
    loop.emit("as requested");
    run();
  };
  ways["failed-dumps"] = [](Loop& loop, const auto& run) {
    run();
    if (loop.iteration() == kSetAt && !std::ofstream("absent/dump")) run();
    if (loop.iteration() == kUsedAt && !(std::ofstream("/dev/full") << 1 << std::flush)) run();
  };
  ways["steering"] = [](Loop& loop, const auto& run) {
    struct stat request{};
    if (loop.iteration() == kSetAt && stat("request", &request) == 0 && request.st_size == 0) {
      std::ofstream("request", std::ios::app) << "done";
      ++loop.globals().gain;
    }
    run();
  };
  ways["heap-report"] = [](Loop& loop, const auto& run) {
    run();
    loop.emit(std::to_string(mallinfo2().uordblks >> 14));
  };
  ways["removal"] = [](Loop&, const auto& run) {
    run();
    if (std::remove("absent") == 0) run();
  };
  ways["failed-command"] = [](Loop&, const auto& run) {
    run();
    // NOLINTNEXTLINE(cert-env33-c,bugprone-command-processor)
    if (std::system("true") == 0 && std::system("false") != 0) run();
  };
  ways["new-log"] = [](Loop&, const auto& run) {
    run();
    const bool is_new = access("log", F_OK) != 0;
    std::ofstream("log", std::ios::app) << is_new;
    if (is_new) run();
  };
  ways["log-and-timing"] = [](Loop& loop, const auto& run) {
    run();
    std::ofstream(loop.append("log")) << loop.iteration() << '\n';
    loop.emit(std::to_string(getpid()));
  };
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return EXIT_FAILURE;
  std::ofstream log;
  OwnLog own;
  const std::string name = argv[1];
  const bool has_locale =
      name == "precise-locale" || name == "precise-grouped" || name == "precise-words";
  if (name == "precise-log" || name == "precise-again" || has_locale) log.open("log");
  if (name == "precise-again" || has_locale) log.precision(12);
  if (name == "precise-class") own.open("log");
  if (name == "precise-clog") std::clog.rdbuf((new std::filebuf)->open("log", std::ios::out));
  Ways ways;
  add_wrong_ways(ways);
  add_correct_ways(ways);
  add_precise_ways(ways, log, own);
  add_ways_with_a_log(ways, log);
  add_correct_ways_with_files(ways);
  const Way way = ways.at(argv[1]);
  const std::uint64_t iterations = std::strtoull(argv[2], nullptr, 10);

  const bool rounds = std::getenv("SQUIRREL_ROUNDS") != nullptr;
  const double scale = std::getenv("SQUIRREL_DOUBLES") != nullptr ? 2 : 1;

  bellows::Program<Globals> program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  const auto add = program.phase("add").updates(u).kernel([=](auto& tile) {
    tile.write(u)(tile.box().lower[0], tile.box().lower[1]) += scale * tile.globals().gain;
    if (!rounds) return;
    const double part = static_cast<double>(iterations) / 7;
    tile.for_each(
        [&](auto i, auto j, auto) { tile.write(u)(i, j) = (tile.write(u)(i, j) + i + j) / part; });
    std::fesetround(FE_UPWARD);
  });
  program.loop([=](Loop& loop) {
    way(loop, [&] { loop.run(add); });
    return loop.iteration() + 1 < iterations;
  });
  return program.run();
}
