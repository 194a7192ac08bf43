// The loop and the history together: each draft counts once, though every run of an iteration
// closes it at another superstep, and whatever befalls the job.

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "protocol/coordinator/history/event_log.hpp"
#include "still_world.hpp"
#include "store/disk/files.hpp"
#include "store/publish/file_records.hpp"
#include "support/drafts_in_memory.hpp"
#include "support/fake_disk.hpp"
#include "support/time_loop.hpp"
#include "wire/output.hpp"

namespace bellows::protocol {
namespace {

using grid::loop_tests::Body;
using grid::loop_tests::Globals;
using ::testing::UnorderedElementsAreArray;

constexpr int kStages = 8;
constexpr std::uint64_t kIterations = 3;

/// The drafts that are asked for at that place. One that is empty is never written.
std::vector<std::string> lines_at(std::uint64_t iteration, int stage) {
  std::vector<std::string> lines;
  for (int nth = 0; nth < (stage + 1) % 3; ++nth)
    lines.push_back(stage == 3 ? "" : fmt::format("{}.{}.{}\n", iteration, stage, nth));
  return lines;
}

enum Fault : std::uint8_t { kRollback, kHandover, kLossOfAll, kAmendment };

/// Plays the coordinator, but for its EventLog.
class Story : StillWorld {
 public:
  using Engines = std::function<std::shared_ptr<const grid::Engine>()>;

  Story(Engines engines, std::mt19937& random) : engines_(std::move(engines)), random_(random) {
    elect({});
    now_ = {0, engine_->first_decision()};
    save_ = checkpoint_ = now_;
  }

  bool is_over() const { return !now_.decision.phase; }

  void run_superstep() {
    const grid::Decision& last = now_.decision;
    now_.decision = engine_->decide(++now_.step, *last.phase, last.globals, last.trail, {}, {});
    log(log_->event("step"));
    log_output();
    if (log_->holds_the_job() || random_() % 2 == 0) settle();
    remember(now_.step);
    if (random_() % 3 == 0) save_ = now_;
    if (random_() % 5 == 0) write_checkpoint();
  }

  void suffer(Fault fault) {
    wire::Arrears arrears;
    if (fault == kHandover) *arrears.mutable_events() = log_->arrears();
    if (fault == kAmendment) write_amendment();
    if (fault == kLossOfAll || fault == kAmendment) go_to_checkpoint();
    if (fault != kRollback) elect(arrears);
    if (fault == kHandover && random_() % 2 == 0) return;
    now_ = save_;
    log(log_->event("rollback"));
    if (now_.amendments == amendments_) return;
    now_.decision = engine_->take_over(now_.step, now_.decision.globals, now_.decision.trail, {});
    now_.amendments = amendments_;
    log_output();
  }

  void settle() {
    log_->look_for_successor();
    for (int round = 0; round < 6; ++round, clock_ += 1) {
      log_->advance();
      for (; !tasks_.empty(); tasks_.pop_front()) {
        tasks_.front().work();
        tasks_.front().done(0);
      }
    }
  }

  store::Disk& disk() { return *disk_; }

 private:
  struct Point {
    Step step = 0;
    grid::Decision decision;
    std::uint32_t amendments = 0;
  };

  void run(Task task) override { tasks_.push_back(std::move(task)); }
  void log(const std::string& warning) override {
    EXPECT_THAT(warning, ::testing::HasSubstr("has been moved to"));
  }

  void log(wire::Event event) {
    event.set_step(now_.step);
    log_->log(std::move(event));
  }

  void log_output() {
    for (const std::string& line : now_.decision.output) log(wire::event_of(line));
  }

  void remember(Step step) {
    wire::Order order;
    order.mutable_first_run()->set_step(furthest_ = std::max(furthest_, step));
    context_.set_order(order);
  }

  void elect(const wire::Arrears& arrears) {
    record_.set_term(record_.term() + 1);
    log_.emplace(context_, record_, arrears);
    engine_ = engines_();
    remember(0);
    settle();
  }

  void write_checkpoint() {
    log(log_->event("checkpoint"));
    settle();
    save_ = checkpoint_ = now_;
    furthest_at_checkpoint_ = furthest_;
  }

  void write_amendment() {
    record_.set_term(record_.term() + 1);
    wire::Event amended;
    amended.set_event("amended");
    amended.set_step(checkpoint_.step);
    store::open_history(disk_, {record_.term(), {1, "host:1"}})->append({&amended, 1}, true);
    ++amendments_;
    furthest_at_checkpoint_ = 0;
  }

