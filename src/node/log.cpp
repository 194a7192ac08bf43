#include "node/log.hpp"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <string_view>
#include <thread>
#include <utility>

namespace bellows::node {
namespace {

constexpr std::size_t kMaxWaitingBytes = std::size_t{1} << 20;
constexpr std::chrono::seconds kFlushPatience{1};

/// Shared with the writing thread, which is never joined.
class Backlog {
 public:
  void add(std::string_view line) {
    const std::lock_guard lock(mutex_);
    if (waiting_.size() < kMaxWaitingBytes) {
      waiting_ += line;
    } else {
      ++dropped_;
    }
    changed_.notify_all();
  }

  void wait_until_written() {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kFlushPatience, [this] { return waiting_.empty() && !is_writing_; });
  }

  void close() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    changed_.notify_all();
  }

  /// Says that the last text has been written, and waits for more. Empty once it is closed.
  std::string next() {
    std::unique_lock lock(mutex_);
    is_writing_ = false;
    changed_.notify_all();
    changed_.wait(lock, [this] { return !waiting_.empty() || is_closed_; });
    if (dropped_ > 0) waiting_ += fmt::format("({} lines were dropped)\n", dropped_);
    dropped_ = 0;
    is_writing_ = !waiting_.empty();
    return std::exchange(waiting_, {});
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::string waiting_;
  std::size_t dropped_ = 0;
  bool is_writing_ = false;
  bool is_closed_ = false;
};

void write_or_drop(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(descriptor, text.data(), text.size());
    if (written < 0 && errno != EINTR) return;
    if (written > 0) text.remove_prefix(written);
  }
}

class BackgroundSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  explicit BackgroundSink(int descriptor) {
    std::thread([descriptor, backlog = backlog_] {
      for (std::string text; !(text = backlog->next()).empty();) write_or_drop(descriptor, text);
    }).detach();
  }

  ~BackgroundSink() override {
    backlog_->wait_until_written();
    backlog_->close();
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    backlog_->add({line.data(), line.size()});
  }

  void flush_() override { backlog_->wait_until_written(); }

  const std::shared_ptr<Backlog> backlog_ = std::make_shared<Backlog>();
};

}  // namespace

std::shared_ptr<spdlog::logger> make_log(const std::string& name, int descriptor) {
  spdlog::cfg::load_env_levels();
  auto log = std::make_shared<spdlog::logger>(name, std::make_shared<BackgroundSink>(descriptor));
  log->set_level(spdlog::get_level());
  log->set_pattern("%Y-%m-%d %H:%M:%S.%e %n: %v");
  return log;
}

}  // namespace bellows::node
