// Diffusion on a machine that fails on demand. A node with FRAIL_SWITCHES set looks in that folder
// for these files. None of them changes any result.
//
// - flip: once, a bit flips in a copy of a tile, just after that was hashed. The file then goes.
// - flip-rock: the same, in the copy of a field that never changes, which later saves share.
// - flip-specimen: the same, in the node's own specimen, just before it is to compute that again.
// - no-memory: there is no memory for a copy of a tile.
// - disk-full: writing a spilled copy fails.
// - disk-hangs: writing a spilled copy never returns.

#include <dlfcn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <bellows/bellows.hpp>
#include <cerrno>
#include <chrono>
#include <filesystem>
#include <new>
#include <thread>

#include "protocol/bulk/cargo.hpp"

namespace {

using bellows::Index;
using bellows::protocol::Cargo;
namespace fs = std::filesystem;

// Tests give it tiles of 64 x 64 cells, so that a copy is known by its size.
constexpr std::size_t kCopyBytes = sizeof(double) * 64 * 64;

using Rock = std::array<double, 4>;
constexpr std::size_t kRockBytes = sizeof(Rock) * 64 * 64;

}  // namespace

// These stand for the machine, and in this namespace the freeze leaves them alone.
namespace bellows::machine {

// What such a thread hashes is a spot check's result, and no copy.
thread_local bool runs_kernels = false;

// An audit's specimen is computed from as soon as it has been checked. A bit that flipped then
// would rightly put the job in doubt.
thread_local bool checks_a_specimen = false;

fs::path switch_file(const char* name) {
  static const char* const folder = std::getenv("FRAIL_SWITCHES");
  return fs::path(folder != nullptr ? folder : "/dev/no-switches") / name;
}

auto real_hash() {
  static const auto real =
      reinterpret_cast<std::uint64_t (*)(const void*, std::size_t, std::uint64_t)>(
          dlsym(RTLD_NEXT, "XXH3_64bits_withSeed_dispatch"));
  return real;
}

}  // namespace bellows::machine

using namespace bellows::machine;

namespace {

void flip_a_bit(const void* bytes) {
  static_cast<char*>(const_cast<void*>(bytes))[99] ^= 1;
}

bool is_spill_file(int descriptor) {
  std::error_code gone;
  const auto path = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), gone);
  return path.parent_path().filename() == "spill";
}

}  // namespace

// The linker puts this around protocol::check(const Cargo&).
extern "C" void __real__ZN7bellows8protocol5checkERKNS0_5CargoE(const Cargo& cargo);
extern "C" void __wrap__ZN7bellows8protocol5checkERKNS0_5CargoE(const Cargo& cargo) {
  checks_a_specimen = !cargo.audit_sample.empty();
  struct Mark {
    ~Mark() { checks_a_specimen = false; }
  } const mark;
  __real__ZN7bellows8protocol5checkERKNS0_5CargoE(cargo);
}

// And this around protocol::Judge::recheck(const Cargo&).
extern "C" void __real__ZN7bellows8protocol5Judge7recheckERKNS0_5CargoE(void* judge,
                                                                        const Cargo& own);
extern "C" void __wrap__ZN7bellows8protocol5Judge7recheckERKNS0_5CargoE(void* judge,
                                                                        const Cargo& own) {
  // The bytes may be shared with a save, which is to stay sound.
  Cargo kept = own;
  for (auto& piece : kept.pieces) {
    if (piece.bytes.size() < kCopyBytes || unlink(switch_file("flip-specimen").c_str()) != 0)
      continue;
    piece.bytes = bellows::Buffer::copy_of(piece.bytes.text());
    piece.bytes.chars()[kCopyBytes / 2 + 101] ^= 1;
  }
  __real__ZN7bellows8protocol5Judge7recheckERKNS0_5CargoE(judge, kept);
}

// Every copy of a tile is hashed, on its way out or in, by the task that has just allocated it.
extern "C" std::uint64_t XXH3_64bits_withSeed_dispatch(const void* bytes, std::size_t size,
                                                       std::uint64_t seed) {
  const std::uint64_t hash = real_hash()(bytes, size, seed);
  if (size == kRockBytes && !runs_kernels && unlink(switch_file("flip-rock").c_str()) == 0)
    flip_a_bit(bytes);
  if (size != kCopyBytes) return hash;
  if (exists(switch_file("no-memory"))) throw std::bad_alloc();
  if (runs_kernels || checks_a_specimen) return hash;
  if (unlink(switch_file("flip").c_str()) == 0) flip_a_bit(bytes);
  return hash;
}

extern "C" ssize_t write(int descriptor, const void* bytes, std::size_t size) {
  if (size >= kCopyBytes && is_spill_file(descriptor)) {
    while (exists(switch_file("disk-hangs"))) std::this_thread::sleep_for(std::chrono::seconds(1));
    if (exists(switch_file("disk-full"))) {
      errno = ENOSPC;
      return -1;
    }
  }
  return syscall(SYS_write, descriptor, bytes, size);
}

int main(int argc, char** argv) {
  Index size = 256;
  std::uint64_t steps = 10;
  double pace = 0;
  bool has_rock = false;
  CLI::App app("Diffusion on a machine that fails on demand");
  app.add_option("--size", size, "Cells along each side");
  app.add_flag("--rock", has_rock, "Add a large field that never changes");
  app.add_option("--steps", steps, "Supersteps to run");
  app.add_option("--pace", pace, "Node-seconds of sleep in each superstep");
  CLI11_PARSE(app, argc, argv);

  bellows::Program program({.extent = {size, size}});
  const auto heat = program.field<double>("heat");
  if (has_rock) program.field<Rock>("rock");
  program.start([=](auto& tile) {
    runs_kernels = true;
    const auto out = tile.write(heat);
    tile.for_each(
        [&](Index i, Index j, Index) { out(i, j) = static_cast<double>((i * 31 + j * 17) % 101); });
  });
  const auto spread =
      program.phase("spread").reads(heat, {.depth = 1}).writes(heat).kernel([=](auto& tile) {
        runs_kernels = true;
        const double share =
            static_cast<double>(tile.box().cells()) / static_cast<double>(size * size);
        std::this_thread::sleep_for(std::chrono::duration<double>(pace * share));
        const auto in = tile.read(heat);
        const auto out = tile.write(heat);
        tile.for_each([&](Index i, Index j, Index) {
          out(i, j) = (in(i, j) + in(i - 1, j) + in(i + 1, j) + in(i, j - 1) + in(i, j + 1)) / 5;
        });
      });
  program.loop([=](auto& loop) { return loop.run(spread).step() < steps; });
  return program.run();
}
