#include "store/disk/hold_mark.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <chrono>
#include <condition_variable>
#include <cstdlib>
#include <mutex>
#include <string>
#include <thread>
#include <utility>

namespace bellows::store {
namespace {

namespace fs = std::filesystem;

constexpr const char* kSuffix = ".held-";
constexpr std::chrono::seconds kTouchEvery{10};
/// It allows for clocks that differ, and for a cache of attributes.
constexpr std::chrono::minutes kLapsesAfter{10};

class Mark {
 public:
  explicit Mark(std::string path)
      : path_(std::move(path)), toucher_([this](const std::stop_token& stop) { touch(stop); }) {}
  Mark(const Mark&) = delete;
  Mark& operator=(const Mark&) = delete;
  ~Mark() { ::unlink(path_.c_str()); }

 private:
  void touch(const std::stop_token& stop) const {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any sleeper;
    while (!sleeper.wait_for(lock, stop, kTouchEvery, [&] { return stop.stop_requested(); }))
      ::utimensat(AT_FDCWD, path_.c_str(), nullptr, 0);
  }

  std::string path_;
  std::jthread toucher_;
};

}  // namespace

std::shared_ptr<void> mark_as_held(const fs::path& file) {
  std::string path = file.native() + kSuffix + "XXXXXX";
  const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) return nullptr;
  ::close(descriptor);
  return std::make_shared<Mark>(std::move(path));
}

bool is_marked_as_held(const fs::path& file) {
  std::error_code why;
  for (fs::directory_iterator entry(file.parent_path(), why), end; !why && entry != end;
       entry.increment(why)) {
    if (!entry->path().native().starts_with(file.native() + kSuffix)) continue;
    std::error_code gone;
    const auto touched = entry->last_write_time(gone);
    if (!gone && touched + kLapsesAfter > fs::file_time_type::clock::now()) return true;
  }
  return false;
}

}  // namespace bellows::store
