// Diffusion on a machine that fails on demand. A node with FRAIL_SWITCHES set looks in that folder
// for these files. None of them changes any result.
//
// - flip: once, a bit flips in a copy of a tile, just after that was hashed. The file then goes.
// - flip-rock: the same, in the copy of a field that never changes, which later saves share.
// - flip-specimen: the same, in the node's own specimen, just before it is to compute that again.
// - no-memory: there is no memory for a copy of a tile.
// - disk-full: writing a spilled copy fails.
// - disk-hangs: writing a spilled copy never returns.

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

#include "base/blob.hpp"
#include "protocol/bulk/cargo.hpp"

namespace {

using bellows::Buffer;
using bellows::Index;
using bellows::SharedBlob;
using bellows::protocol::Cargo;
namespace fs = std::filesystem;

// Tests give it tiles of 64 x 64 cells, so that a copy is known by its size.
constexpr std::size_t kCopyBytes = sizeof(double) * 64 * 64;

using Rock = std::array<double, 4>;
constexpr std::size_t kRockBytes = sizeof(Rock) * 64 * 64;

}  // namespace

// These stand for the machine, and in this namespace the freeze leaves them alone.
namespace bellows::machine {

fs::path switch_file(const char* name) {
  static const char* const folder = std::getenv("FRAIL_SWITCHES");
  return fs::path(folder != nullptr ? folder : "/dev/no-switches") / name;
}

}  // namespace bellows::machine

using namespace bellows::machine;

namespace {

bool is_struck(std::size_t size) {
  if (size != kCopyBytes && size != kRockBytes) return false;
  return unlink(switch_file(size == kRockBytes ? "flip-rock" : "flip").c_str()) == 0;
}

void flip_a_bit(const Buffer& bytes) {
  bytes.chars()[99] ^= 1;
}

void need_memory(std::size_t size) {
  if (size == kCopyBytes && exists(switch_file("no-memory"))) throw std::bad_alloc();
}

bool is_spill_file(int descriptor) {
  std::error_code gone;
  const auto path = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), gone);
  return path.parent_path().filename() == "spill";
}

}  // namespace

// The linker puts this around protocol::check(const Cargo&), which every copy that comes in meets.
extern "C" void __real__ZN7bellows8protocol5checkERKNS0_5CargoE(const Cargo& cargo);
extern "C" void __wrap__ZN7bellows8protocol5checkERKNS0_5CargoE(const Cargo& cargo) {
  for (const auto& piece : cargo.pieces) need_memory(piece.bytes.size());
  __real__ZN7bellows8protocol5checkERKNS0_5CargoE(cargo);
  // An audit's specimen is computed from as soon as it has been checked. A bit that flipped then
  // would rightly put the job in doubt.
  if (!cargo.audit_sample.empty()) return;
  for (const auto& piece : cargo.pieces) {
    if (is_struck(piece.bytes.size())) flip_a_bit(piece.bytes);
  }
}

// And this around store::Shelf::put_pinned(SharedBlob), for the owner's copies. One that is
// borrowed from its tile first gets memory of its own, as it would if its field were to change.
extern "C" SharedBlob __real__ZN7bellows5store5Shelf10put_pinnedESt10shared_ptrIKNS_4BlobEE(
    void* shelf, SharedBlob copy);
extern "C" SharedBlob __wrap__ZN7bellows5store5Shelf10put_pinnedESt10shared_ptrIKNS_4BlobEE(
    void* shelf, SharedBlob copy) {
  if (is_struck(copy->size())) {
    copy->detach();
    flip_a_bit(copy->fetch());
  }
  return __real__ZN7bellows5store5Shelf10put_pinnedESt10shared_ptrIKNS_4BlobEE(shelf,
                                                                               std::move(copy));
}

// And this around Buffer::in_turn(std::size_t), from which every copy of a live field comes.
extern "C" Buffer __real__ZN7bellows6Buffer7in_turnEm(std::size_t size);
extern "C" Buffer __wrap__ZN7bellows6Buffer7in_turnEm(std::size_t size) {
  need_memory(size);
  return __real__ZN7bellows6Buffer7in_turnEm(size);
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
    piece.bytes = Buffer::copy_of(piece.bytes.text());
    piece.bytes.chars()[kCopyBytes / 2 + 101] ^= 1;
  }
  __real__ZN7bellows8protocol5Judge7recheckERKNS0_5CargoE(judge, kept);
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
    const auto out = tile.write(heat);
    tile.for_each(
        [&](Index i, Index j, Index) { out(i, j) = static_cast<double>((i * 31 + j * 17) % 101); });
  });
  const auto spread =
      program.phase("spread").reads(heat, {.depth = 1}).writes(heat).kernel([=](auto& tile) {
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
