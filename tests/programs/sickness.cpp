// Preloaded into a node, this makes it sick on request: its disks, its allocator, its maths library
// or its kernels misbehave. SICKNESS_CHART names a file that tests/faults/rig/chart.py shares with
// it. There the test sets each ailment, and reads how often the node met it.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cfenv>
#include <cmath>
#include <csignal>
#include <cstdarg>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <memory>
#include <stdexcept>
#include <string_view>

namespace {

/// In the order of AILMENTS in chart.py, which says what each one does.
enum Ailment : std::uint8_t {
  kFailingReads,
  kFlippedReads,
  kFailingWrites,
  kFlippedWrites,
  kStaleMount,
  kHungMount,
  kSlowStore,
  kFullScratch,
  kFailingAllocations,
  kOddLibrary,
  kOddRounding,
  kOddKernels,
  kHungKernels,
  kCrashingKernels,
  kLongKernel,
  kSlowBetween,
  kPoisonSegfault,
  kPoisonAbort,
  kPoisonExit,
  kPoisonThrow,
  kPoisonHang,
  kAilments,
};

struct Line {
  std::atomic<std::uint64_t> setting;  ///< Zero while the node is free of the ailment.
  std::atomic<std::uint64_t> hits;
  std::atomic<std::uint64_t> first_hit_us;  ///< Unix time.
};

Line* chart = nullptr;
std::string_view job_folder, scratch_folder;

std::uint64_t setting(Ailment ailment) {
  return chart != nullptr ? chart[ailment].setting.load(std::memory_order_relaxed) : 0;
}

/// Whether the node has the ailment, which then counts as met.
bool meets(Ailment ailment) {
  if (setting(ailment) == 0) return false;
  timespec now{};
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &now);
  std::uint64_t never = 0;
  chart[ailment].first_hit_us.compare_exchange_strong(never,
                                                      now.tv_sec * 1'000'000 + now.tv_nsec / 1000);
  ++chart[ailment].hits;
  return true;
}

/// By raw system calls, so that the runtime does not take the chart for an input of the program.
[[gnu::constructor]] void open_chart() {
  const char* path = std::getenv("SICKNESS_CHART");
  if (path == nullptr) return;
  job_folder = std::getenv("SICKNESS_JOB");
  scratch_folder = std::getenv("SICKNESS_SCRATCH");
  const long file = syscall(SYS_openat, AT_FDCWD, path, O_RDWR);
  const long mapped = syscall(SYS_mmap, nullptr, sizeof(Line) * kAilments, PROT_READ | PROT_WRITE,
                              MAP_SHARED, file, 0);
  if (mapped == -1) std::abort();
  syscall(SYS_close, file);
  chart = reinterpret_cast<Line*>(mapped);
  meets(kOddLibrary);  // The test has then preloaded the build with a cosine of its own.
  if (meets(kOddRounding)) std::fesetround(FE_DOWNWARD);
}

void sleep_us(std::uint64_t time_us) {
  timespec left{static_cast<time_t>(time_us / 1'000'000),
                static_cast<long>(time_us % 1'000'000 * 1000)};
  while (nanosleep(&left, &left) != 0) {
  }
}

