// A program whose answer depends on the maths library, on a shared library of its own, and on files
// that main() reads in all the usual ways.
// Usage: recipe STEPS [WAY FILE]...

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <bellows/bellows.hpp>
#include <cfenv>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <future>
#include <mutex>
#include <string>
#include <thread>

extern "C" double seasoning();

namespace {

using bellows::Index;

double read_descriptor(int file) {
  std::array<char, 32> text{};
  const bool has_text = read(file, text.data(), text.size() - 1) > 0;
  close(file);
  return has_text ? std::atof(text.data()) : 0;
}

[[gnu::noinline]] void fill_stack() {
  std::array<volatile char, 3 << 20> scratch;
  for (std::size_t at = scratch.size(); at > 0; at -= 1024) scratch[at - 1] = 1;
}

double take(const std::string& way, const char* path) {
  double value = 0;
  if (way == "stream") std::ifstream(path) >> value;
  if (way == "open") value = read_descriptor(open(path, O_RDONLY));
  if (way == "stdio") value = read_descriptor(dup(fileno(std::fopen(path, "r"))));
  if (way == "size") value = take("open", path) + 1e-3 * std::filesystem::file_size(path);
  if (way == "long") value = static_cast<double>(std::exp(std::strtold(path, nullptr)));
  if (way == "traps") feenableexcept(FE_UNDERFLOW | FE_INVALID);
  if (way == "trapping" && fegetexcept() == 0) throw std::runtime_error("the traps are off");
  if (way == "stack") fill_stack();
  if (way == "exists") value = std::filesystem::exists(path) ? 1 : 0;
  if (way == "thread") std::thread([&] { value = take("stream", path); }).join();
  if (way == "optional" && std::filesystem::exists(path)) value = take("stream", path);
  if (way == "needed" && !(std::ifstream(path) >> value)) throw std::runtime_error("no table");
  if (way == "glance") take("stream", path);
  if (way == "hesitant") usleep(300'000), take("exists", path), usleep(300'000);
  if (way == "plugin" || way == "visitor") {
    void* const library = dlopen(path, RTLD_NOW);
    value = reinterpret_cast<double (*)()>(dlsym(library, "seasoning"))();
    if (way == "visitor") dlclose(library);
  }
  return value;
}

const char* map(const char* path) {
  const int file = open(path, O_RDONLY);
  const void* const bytes = mmap(nullptr, 1, PROT_READ, MAP_SHARED, file, 0);
  close(file);
  return static_cast<const char*>(bytes);
}

bool is_node_before_run() {
  return std::getenv("BELLOWS_NODE") != nullptr;
}

struct Globals {
  std::int64_t mood = std::getenv("RECIPE_MOOD") != nullptr ? 1 : 0;
};

}  // namespace

// These stand for a library's private state: in this namespace, the freeze leaves them alone.
namespace bellows::library {

std::atomic<bool> is_asked;
std::atomic<bool> is_answered;
double answer = 0;

template <class Make>
auto at_first_use(const Make& make) {
  static const auto value = make();
  return value;
}

}  // namespace bellows::library

using namespace bellows::library;

int main(int argc, char** argv) {
  const std::uint64_t steps = std::atol(argv[1]);
  double spice = 0;
  std::string late;  // Each tile's start reads this one.
  int held = -1;     // And this one, which stays open.
  bool is_brief = false;
  const char* mapped = "0";
  std::array<std::string, 2> lazy;  // The way and the file, of what only the kernel takes.
  for (int at = 2; at + 1 < argc; at += 2) {
    const std::string way = argv[at];
    if (way.starts_with("lazy-")) lazy = {way.substr(5), argv[at + 1]};
    if (way == "brief") is_brief = std::filesystem::exists(argv[at + 1]);
    if (way == "mapped") mapped = map(argv[at + 1]);
    spice = spice / 2 + take(way, argv[at + 1]);
    if (way == "late") late = argv[at + 1];
    if (way == "held") held = open(argv[at + 1], O_RDONLY);
  }

  // A thread of main()'s, which reads the file once a kernel asks for it, or just as run() begins.
  const bool reads_at_run = lazy[0] == "prefetch" && is_node_before_run();
  const auto task = [=] {
    while (reads_at_run && is_node_before_run()) std::this_thread::yield();
    if (!reads_at_run) is_asked.wait(false);
    for (; lazy[0] == "watcher"; usleep(1000)) take("stream", lazy[1].c_str());
    answer = take("stream", lazy[1].c_str());
    is_answered = true;
    is_answered.notify_all();
  };
  const bool waits_for_thread = lazy[0] == "pool" || lazy[0] == "prefetch";
  if (waits_for_thread || lazy[0] == "watcher") std::thread(task).detach();

  bellows::Program<Globals> program({.extent = {64, 64}});
  const auto u = program.field<double>("u");
  if (std::getenv("RECIPE_WALLS") != nullptr) program.mirror(u, bellows::kAllEdges);
  if (std::getenv("RECIPE_SIDE_DISH") != nullptr) program.field<float>("side");
  if (!late.empty()) program.preflight([=] { take("stream", late.c_str()); });
  program.start([=](auto& tile) {
    double base = 0;
    if (!late.empty() && !(std::ifstream(late) >> base)) throw std::runtime_error("no " + late);
    if (char digit = 0; pread(held, &digit, 1, 0) == 1) base += digit;
    const auto out = tile.write(u);
    tile.for_each([&](Index i, Index j, Index) { out(i, j) = base + (i * 79 + j * 31) % 101; });
  });
  const auto stir = program.phase("stir").reads(u, {.depth = 1}).writes(u).kernel([=](auto& tile) {
    const double table = at_first_use([&] {
      is_asked = true;
      is_asked.notify_all();
      if (!waits_for_thread) return take(lazy[0], lazy[1].c_str());
      is_answered.wait(false);
      return answer;
    });
    const bool is_cued = lazy[0] == "cue" && access(lazy[1].c_str(), F_OK) == 0;
    if (is_cued) usleep(10);
    if (lazy[0] == "cue" && write(STDOUT_FILENO, "", 0) != 0) return;
    const bool is_switched =
        (lazy[0] == "switch" || lazy[0] == "hesitant") && access(lazy[1].c_str(), F_OK) == 0;
    const auto is_there = [&] { return access(lazy[1].c_str(), F_OK) == 0; };
    const bool was_there = at_first_use([&] {
      return (lazy[0] == "late-switch" && is_there()) ||
             (lazy[0] == "late-thread" && std::async(std::launch::async, is_there).get());
    });
    const bool is_switched_late = was_there || (lazy[0].ends_with("rare-switch") && is_there());
    if (lazy[0] == "busy-rare-switch") close(open("/dev/null", O_WRONLY));
    while (lazy[0] == "gate" && !is_there() && tile.step() + 1 >= steps) sleep(1);
    const double shift = spice + table + (is_switched_late && tile.step() == steps ? 1 : 0) +
                         (is_switched ? 1 : 0) + (*mapped - '0');
    const auto in = tile.read(u);
    const auto out = tile.write(u);
    tile.for_each([&](Index i, Index j, Index) {
      const double around = in(i - 1, j) + in(i + 1, j) + in(i, j - 1) + in(i, j + 1);
      out(i, j) = std::sin(3.1 * around + shift) * std::exp(in(i, j) / 200) * seasoning();
    });
    if (std::getenv("RECIPE_HURRY") == nullptr) usleep(100);
  });
  program.loop([=](auto& loop) {
    loop.run(stir);
    return loop.step() < steps - (is_brief ? 1 : 0);
  });
  return program.run();
}
