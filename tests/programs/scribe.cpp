// Uses a file that every process of a job has open, or that the first has made.
// Usage: scribe WAY FILE. The ways are in the tables below. There are 40 iterations of one
// superstep. From the 20th on, kernels look for "halt", and a test stops the job by making that.

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bellows/bellows.hpp>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>

namespace {

namespace fs = std::filesystem;
using Path = const char*;
/// What main() leaves for the loop or the kernels. It takes the superstep, and gives a gain.
using Use = std::function<int(int)>;
using Ways = std::map<std::string, Use (*)(Path)>;

constexpr int kLateStep = 20;
constexpr int kSteps = 40;

std::string record(int step) {
  return std::to_string(100 + step) + '\n';
}

Use writer(FILE* file) {
  return [=](int step) { return std::fputs(record(step).c_str(), file), std::fflush(file); };
}

Use writer(int file) {
  return [=](int step) { return write(file, record(step).data(), 4) - 4; };
}

Use appender(const std::string& path) {
  return [=](int step) { return std::ofstream(path, std::ios::app) << record(step) ? 0 : 1; };
}

FILE* with_heading(FILE* file) {
  std::fputs("top\n", file);
  return file;
}

/// main() has put it on the heap, so the first call may fill it in.
Use opened_late(Path path) {
  const auto file = std::make_shared<FILE*>();
  return [=](int step) {
    if (*file == nullptr) *file = std::fopen(path, "w");
    return writer(*file)(step);
  };
}

Ways logs() {
  return {{"log-w", [](Path path) { return writer(with_heading(std::fopen(path, "w"))); }},
          {"log-wx", [](Path path) { return unlink(path), writer(std::fopen(path, "wx")); }},
          {"log-descriptor", [](Path path) { return writer(creat(path, 0666)); }},
          {"log-dup", [](Path path) { return writer(dup(creat(path, 0666))); }},
          {"log-stream",
           [](Path path) -> Use {
             const auto file = std::make_shared<std::ofstream>(path);
             *file << "top\n";
             return [=](int step) { return *file << record(step) << std::flush ? 0 : 1; };
           }},
          {"log-begun", [](Path path) { return std::ofstream(path) << "top\n", appender(path); }},
          {"log-removed", [](Path path) { return std::remove(path), appender(path); }},
          {"log-rotated", [](Path path) { return std::rename(path, "old"), appender(path); }},
          {"log-if-new",
           [](Path path) {
             if (!fs::exists(path)) std::ofstream(path) << "top\n";
             return appender(path);
           }},
          {"log-if-empty",
           [](Path path) {
             FILE* const file = std::fopen(path, "a");
             return writer(std::ftell(file) == 0 ? with_heading(file) : file);
           }},
          {"log-late", opened_late},
          {"log-counted", [](Path path) -> Use {
             FILE* const file = with_heading(std::fopen(path, "w"));
             return [=](int step) {
               std::fseek(file, 0, SEEK_SET);
               writer(file)(step + 100);
               return std::fseek(file, 0, SEEK_END), writer(file)(step);
             };
           }}};
}

Ways tables() {
  return {{"table-seek",
           [](Path path) -> Use {
             FILE* const file = with_heading(std::fopen(path, "w"));
             return [=](int step) { return std::fseek(file, step * 4L, 0), writer(file)(step); };
           }},
          {"table-stream",
           [](Path path) -> Use {
             const auto file = std::make_shared<std::ofstream>(path);
             return [=](int step) { return !(file->seekp(step * 4L - 4) << record(step)).flush(); };
           }},
          {"table-pwrite",
           [](Path path) -> Use {
             const int file = creat(path, 0666);
             return
                 [=](int step) { return pwrite(file, record(step).data(), 4, 160 - step * 4) - 4; };
           }},
          {"spoil-unplaced", [](Path path) { return writer(std::fopen(path, "r+")); }},
          {"spoil-mixed", [](Path path) -> Use {
             FILE* const file = std::fopen(path, "w");
             return [=](int step) {
               writer(file)(step);
               return std::fseek(file, step * 4L - 2, SEEK_SET), writer(file)(step);
             };
           }}};
}

Use switched(bool is_new) {
  return [=](int step) { return is_new && step > kLateStep ? 1 : 0; };
}

Ways switches() {
  return {
      {"switch-of-loop",
       [](Path path) -> Use {
         const Use gain = switched(!fs::exists(path));
         return [=](int step) { return appender(path)(step) + gain(step); };
       }},
      {"switch-size",
       [](Path path) {
         FILE* const file = std::fopen(path, "a");
         const bool is_short = fs::file_size(path) < 5;
         std::fclose(with_heading(file));
         return switched(is_short);
       }},
      {"switch-folder", [](Path path) { return switched(mkdir(path, 0777) == 0); }},
      {"switch-command",
       [](Path path) {
         return switched(!fs::exists(path) &&
                         std::system((std::string("mkdir ") + path).c_str()) == 0);
       }},
      {"switch-exclusive", [](Path path) { return switched(std::fopen(path, "wx") != nullptr); }},
      {"switch-position", [](Path path) {
         FILE* const file = std::fopen(path, "a");
         const bool is_new = std::ftell(file) == 0;
         std::fclose(with_heading(file));
         return switched(is_new);
       }}};
}

int next_byte(int file) {
  char byte = 0;
  return read(file, &byte, 1) == 1 ? byte : 0;
}

/// "each" seeks before every read, "once" if it is at the start, and "never" reads past a heading.
/// "told" seeks to where it hears that it is, and "after" rewinds when it has read.
Use reader(const std::string& means, const std::string& seeks, Path path) {
  FILE* const file = std::fopen(path, "r");
  const int descriptor = open(path, O_RDONLY);
  const auto stream = std::make_shared<std::ifstream>(path);
  if (seeks == "never") stream->get(), std::fgetc(file), next_byte(descriptor);
  const auto mutex = std::make_shared<std::mutex>();
  return [=](int step) {
    const std::lock_guard lock(*mutex);
    const auto must_seek = [&](off_t at) { return seeks == "once" && at == 0; };
    const bool always = seeks == "each";
    if (means == "stdio") {
      if (always || must_seek(std::ftell(file))) std::fseek(file, step, SEEK_SET);
      if (seeks == "told") std::fseek(file, std::ftell(file) + 1, SEEK_SET);
      const int byte = std::fgetc(file);
      if (seeks == "after") std::fseek(file, 0, SEEK_SET);
      return byte;
    }
    if (means == "stream") {
      if (always || must_seek(stream->tellg())) stream->seekg(step);
      if (seeks == "told") stream->seekg(stream->tellg());
      return stream->get();
    }
    if (always || must_seek(lseek(descriptor, 0, SEEK_CUR))) lseek(descriptor, step, SEEK_SET);
    if (seeks == "told") lseek(descriptor, lseek(descriptor, 0, SEEK_CUR), SEEK_SET);
    return next_byte(descriptor);
  };
}

struct Globals {
  std::int64_t gain = 0;
};

}  // namespace

// A reader takes two more arguments: how it seeks, and "kernel" or "loop".
int main(int argc, char** argv) {
  Ways ways = logs();
  ways.merge(tables());
  ways.merge(switches());
  const Use use = argc > 3 ? reader(argv[1], argv[3], argv[2]) : ways.at(argv[1])(argv[2]);
  const bool is_kernels = argc > 4 && std::string(argv[4]) == "kernel";

  bellows::Program<Globals> program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  const auto grow = program.phase("grow").updates(u).kernel([=](auto& tile) {
    std::int64_t gain = tile.globals().gain + (is_kernels ? use(tile.step()) : 0);
    if (tile.step() >= kLateStep) gain += access("halt", F_OK);
    const auto cells = tile.write(u);
    tile.for_each([&](auto i, auto j, auto) { cells(i, j) += gain; });
  });
  program.loop([=](auto& loop) {
    loop.run(grow);
    if (!is_kernels) loop.globals().gain = use(loop.step());
    return loop.step() < kSteps;
  });
  return program.run();
}