void hang_while(Ailment ailment) {
  if (!meets(ailment)) return;
  while (setting(ailment) != 0) sleep_us(20'000);
}

template <class Function>
Function* real(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

enum class Place : std::uint8_t { kElsewhere, kScratch, kJob, kCheckpoints, kSnapshots };

bool holds_fields(Place place) {
  return place >= Place::kCheckpoints;
}

bool has_sick_disks() {
  for (int ailment = kFailingReads; ailment <= kFullScratch; ++ailment) {
    if (setting(static_cast<Ailment>(ailment)) != 0) return true;
  }
  return false;
}

Place place_of(const char* name) {
  if (!has_sick_disks()) return Place::kElsewhere;
  const std::string_view path = name;
  if (path.starts_with(scratch_folder)) return Place::kScratch;
  if (!path.starts_with(job_folder)) return Place::kElsewhere;
  const std::string_view within = path.substr(job_folder.size());
  if (within.starts_with("/checkpoints")) return Place::kCheckpoints;
  return within.starts_with("/snapshots") ? Place::kSnapshots : Place::kJob;
}

Place place_of(int file) {
  if (!has_sick_disks()) return Place::kElsewhere;
  std::array<char, 32> link{};
  std::array<char, 1024> path{};
  std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", file);
  const int error = errno;
  syscall(SYS_readlink, link.data(), path.data(), path.size() - 1);
  errno = error;
  return place_of(path.data());
}

bool fail_with(int error) {
  errno = error;
  return true;
}

/// What befalls every call on the job's folder.
bool mount_fails(Place place) {
  if (place != Place::kJob && !holds_fields(place)) return false;
  hang_while(kHungMount);
  return meets(kStaleMount) && fail_with(ESTALE);
}

void cross_to_store(Place place, std::size_t bytes) {
  constexpr std::uint64_t kLatencyUs = 20'000;
  const std::uint64_t bytes_per_s = setting(kSlowStore);
  if (place == Place::kCheckpoints && bytes_per_s != 0 && meets(kSlowStore))
    sleep_us(kLatencyUs + bytes * 1'000'000 / bytes_per_s);
}

ssize_t reading(int file, void* to, const auto& read) {
  const Place place = place_of(file);
  if (mount_fails(place)) return -1;
  if (holds_fields(place) && meets(kFailingReads) && fail_with(EIO)) return -1;
  const ssize_t got = read();
  if (got <= 0) return got;
  cross_to_store(place, got);
  if (holds_fields(place) && meets(kFlippedReads)) static_cast<char*>(to)[got / 2] ^= 4;
  return got;
}

bool write_fails(int file, std::size_t bytes) {
  const Place place = place_of(file);
  if (mount_fails(place)) return true;
  if (holds_fields(place) && meets(kFailingWrites)) return fail_with(EIO);
  if (place == Place::kScratch && bytes > 0 && meets(kFullScratch)) return fail_with(ENOSPC);
  cross_to_store(place, bytes);
  return false;
}

/// From a copy with one bit flipped, if the node has that ailment.
ssize_t writing(int file, const void* from, std::size_t bytes, const auto& write) {
  constexpr std::size_t kPage = 4096;  // For files that bypass the page cache.
  if (write_fails(file, bytes)) return -1;
  if (bytes == 0 || !holds_fields(place_of(file)) || !meets(kFlippedWrites)) return write(from);
  const std::unique_ptr<char, decltype(&std::free)> copy(
      static_cast<char*>(std::aligned_alloc(kPage, bytes - bytes % kPage + kPage)), std::free);
  std::memcpy(copy.get(), from, bytes);
  copy.get()[bytes / 2] ^= 4;
  return write(copy.get());
}

std::size_t size_of(const iovec* pieces, int count) {
  std::size_t bytes = 0;
  for (int piece = 0; piece < count; ++piece) bytes += pieces[piece].iov_len;
  return bytes;
}

bool allocation_fails(std::size_t bytes) {
  const std::uint64_t least = setting(kFailingAllocations);
  return least != 0 && bytes >= least && meets(kFailingAllocations) && fail_with(ENOMEM);
}

bool meets_in(Ailment ailment, std::uint64_t step) {
  return setting(ailment) == step && meets(ailment);
}

void meet_poison(std::uint64_t step) {
  if (meets_in(kPoisonSegfault, step)) *static_cast<volatile int*>(nullptr) = 1;
  if (meets_in(kPoisonAbort, step)) std::abort();
  if (meets_in(kPoisonExit, step)) std::exit(0);  // As Fortran's STOP does.
  if (meets_in(kPoisonThrow, step)) throw std::runtime_error("this tile is poisoned");
  if (setting(kPoisonHang) == step) hang_while(kPoisonHang);
}

}  // namespace

extern "C" {

void* __libc_malloc(std::size_t);
void* __libc_calloc(std::size_t, std::size_t);
void* __libc_memalign(std::size_t, std::size_t);

void* malloc(std::size_t bytes) noexcept {
  return allocation_fails(bytes) ? nullptr : __libc_malloc(bytes);
}
void* calloc(std::size_t count, std::size_t bytes) noexcept {
  return allocation_fails(count * bytes) ? nullptr : __libc_calloc(count, bytes);
}
void* aligned_alloc(std::size_t alignment, std::size_t bytes) noexcept {
  return allocation_fails(bytes) ? nullptr : __libc_memalign(alignment, bytes);
}
void* mmap(void* at, std::size_t bytes, int access, int flags, int file, off_t offset) noexcept {
  if ((flags & MAP_ANONYMOUS) != 0 && allocation_fails(bytes)) return MAP_FAILED;
  return reinterpret_cast<void*>(syscall(SYS_mmap, at, bytes, access, flags, file, offset));
}

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const auto mode = va_arg(rest, mode_t);
  va_end(rest);
  static const auto next = real<int(const char*, int, ...)>("open");
  return mount_fails(place_of(path)) ? -1 : next(path, flags, mode);
}
ssize_t read(int file, void* to, std::size_t bytes) {
  return reading(file, to, [&] { return syscall(SYS_read, file, to, bytes); });
}
ssize_t pread(int file, void* to, std::size_t bytes, off_t at) {
  return reading(file, to, [&] { return syscall(SYS_pread64, file, to, bytes, at); });
}
ssize_t write(int file, const void* from, std::size_t bytes) {
  return writing(file, from, bytes,
                 [&](auto* data) { return syscall(SYS_write, file, data, bytes); });
}
ssize_t pwrite(int file, const void* from, std::size_t bytes, off_t at) {
  return writing(file, from, bytes,
                 [&](auto* data) { return syscall(SYS_pwrite64, file, data, bytes, at); });
}
ssize_t writev(int file, const iovec* pieces, int count) {
  if (count > 0 && pieces[0].iov_len > 0 && setting(kFlippedWrites) != 0 &&
      holds_fields(place_of(file)))
    return write(file, pieces[0].iov_base, pieces[0].iov_len);  // A short write is allowed.
  return write_fails(file, size_of(pieces, count)) ? -1 : syscall(SYS_writev, file, pieces, count);
}
int fsync(int file) {
  return write_fails(file, 0) ? -1 : static_cast<int>(syscall(SYS_fsync, file));
}
int fdatasync(int file) {
  return write_fails(file, 0) ? -1 : static_cast<int>(syscall(SYS_fdatasync, file));
}

#ifdef ODD_COSINE
double cos(double angle) noexcept {
  static const auto next = real<double(double)>("cos");
  return std::nextafter(next(angle), 0.0);
}
#endif

/// A program that wants sick kernels calls this in each, and adds the result to one of its cells.
std::uint64_t sickness_in_kernel(std::uint64_t step, bool has_first_cell) {
  hang_while(kHungKernels);
  if (meets(kCrashingKernels)) std::raise(SIGBUS);
  if (setting(kLongKernel) != 0 && chart[kLongKernel].hits == 0 && meets(kLongKernel))
    sleep_us(setting(kLongKernel));
  if (has_first_cell) meet_poison(step);
  return meets(kOddKernels) ? 1 : 0;
}

void sickness_in_between() {
  if (setting(kSlowBetween) != 0 && chart[kSlowBetween].hits == 0 && meets(kSlowBetween))
    sleep_us(setting(kSlowBetween));
}

}  // extern "C"
