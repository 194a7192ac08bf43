// Looks after its files through scripts, threads, libraries, and what main() does after run().
// Usage: steward WAY [COMMAND]. Its file is "file". There are 40 iterations of one superstep. From
// the 20th on, kernels look for "halt", and a test stops the job by making that.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <zlib.h>

#include <bellows/bellows.hpp>
#include <condition_variable>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <utility>

namespace {

namespace fs = std::filesystem;
using Text = const char*;

constexpr int kLateStep = 20;
constexpr int kSteps = 40;
constexpr int kRarely = 38;

/// It takes the superstep, and gives a gain.
using Use = std::function<int(int)>;
struct Plan {
  Use use;
  std::function<void()> after_run = [] {};
  bool is_kernels = false;
};
using Ways = std::map<std::string, Plan (*)(Text)>;

int log_to(Text path, int step) {
  std::ofstream(path, std::ios::app) << 100 + step << '\n';
  return 0;
}

int log_step(int step) {
  return log_to("file", step);
}

int put(FILE* file, int step) {
  std::fprintf(file, "%d\n", 100 + step);
  return std::fflush(file);
}

void start(Text command) {
  if (std::system(command) != 0) std::abort();
}

/// The command writes "table", which is of no use once it has been read.
Plan with_table(Text command) {
  start(command);
  int gain = 0;
  std::ifstream("table") >> gain;
  fs::remove("table");
  return {[=](int step) { return log_step(step) + (step > kLateStep ? gain : 0); }};
}

Ways commands() {
  return {{"system", [](Text command) { return start(command), Plan{log_step}; }},
          {"popen", [](Text command) { return pclose(popen(command, "r")), Plan{log_step}; }},
          {"table", with_table}};
}

void put_heading_on_log() {
  std::ofstream("sorted") << "top\n" << std::ifstream("file").rdbuf();
  std::ofstream("file") << std::ifstream("sorted").rdbuf();
}

void move_log_by_copying() {
  std::ofstream("file") << std::ifstream("part").rdbuf();
  fs::remove("part");
}

Ways endings() {
  static const Use log_aside = [](int step) { return log_to("part", step); };
  return {{"then-system", [](Text command) { return Plan{log_aside, [=] { start(command); }}; }},
          {"then-rename", [](Text) { return Plan{log_aside, [] { rename("part", "file"); }}; }},
          {"then-rewrite", [](Text) { return Plan{log_step, put_heading_on_log}; }},
          {"then-remove", [](Text) { return Plan{log_aside, move_log_by_copying}; }},
          {"then-bare-exit",
           [](Text) { return Plan{log_aside, [] { _exit(rename("part", "file")); }}; }},
          {"then-quick-exit",
           [](Text) { return Plan{log_aside, [] { std::quick_exit(rename("part", "file")); }}; }},
          {"then-exit", [](Text) { return std::atexit(move_log_by_copying), Plan{log_aside}; }}};
}

/// Has one thread do each use, and wait for the next.
Use on_one_thread(const Use& use) {
  struct Desk {
    std::mutex mutex;
    std::condition_variable changed;
    std::optional<int> step, gain;
  };
  const auto desk = std::make_shared<Desk>();
  std::thread([=] {
    for (std::unique_lock lock(desk->mutex);; desk->changed.notify_all()) {
      desk->changed.wait(lock, [&] { return desk->step.has_value(); });
      desk->gain = use(std::exchange(desk->step, {}).value_or(0));
    }
  }).detach();
  return [=](int step) {
    std::unique_lock lock(desk->mutex);
    desk->step = step;
    desk->changed.notify_all();
    desk->changed.wait(lock, [&] { return desk->gain.has_value(); });
    return std::exchange(desk->gain, {}).value_or(0);
  };
}

Use reader(bool seeks) {
  std::ifstream("file").get();  // So it is an input.
  const auto file = std::make_shared<FILE*>();
  return [=](int step) {
    if (*file == nullptr) *file = std::fopen("file", "r");
    if (seeks) std::fseek(*file, step, SEEK_SET);
    return std::fgetc(*file);
  };
}

Use compressed_reader(bool seeks) {
  gzFile file = gzopen("file", "r");
  const auto next = [=] {
    char byte = 0;
    return gzread(file, &byte, 1) == 1 ? byte : 0;
  };
  next();  // A heading.
  return [=](int step) {
    if (seeks) gzseek(file, step * 1000L, SEEK_SET);
    return next();
  };
}

Use piped_reader(bool starts_anew) {
  FILE* const first = popen("zcat file", "r");
  std::fgetc(first);
  return [=](int /*step*/) {
    FILE* const pipe = starts_anew ? popen("zcat file", "r") : first;
    const int byte = std::fgetc(pipe);
    if (starts_anew) pclose(pipe);
    return byte;
  };
}

Plan bare_piped_reader(Text /*unused*/) {
  const int pipe = fileno(popen("cat file", "r"));
  return {[=](int /*step*/) {
    char byte = 0;
    return read(pipe, &byte, 1) == 1 ? byte : 0;
  }};
}

/// A copy of NetCDF under another name is as unknown to the job as one that is linked statically.
Plan netcdf_reader(Text library) {
  void* const netcdf = dlopen(library, RTLD_NOW);
  const auto open = reinterpret_cast<int (*)(Text, int, int*)>(dlsym(netcdf, "nc_open"));
  const auto get =
      reinterpret_cast<int (*)(int, int, std::size_t*, int*)>(dlsym(netcdf, "nc_get_var1_int"));
  int file = 0;
  if (open("file", 0, &file) != 0) std::abort();
  return {[=](int step) {
    std::size_t index = step * 1000UL;
    int gain = 0;
    return get(file, 0, &index, &gain) == 0 ? gain : -1;
  }};
}

Ways readers() {
  return {{"thread-reads-on", [](Text) { return Plan{on_one_thread(reader(false))}; }},
          {"thread-seeks", [](Text) { return Plan{on_one_thread(reader(true))}; }},
          {"pipe-reads-on", [](Text) { return Plan{piped_reader(false)}; }},
          {"pipe-seeks", [](Text) { return Plan{piped_reader(true)}; }},
          {"bare-pipe-reads-on", bare_piped_reader},
          {"zlib-reads-on", [](Text) { return Plan{compressed_reader(false)}; }},
          {"zlib-seeks", [](Text) { return Plan{compressed_reader(true)}; }},
          {"zlib-macro",
           [](Text) {
             gzFile file = gzopen("file", "r");
             gzgetc(file);
             return Plan{[=](int) { return gzgetc(file); }};
           }},
          {"netcdf", netcdf_reader}};
}

/// It opens its log when it first has something to say.
Use late_logger(int every) {
  const auto file = std::make_shared<FILE*>();
  return [=](int step) {
    if ((step - 1) % every != 0) return 0;
    if (*file == nullptr) *file = std::fopen("file", "w");
    return put(*file, step);
  };
}

Plan bare_logger(Text /*unused*/) {
  const auto file = std::make_shared<int>(-1);
  return {[=](int step) {
    if (step % kRarely != 1) return 0;
    if (*file < 0) *file = creat("file", 0666);
    return dprintf(*file, "%d\n", 100 + step);
  }};
}

void wait_for(Text cue) {
  while (!fs::exists(cue)) usleep(1000);
}

/// The first process to open the log holds its call until another has written to it.
Use slow_logger(bool writes_again) {
  const auto once = std::make_shared<std::once_flag>();
  const auto begin = [=] {
    const bool is_first = mkdir("cue-first", 0777) == 0;
    if (!is_first) wait_for("cue-1");
    FILE* const file = std::fopen("file", "w");
    put(file, is_first ? 1 : 2);
    mkdir(is_first ? "cue-1" : "cue-2", 0777);
    wait_for("cue-2");
    if (is_first && writes_again) put(file, 3);
  };
  return [=](int step) {
    if (step == kSteps) std::call_once(*once, begin);
    return 0;
  };
}

Ways loggers() {
  return {{"rare-log", [](Text) { return Plan{late_logger(kRarely)}; }},
          {"rare-bare-log", bare_logger},
          {"threads-log", [](Text) { return Plan{on_one_thread(late_logger(1))}; }},
          {"slow-log", [](Text) { return Plan{.use = slow_logger(false), .is_kernels = true}; }},
          {"slower-log", [](Text) { return Plan{.use = slow_logger(true), .is_kernels = true}; }},
          {"unclosed-dump",
           [](Text) {
             return Plan{[](int step) {
               return step == 5 || step % 20 == 10 ? put(std::fopen("file", "w"), step) : 0;
             }};
           }},
          {"zlib-log", [](Text mode) {
             gzFile file = gzopen("file", mode);
             return Plan{[=](int step) { return gzprintf(file, "%d\n", 100 + step); },
                         [=] { gzclose(file); }};
           }}};
}

struct Globals {
  std::int64_t gain = 0;
};

}  // namespace

int main(int /*argc*/, char** argv) {
  Ways ways = commands();
  ways.merge(endings());
  ways.merge(readers());
  ways.merge(loggers());
  const Plan plan = ways.at(argv[1])(argv[2]);

  bellows::Program<Globals> program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  const auto grow = program.phase("grow").updates(u).kernel([=](auto& tile) {
    std::int64_t gain = tile.globals().gain + (plan.is_kernels ? plan.use(tile.step()) : 0);
    if (tile.step() >= kLateStep) gain += access("halt", F_OK);
    const auto cells = tile.write(u);
    tile.for_each([&](auto i, auto j, auto) { cells(i, j) += gain; });
  });
  program.loop([=](auto& loop) {
    loop.run(grow);
    if (!plan.is_kernels) loop.globals().gain = plan.use(loop.step());
    return loop.step() < kSteps;
  });
  const int status = program.run();
  plan.after_run();
  return status;
}
