// Reads "file" through a thread or a library. Usage: steward WAY [LIBRARY]. There are 40 iterations
// of one superstep. From the 20th on, kernels look for "halt", and a test stops the job by making
// that.

#include <dlfcn.h>
#include <unistd.h>
#include <zlib.h>

#include <bellows/bellows.hpp>
#include <condition_variable>
#include <cstdio>
#include <cstdlib>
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

using Text = const char*;

constexpr int kLateStep = 20;
constexpr int kSteps = 40;

/// It takes the superstep, and gives a gain.
using Use = std::function<int(int)>;
using Ways = std::map<std::string, Use (*)(Text)>;

/// Tests vouch for it, or the freeze would refuse the first use.
struct Desk {
  std::mutex mutex;
  std::condition_variable changed;
  std::optional<int> step, gain;
  FILE* file = nullptr;
}* const desk = new Desk;

/// Has one thread do each use, and wait for the next.
Use on_one_thread(const Use& use) {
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
  const auto file = &desk->file;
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

/// A copy of NetCDF under another name is as unknown to the job as one that is linked statically.
Use netcdf_reader(Text library) {
  void* const netcdf = dlopen(library, RTLD_NOW);
  const auto open = reinterpret_cast<int (*)(Text, int, int*)>(dlsym(netcdf, "nc_open"));
  const auto get =
      reinterpret_cast<int (*)(int, int, std::size_t*, int*)>(dlsym(netcdf, "nc_get_var1_int"));
  int file = 0;
  if (open("file", 0, &file) != 0) std::abort();
  return [=](int step) {
    std::size_t index = step * 1000UL;
    int gain = 0;
    return get(file, 0, &index, &gain) == 0 ? gain : -1;
  };
}

Ways readers() {
  return {{"thread-reads-on", [](Text) { return on_one_thread(reader(false)); }},
          {"thread-seeks", [](Text) { return on_one_thread(reader(true)); }},
          {"zlib-reads-on", [](Text) { return compressed_reader(false); }},
          {"zlib-seeks", [](Text) { return compressed_reader(true); }},
          {"zlib-macro",
           [](Text) {
             gzFile file = gzopen("file", "r");
             gzgetc(file);
             return Use([=](int) { return gzgetc(file); });
           }},
          {"netcdf", netcdf_reader}};
}

struct Globals {
  std::int64_t gain = 0;
};

}  // namespace

int main(int /*argc*/, char** argv) {
  const Use use = readers().at(argv[1])(argv[2]);

  bellows::Program<Globals> program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  const auto grow = program.phase("grow").updates(u).kernel([=](auto& tile) {
    std::int64_t gain = tile.globals().gain;
    if (tile.step() >= kLateStep) gain += access("halt", F_OK);
    const auto cells = tile.write(u);
    tile.for_each([&](auto i, auto j, auto) { cells(i, j) += gain; });
  });
  program.loop([=](auto& loop) {
    loop.run(grow);
    loop.globals().gain = use(loop.step());
    return loop.step() < kSteps;
  });
  return program.run();
}
