// In superstep 20 a kernel changes memory that is hard to find, or to name. Usage: stray WAY [FILE]

#include <bellows/unchecked.h>
#include <fcntl.h>
#include <malloc.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>
#include <xmmintrin.h>

#include <atomic>
#include <bellows/bellows.hpp>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <new>
#include <string>
#include <thread>
#include <vector>

extern "C" long count_call();

namespace statistics {
long turns = 0;
}
namespace physics {
long turns = 0;
}
long results = 0;
long checkpoint = 0;

namespace {

struct [[gnu::packed]] {
  char kind;
  char* flags;
} header;

struct alignas(64) Wide {
  char flags[64];
};

/// Gives an array that is indexed from 1, and leaves no other pointer to it.
[[gnu::noinline]] char* allocate(const std::string& way) {
  if (way == "one-based") return static_cast<char*>(std::calloc(4000, 1)) - way.size() / 9;
  if (way == "packed") return header.flags = static_cast<char*>(std::calloc(64, 1)), nullptr;
  if (way == "pvalloc") return static_cast<char*>(pvalloc(64));
  if (way == "sbrk") return static_cast<char*>(sbrk(64));
  if (way == "new-nothrow") return new (std::nothrow) char[64]();
  if (way == "new-aligned") return (new Wide())->flags;
  return new char[64]();
}

/// Memory of the program's that no call changes, but that cannot be read or protected as a whole.
void set_up_awkward_memory(const std::string& way) {
  constexpr std::size_t kBytes = std::size_t{1} << 20;
  constexpr int kBoth = PROT_READ | PROT_WRITE;
  static void* volatile kept = nullptr;
  if (way == "beyond-the-file") {
    const int file = open("stray.py", O_RDONLY);
    kept = mmap(nullptr, kBytes, kBoth, MAP_PRIVATE, file, 0);
    close(file);
  } else if (way == "signal-stack") {
    const stack_t stack{.ss_sp = std::malloc(kBytes), .ss_flags = 0, .ss_size = kBytes};
    sigaltstack(&stack, nullptr);
  } else if (way == "awaited") {
    static std::atomic<int> never;
    std::thread([] { usleep(10000), never.wait(0); }).detach();
  } else if (way == "mapped-stack" || way == "allocated-stack") {
    kept = way == "mapped-stack" ? mmap(nullptr, kBytes, kBoth, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                                 : std::aligned_alloc(4096, kBytes);
    pthread_attr_t how;
    pthread_attr_init(&how);
    pthread_attr_setstack(&how, kept, kBytes);
    pthread_t thread{};
    const auto doze = [](void*) -> void* {
      for (;;) usleep(100);
    };
    pthread_create(&thread, &how, doze, nullptr);
  }
}

/// One becomes the buffer of a stream, and one the counter of a thread.
[[gnu::noinline]] std::FILE* hand_over_blocks() {
  std::FILE* const log = fdopen(dup(STDERR_FILENO), "w");
  std::setvbuf(log, static_cast<char*>(std::malloc(999)), _IOLBF, 999);
  const auto beat = [](void* ticks) -> void* {
    for (;; usleep(100)) ++*static_cast<long*>(ticks);
  };
  pthread_t thread{};
  pthread_create(&thread, nullptr, beat, std::calloc(1, sizeof(long)));
  return log;
}

long resident_mib() {
  long all = 0, resident = 0;
  std::ifstream("/proc/self/statm") >> all >> resident;
  return resident >> 8;
}

}  // namespace

int main(int count, char** words) {
  const std::string way = words[1], file = count > 2 ? words[2] : "";
  char* const flags = allocate(way);
  std::FILE* const log = way == "handed-over" ? hand_over_blocks() : nullptr;
  if (way == "awkward") set_up_awkward_memory(file);
  if (file == "declares") bellows_unchecked_environment("STRAY");
  if (way == "reads") std::ifstream(file) >> results;
  if (way == "frees") {
    const std::vector<std::vector<char>> gathers(200, std::vector<char>(1 << 20, 1));
    results = resident_mib() + gathers.back().back();
  }
  bellows::Program program({.extent = {32, 32}});
  const auto u = program.field<double>("u");
  if (way == "preflight") program.preflight([] { ++results; });
  const auto add = program.phase("add").updates(u).kernel([&](auto& tile) {
    if (tile.step() != 20 || !tile.box().contains(0, 0, 0)) return;
    if (way == "library") {
      count_call();
    } else if (way == "statistics" || way == "physics") {
      ++(way == "physics" ? physics::turns : statistics::turns);
    } else if (way == "checkpoint") {
      ++checkpoint;
    } else if (way == "writes") {
      std::ofstream(file) << "overwritten";
    } else if (way == "awkward") {
      ++results, usleep(20000), --results;
    } else if (way == "handed-over") {
      std::fputs("a line\n", log), usleep(10000);
    } else if (way != "plain" && way != "draws" && way != "reads" && way != "frees" &&
               way != "thread" && way != "preflight") {
      ++(flags != nullptr ? flags : header.flags)[1];
    }
  });
  // It leaves flush-to-zero on, which must not reach its next call.
  const auto flush = program.phase("flush").writes(u).any_box().kernel([&](auto& tile) {
    const volatile double tiny = 1e-300;
    const auto out = tile.write(u);
    tile.for_each([&](auto i, auto j, auto) { out(i, j) = tiny * 1e-10; });
    _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
  });
  program.loop([&](auto& loop) {
    if (way == "draws" && loop.step() > 20) {
      close(socket(AF_INET, SOCK_DGRAM, 0));  // No witness gets beyond this.
      if (file == "seeded") srand48(static_cast<long>(loop.step()));
      if (lrand48() % 2 == 0) loop.run(add);
    }
    return loop.run(way == "flush" ? flush : add).step() < 30;
  });
  int status = 0;
  way == "thread" ? std::thread([&] { status = program.run(); }).join()
                  : static_cast<void>(status = program.run());
  if (way == "frees") std::printf("%ld MiB less\n", results - resident_mib());
  return status;
}
