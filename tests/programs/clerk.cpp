// Uses one file in one way, and adds what it learns to its cells.
// Usage: clerk WHERE WAY FILE [WAY OF MAIN]
// WHERE is main, kernel, thread (one that a kernel starts, with all signals blocked) or loop. Those
// begin at superstep 20 of 40. The loop has one iteration.

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <glob.h>
#include <iconv.h>
#include <pwd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <bellows/bellows.hpp>
#include <clocale>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <future>
#include <map>
#include <mutex>
#include <string>
#include <thread>

namespace {

namespace fs = std::filesystem;
using Path = const std::string&;
using Way = int (*)(Path);

constexpr std::uint64_t kFirstStep = 20;
constexpr std::uint64_t kSteps = 40;

int first_byte(int file) {
  char byte = 0;
  if (read(file, &byte, 1) != 1) byte = 0;
  close(file);
  return byte;
}

int read_mapped(Path path) {
  const int file = open(path.c_str(), O_RDONLY);
  return *static_cast<const char*>(mmap(nullptr, 1, PROT_READ, MAP_SHARED, file, 0));
}

int count_matches(Path path) {
  glob_t found{};
  const int count = glob((path + "*").c_str(), 0, nullptr, &found) == 0 ? found.gl_pathc : 0;
  globfree(&found);
  return count;
}

// main() leaves these open.
FILE* held_stream = nullptr;
int held_descriptor = -1;

int hold(Path path) {
  held_stream = std::fopen(path.c_str(), "r");
  held_descriptor = open(path.c_str(), O_RDONLY);
  const void* const bytes = mmap(nullptr, 1, PROT_READ, MAP_SHARED, fileno(held_stream), 0);
  return std::fgetc(held_stream) + *static_cast<const char*>(bytes);
}

int read_held_descriptor(Path /*path*/) {
  char byte = 0;
  return read(held_descriptor, &byte, 1) == 1 ? byte : 0;
}

int seek_and_read_held(Path path) {
  std::fseek(held_stream, 1, SEEK_SET);
  if (lseek(held_descriptor, 0, SEEK_CUR) != 0) lseek(held_descriptor, 0, SEEK_SET);
  return std::fgetc(held_stream) + read_held_descriptor(path);
}

/// The C library reads files of its own for each of these.
int use_machine(Path /*path*/) {
#ifdef __SANITIZE_THREAD__
  // ThreadSanitizer does not see the locks that the C library has around its locales.
  static std::mutex seen;
  const std::lock_guard lock(seen);
#endif
  const std::time_t time = 0;
  std::tm parts{};
  localtime_r(&time, &parts);
  if (const locale_t locale = newlocale(LC_ALL_MASK, "C.UTF-8", nullptr)) freelocale(locale);
  iconv_close(iconv_open("ISO-8859-2", "UTF-8"));
  passwd user{};
  passwd* found = nullptr;
  std::array<char, 4096> text{};
  getpwuid_r(getuid(), &user, text.data(), text.size(), &found);
  first_byte(open("/proc/self/status", O_RDONLY));
  return sysconf(_SC_NPROCESSORS_ONLN) > 0 && dlopen("libanl.so.1", RTLD_NOW) != nullptr ? 1 : 0;
}

Way way_named(const std::string& name) {
  const std::map<std::string, Way> ways{
      {"none", [](Path) { return 0; }},
      {"read", [](Path path) { return std::ifstream(path).get(); }},
      {"read-mapped", read_mapped},
      {"bare-read",
       [](Path path) { return first_byte(syscall(SYS_openat, AT_FDCWD, path.c_str(), 0)); }},
      {"ask", [](Path path) { return access(path.c_str(), F_OK); }},
      {"bare-ask",
       [](Path path) -> int { return syscall(SYS_faccessat, AT_FDCWD, path.c_str(), F_OK); }},
      {"ask-at-home",
       [](Path path) {
         return access((std::getenv("HOME") + ("/.config/" + path)).c_str(), F_OK);
       }},
      {"size", [](Path path) -> int { return fs::file_size(path); }},
      {"list", count_matches},
      {"load", [](Path path) { return dlopen(path.c_str(), RTLD_NOW) != nullptr ? 1 : 0; }},
      {"hold", hold},
      {"next-of-stream", [](Path) { return std::fgetc(held_stream); }},
      {"next-of-descriptor", read_held_descriptor},
      {"seek-and-read", seek_and_read_held},
      {"machine", use_machine}};
  return ways.at(name);
}

int on_deaf_thread(Way way, Path path) {
  const auto use = [&] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    return way(path);
  };
  return std::async(std::launch::async, use).get();
}

struct Globals {
  std::int64_t gain = 0;
};

}  // namespace

int main(int argc, char** argv) {
  const std::string where = argv[1];
  const Way way = way_named(argv[2]);
  const std::string path = argv[3];
  if (argc > 4) way_named(argv[4])(path);
  const int base = where == "main" ? way(path) : 0;

  bellows::Program<Globals> program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  const auto grow = program.phase("grow").updates(u).kernel([=](auto& tile) {
    std::int64_t gain = base + tile.globals().gain;
    if (tile.step() >= kFirstStep && where == "kernel") gain += way(path);
    if (tile.step() >= kFirstStep && where == "thread") gain += on_deaf_thread(way, path);
    const auto cells = tile.write(u);
    tile.for_each([&](auto i, auto j, auto) { cells(i, j) += gain; });
  });
  program.loop([=](auto& loop) {
    while (loop.run(grow).step() < kSteps) {
      if (loop.step() + 1 >= kFirstStep && where == "loop") loop.globals().gain = way(path);
    }
    return false;
  });
  return program.run();
}