  void go_to_checkpoint() {
    wire::Manifest manifest;
    manifest.mutable_cursor()->set_step(checkpoint_.step);
    manifest.mutable_cursor()->set_trail(checkpoint_.decision.trail);
    manifest.mutable_cursor()->set_amendments(checkpoint_.amendments);
    store::list_waiting_drafts_as_logged(*disk_, {&manifest, 1});
    save_ = checkpoint_;
    save_.decision.trail = manifest.cursor().trail();
    furthest_ = furthest_at_checkpoint_;
  }

  Engines engines_;
  std::mt19937& random_;
  std::shared_ptr<store::Disk> disk_ = std::make_shared<testing::FakeDisk>();
  std::deque<Task> tasks_;
  Context context_{*this, {.job_disk = disk_}};
  wire::Record record_;
  std::optional<EventLog> log_;
  std::shared_ptr<const grid::Engine> engine_;
  Point now_, save_, checkpoint_;
  Step furthest_ = 0;
  Step furthest_at_checkpoint_ = 0;
  std::uint32_t amendments_ = 0;
};

class DraftsOnce : public grid::loop_tests::TimeLoop {
 protected:
  DraftsOnce() { grid::draft_maker = grid::loop_tests::DraftInMemory::make; }
  ~DraftsOnce() override { grid::draft_maker = nullptr; }

  Body helped() {
    return [this](Loop<Globals>& loop) {
      std::multimap<int, std::pair<std::string, std::string>> work;
      for (int stage = 0; stage <= kStages; ++stage) {
        for (const std::string& line : lines_at(loop.iteration(), stage)) {
          const int delay = static_cast<int>(random_() % 2 * (random_() % 6));
          work.emplace(std::min(stage + delay, kStages), std::pair(loop.append("log"), line));
        }
        if (random_() % 4 == 0) grid::loop_tests::write(loop.replace("by-the-clock"), "now");
        for (auto [one, end] = work.equal_range(stage); one != end; ++one) {
          const auto& [path, line] = one->second;
          if (!line.empty()) grid::loop_tests::write(path, line);
        }
        if (stage < kStages) loop.run(add);
      }
      return loop.iteration() + 1 < kIterations;
    };
  }

  void play(const std::vector<Fault>& faults) {
    std::vector<std::string> wanted;
    for (std::uint64_t iteration = 0; iteration < kIterations; ++iteration) {
      for (int stage = 0; stage <= kStages; ++stage)
        std::ranges::copy(lines_at(iteration, stage), std::back_inserter(wanted));
    }
    std::erase(wanted, "");
    for (int seed = 0; seed < 60 && !HasFailure(); ++seed) {
      SCOPED_TRACE(seed);
      random_.seed(seed);
      Story story([this] { return engine(helped()); }, random_);
      while (!story.is_over()) {
        story.run_superstep();
        while (random_() % 5 == 0) story.suffer(faults[random_() % faults.size()]);
      }
      story.settle();
      EXPECT_THAT(published_lines(story.disk()), UnorderedElementsAreArray(wanted));
      const store::Summary history = store::summarise(story.disk());
      EXPECT_THAT(store::numbers_in(history.drafts.text()), ::testing::SizeIs(::testing::Le(1)));
      if (std::ranges::max(faults) < kLossOfAll)
        EXPECT_EQ(store::FileRecords(story.disk(), {}).rewinds(), 0);
    }
  }

 private:
  static std::vector<std::string> published_lines(store::Disk& job) {
    std::istringstream log(store::read_file(job, "files/log").value_or(""));
    std::vector<std::string> lines;
    for (std::string line; std::getline(log, line);) lines.push_back(line + '\n');
    return lines;
  }

  std::mt19937 random_;
};

TEST_F(DraftsOnce, ThroughRollbacks) {
  play({kRollback});
}

TEST_F(DraftsOnce, ThroughHandovers) {
  play({kRollback, kHandover});
}

TEST_F(DraftsOnce, ThroughTheLossOfAllNodes) {
  play({kRollback, kHandover, kLossOfAll});
}

TEST_F(DraftsOnce, ThroughAmendments) {
  play({kRollback, kHandover, kLossOfAll, kAmendment});
}

}  // namespace
}  // namespace bellows::protocol
