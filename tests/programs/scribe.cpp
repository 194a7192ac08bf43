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
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <utility>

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

/// The first process to open it holds its call until another has come to the same point.
Use opened_at_once(Path path) {
  const auto once = std::make_shared<std::once_flag>();
  return [=](int step) {
    const auto begin = [=] {
      const bool is_first = mkdir("cue-first", 0777) == 0;
      while (!is_first && !fs::exists("cue-written")) usleep(1000);
      if (!is_first) mkdir("cue-second", 0777);
      writer(std::fopen(path, "w"))(is_first ? 1 : 2);
      mkdir("cue-written", 0777);
      while (!fs::exists("cue-second")) usleep(1000);
      usleep(200'000);
    };
    if (step == kSteps) std::call_once(*once, begin);
    return 0;
  };
}

Use after_command(const std::string& command, Path path) {
  if (std::system(command.c_str()) != 0) std::abort();
  return appender(path);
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
          {"log-at-once", opened_at_once},
          {"log-rm", [](Path path) { return after_command("rm -f fi*", path); }},
          {"log-echo", [](Path path) { return after_command("echo top >file", path); }},
          {"log-in-folder", [](Path path) { return after_command("rm -rf out; mkdir out", path); }},
          {"log-restored",
           [](Path path) -> Use {
             FILE* const file = with_heading(std::fopen(path, "w"));
             return [=](int step) {
               const off_t end = std::ftell(file);
               std::rewind(file);
               writer(file)(step + 100);
               return std::fseek(file, end, SEEK_SET), writer(file)(step);
             };
           }},
          {"log-counted", [](Path path) -> Use {
             FILE* const file = with_heading(std::fopen(path, "w"));
             return [=](int step) {
               std::fseek(file, 0, SEEK_SET);
               writer(file)(step + 100);
               return std::fseek(file, 0, SEEK_END), writer(file)(step);
             };
           }}};
}

/// It makes room for a heading in its first call, which is another one in each process.
Use placed_once(const Use& place, const Use& put) {
  const auto is_placed = std::make_shared<bool>();
  return [=](int step) {
    if (!std::exchange(*is_placed, true)) place(64);
    return put(step);
  };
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
          {"table-buffered",
           [](Path path) -> Use {
             const auto file = std::make_shared<std::ofstream>(path);
             return [=](int step) { return !(file->seekp(step * 4L) << record(step)); };
           }},
          {"table-pwrite",
           [](Path path) -> Use {
             const int file = creat(path, 0666);
             return
                 [=](int step) { return pwrite(file, record(step).data(), 4, 160 - step * 4) - 4; };
           }},
          {"spoil-unplaced", [](Path path) { return writer(std::fopen(path, "r+")); }},
          {"spoil-stdio",
           [](Path path) {
             FILE* const file = std::fopen(path, "w");
             return placed_once([=](int at) { return std::fseek(file, at, 0); }, writer(file));
           }},
          {"spoil-dup",
           [](Path path) {
             const int file = dup(creat(path, 0666));
             return placed_once([=](int at) { return lseek(file, at, SEEK_SET); }, writer(file));
           }},
          {"spoil-stream",
           [](Path path) {
             const auto file = std::make_shared<std::ofstream>(path);
             return placed_once([=](int at) { return !file->seekp(at); },
                                [=](int step) { return !(*file << record(step)); });
           }},
          {"spoil-skipping",
           [](Path path) -> Use {
             FILE* const file = std::fopen(path, "r+");
             return [=](int step) { return std::fseek(file, 1, SEEK_CUR), writer(file)(step); };
           }},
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
      {"switch-grown",
       [](Path path) {
         std::ofstream(path, std::ios::app) << "top\n";
         return switched(fs::file_size(path) == 8);
       }},
      {"switch-told",
       [](Path path) {
         FILE* const file = with_heading(std::fopen(path, "a"));
         return switched(std::fflush(file) == 0 && std::ftell(file) == 8);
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
Use reader(std::string means, const std::string& seeks, Path path) {
  if (means.starts_with("thread-")) {
    const Use use = reader(means.substr(7), seeks, path);
    return [=](int step) { return std::async(std::launch::async, use, step).get(); };
  }
  FILE* file = std::fopen(path, "r");
  int descriptor = open(path, O_RDONLY);
  auto stream = std::make_shared<std::ifstream>(path);
  if (means.starts_with("dup-")) {
    means.erase(0, 4);
    dup2(descriptor, STDIN_FILENO);
    file = stdin;
    close(std::exchange(descriptor, fcntl(descriptor, F_DUPFD_CLOEXEC, 0)));
  }
  if (seeks == "never") stream->get(), std::fgetc(file), next_byte(descriptor);
  if (means.starts_with("moved-")) {
    means.erase(0, 6);
    std::ifstream passing(std::move(*stream));
    *(stream = std::make_shared<std::ifstream>()) = std::move(passing);
  }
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

// Two more arguments may follow: how a reader seeks, and "kernel" or "loop".
int main(int argc, char** argv) {
  Ways ways = logs();
  ways.merge(tables());
  ways.merge(switches());
  const Use use =
      ways.contains(argv[1]) ? ways.at(argv[1])(argv[2]) : reader(argv[1], argv[3], argv[2]);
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
