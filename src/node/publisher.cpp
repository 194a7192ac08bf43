#include "node/publisher.hpp"

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <utility>

#include "base/clock.hpp"
#include "base/deaf_thread.hpp"
#include "node/fresh_file.hpp"
#include "node/timed_calls.hpp"
#include "store/disk/files.hpp"
#include "store/job_summary.hpp"

namespace bellows::node {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::milliseconds kPatienceAtExit{500};

/// It is not synced, since the next one follows so soon.
void write_to_job(store::Disk& disk, const std::string& text) {
  const std::string draft = store::draft_path(store::kSummaryFile, "new");
  disk.remove(draft);
  const auto file = disk.create(draft);
  if (!file) return;
  try {
    file->append(text);
    file->close();
    disk.rename(draft, store::kSummaryFile);
  } catch (const Error&) {
    store::try_remove(disk, draft);
  }
}

/// Jobs that were killed leave theirs behind. On a site's board, only the user's own can go.
void prepare_board(const fs::path& board) {
  std::error_code ignored;
  fs::create_directories(board, ignored);
  const auto oldest = fs::file_time_type::clock::now() -
                      std::chrono::seconds(static_cast<long>(store::kBoardHolds));
  for (const fs::directory_entry& entry : fs::directory_iterator(board, ignored)) {
    if (entry.path().extension() == store::kBoardExtension &&
        entry.last_write_time(ignored) < oldest)
      unlink(entry.path().c_str());
  }
}

void write_to_board(const fs::path& entry, const std::string& text) {
  const fs::path draft = fs::path(entry).replace_extension(".draft");
  FreshFile file(draft);
  if (!file.let_all_read() || !file.write(text) || std::rename(draft.c_str(), entry.c_str()) != 0)
    unlink(draft.c_str());
}

bool has_stopped(wire::JobState state) {
  return state == wire::SUSPENDED || state == wire::FINISHED || state == wire::FAILED;
}

}  // namespace

class Publisher::Outbox {
 public:
  explicit Outbox(Places places) : places_(std::move(places)) {}

  /// Returns whether a thread has to be started, to call empty().
  bool put(std::function<wire::JobSummary()> summarise) {
    const std::lock_guard lock(mutex_);
    next_ = std::move(summarise);
    return !std::exchange(is_busy_, true);
  }

  void empty() {
    while (const auto summarise = take()) {
      try {
        publish(summarise());
      } catch (const std::exception&) {
        continue;  // A job does not fail for want of its summary, and `top` shows it as silent.
      }
    }
  }

  void wait() {
    std::unique_lock lock(mutex_);
    is_done_.wait_for(lock, kPatienceAtExit, [this] { return !is_busy_; });
  }

 private:
  std::function<wire::JobSummary()> take() {
    const std::lock_guard lock(mutex_);
    is_busy_ = next_ != nullptr;
    if (!is_busy_) is_done_.notify_all();
    return std::exchange(next_, nullptr);
  }

  void publish(wire::JobSummary summary) {
    summary.set_t(unix_seconds());
    summary.set_job(places_.job);
    const std::string text = store::encode_summary(summary);
    write_to_job(*places_.disk, text);
    if (places_.board.empty()) return;
    board_calls_([entry = places_.board / (places_.job_id + store::kBoardExtension), text,
                  is_first = !std::exchange(has_used_board_, true),
                  is_last = has_stopped(summary.state())] {
      if (is_last) return void(unlink(entry.c_str()));
      if (is_first) prepare_board(entry.parent_path());
      write_to_board(entry, text);
    });
  }

  const Places places_;
  const TimedCalls board_calls_{"the board", store::kSummaryEvery};
  bool has_used_board_ = false;
  std::mutex mutex_;
  std::condition_variable is_done_;
  std::function<wire::JobSummary()> next_;
  bool is_busy_ = false;
};

Publisher::Publisher(Places places) : outbox_(std::make_shared<Outbox>(std::move(places))) {}

void Publisher::offer(std::function<wire::JobSummary()> summarise) {
  if (outbox_->put(std::move(summarise)))
    start_deaf_thread([outbox = outbox_] { outbox->empty(); });
}

void Publisher::finish() const {
  outbox_->wait();
}

}  // namespace bellows::node
