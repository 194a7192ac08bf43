// Under any mixture of edits, links, copies, disk faults, amendments and crashes, no byte that a
// user wrote disappears, and a job that ends has the files of a run alone.
// BELLOWS_PUBLISHING_SEEDS=FIRST-LAST plays other seeds.

#include <gmock/gmock.h>

#include <random>

#include "base/environment.hpp"
#include "publishing_story.hpp"
#include "store/disk/files.hpp"
#include "store/publish/inspection.hpp"

namespace bellows::store::story {
namespace {

using enum Publisher::Round;

struct Record {
  Step step = 0;
  std::string name;
  Bytes bytes;

  bool is_log() const { return name.starts_with("log"); }
  bool is_large() const { return name.starts_with("large") || name.starts_with("dump/"); }
};

class Life {
 public:
  explicit Life(std::uint64_t seed) : random_(seed), has_hard_links_(seed % 3 != 0) { move_on(); }

  void play() {
    for (int turn = 0; turn < 30; ++turn) take_turn();
    end();
  }

 private:
  std::size_t below(std::size_t bound) { return random_() % bound; }

  void take_turn() {
    const std::size_t lot = below(22);
    if (lot < 7) return compute();
    if (lot < 11) return publish(below(4) == 0 ? kThorough : kRoutine);
    if (lot < 14) return edit();
    if (lot == 14) return link();
    if (lot == 15) return checkpoint();
    if (lot == 16) return amend();
    if (lot == 17) return crash();
    if (lot == 18) return copy();
    if (lot == 19) return spoil_staged();
    if (lot == 20) return story_.tell("saved", step_);
    move_on();
  }

  /// A new coordinator takes office.
  void move_on() {
    disk_->has_hard_links = has_hard_links_;
    publisher_ = std::make_unique<Publisher>(disk_, story_.move_to(disk_));
  }

  std::string any_name() {
    const std::array<std::string, 6> names{
        "log", "logs/other", "small", "large", fmt::format("dump/{}", step_), "notes/small"};
    return names.at(below(names.size()));
  }

  void compute() {
    story_.tell("step", ++step_);
    for (std::size_t left = below(4); left > 0; --left) {
      const Record& record =
          records_.emplace_back(step_, any_name(), fmt::format("({:03})", below(1000)));
      if (record.is_log()) {
        story_.append(step_, record.name, record.bytes);
      } else if (record.is_large()) {
        story_.stage(step_, record.name, record.bytes);
      } else {
        story_.replace(step_, record.name, record.bytes);
      }
    }
  }

  void publish(Publisher::Round round) {
    auto calls_left = static_cast<int>(below(2) == 0 ? below(300) : 0);
    const bool stays_broken = below(2) == 0;
    if (calls_left > 0) {
      disk_->on_call = [&] {
        if (--calls_left == 0 || (stays_broken && calls_left < 0)) throw Error("the disk failed");
      };
    }
    try {
      publisher_->catch_up(round);
    } catch (const Error& error) {
      EXPECT_TRUE(disk_->on_call && calls_left <= 0) << error.what();
    }
    disk_->on_call = nullptr;
  }

  /// Only the user can destroy what the user wrote, so that is forgotten first.
  void edit() {
    const std::string name = any_name();
    const std::string path = "files/" + name;
    const Bytes mark = fmt::format("[{:03}]", ++marks_made_);
    const Bytes before = read_file(*disk_, path).value_or("");
    const std::size_t how = below(6);
    if (how >= 2)
      std::erase_if(marks_, [&](const Bytes& old) { return before.find(old) != Bytes::npos; });
    Bytes after = mark;
    if (how == 0) after = before + mark;
    if (how == 1) after = mark + before;
    if (how == 2) after += before.substr(std::min(before.size(), mark.size()));
    if (how == 3) after = before.substr(0, below(before.size() + 1));
    if (Record{.name = name}.is_large()) has_spoilt_large_ = true;
    if (how == 4) removed_.insert(name);
    if (how == 4 || below(2) == 0) disk_->remove(path);
    if (how != 4 && !disk_->size(path)) disk_->create(path);
    if (how != 4) write_as_user(path, after);
    if (how != 3 && how != 4) marks_.push_back(mark);
    if (how != 4 || !before.empty()) sync_folders_of(path);
  }

  void write_as_user(const std::string& path, const Bytes& bytes) {
    disk_->contents(path) = bytes;
    disk_->sync_file(path);
    for (auto& [other, kept] : links_) {
      if (&disk_->contents(other) == &disk_->contents(path)) kept = bytes;
    }
  }

  void sync_folders_of(const std::string& path) {
    disk_->make_folder(folder_above(path));
    sync_path(*disk_, path);
  }

  void link() {
    const std::string path = "files/" + any_name();
    if (!has_hard_links_ || !disk_->size(path)) return;
    const std::string other = fmt::format("link-{}", links_.size());
    disk_->link(path, other);
    disk_->sync_file(other);
    disk_->sync_folder("");
    links_[other] = disk_->contents(other);
  }

  void checkpoint() {
    if (step_ == checkpoint_) return;
    if (checkpoint_ > 0) disk_->remove("checkpoints");
    const std::string manifest = fmt::format("checkpoints/{}-1-1/manifest", checkpoint_ = step_);
    disk_->create(manifest);
    sync_path(*disk_, manifest);
    story_.tell("checkpoint", step_);
  }

  void amend() {
    story_.tell("amended", step_ = checkpoint_);
    story_.tell("rollback", step_);
    std::erase_if(records_, [this](const Record& record) { return record.step > step_; });
    move_on();
  }

  void crash() {
    disk_ = disk_->after_power_cut(below(4));
    move_on();
  }

  /// Its files, and perhaps what is staged, are copied a superstep before the rest.
  void copy() {
    std::vector<std::string> early{"files"};
    if (below(2) == 0) early.emplace_back("staged");
    Files parts;
    for (const std::string& folder : early) parts.merge(files_in(*disk_, folder, folder + '/'));
    compute();
    publish(kRoutine);
    for (const std::string& folder : early) disk_->remove(folder);
    for (const auto& [path, bytes] : parts) {
      disk_->create(path);
      write_as_user(path, bytes);
      sync_folders_of(path);
    }
    has_spoilt_large_ = true;
    move_on();
    publisher_->mend_restored();
  }

  void spoil_staged() {
    const std::vector<std::string> names = disk_->list("staged");
    if (names.empty()) return;
    const std::string path = "staged/" + names[below(names.size())];
    disk_->remove(path);
    if (below(2) == 0) {
      disk_->create(path);
      write_as_user(path, "(bad)");
    }
    has_spoilt_large_ = true;
  }

  Files alone() const {
    Files files;
    for (const Record& record : records_)
      record.is_log() ? files[record.name] += record.bytes : files[record.name] = record.bytes;
    return files;
  }

  void end() {
    const std::string shortfall = publisher_->catch_up(kLast).shortfall;
    if (!shortfall.empty()) {
      EXPECT_TRUE(has_spoilt_large_) << shortfall;
      for (const Record& record : records_) {  // As a replay from the start does.
        if (record.is_large()) story_.staged(record.step, record.name, record.bytes);
      }
      EXPECT_EQ(publisher_->catch_up(kLast).shortfall, "");
    }
    disk_ = disk_->after_power_cut(0);
    expect_files_of_a_run_alone();
    expect_all_that_the_user_wrote();
  }

  void expect_files_of_a_run_alone() {
    Files found = files_in(*disk_);
    for (const auto& [name, bytes] : alone()) {
      const auto file = found.extract(name);
      if (!file && removed_.contains(name) && !Record{.name = name}.is_log()) continue;
      EXPECT_EQ(file ? file.mapped() : "", bytes) << name;
    }
    for (const auto& [name, bytes] : found)
      EXPECT_TRUE(bytes.find('[') != Bytes::npos || !bytes.ends_with(')')) << name << bytes;
    for (const Flaw& flaw : inspect_files(*disk_, {}))
      EXPECT_EQ(flaw.kind, Flaw::Kind::kRemoved) << flaw.name;
  }

  void expect_all_that_the_user_wrote() {
    Bytes all;
    for (const char* folder : {"files", "superseded-files"}) {
      for (const auto& [name, bytes] : files_in(*disk_, folder)) all += bytes + '\n';
    }
    for (const Bytes& mark : marks_) EXPECT_NE(all.find(mark), Bytes::npos) << mark;
    for (const auto& [path, bytes] : links_) EXPECT_EQ(disk_->contents(path), bytes) << path;
  }

  std::mt19937_64 random_;
  bool has_hard_links_;
  DiskPtr disk_ = std::make_shared<FakeDisk>();
  Story story_{disk_};
  std::unique_ptr<Publisher> publisher_;
  Step step_ = 0;
  Step checkpoint_ = 0;
  std::vector<Record> records_;
  int marks_made_ = 0;
  std::vector<Bytes> marks_;
  Files links_;
  std::set<std::string> removed_;
  bool has_spoilt_large_ = false;
};

TEST(Publishing, LosesNothingOfTheUsersAndEndsWithTheFilesOfARunAlone) {
  std::vector<std::uint64_t> seeds = numbers_in(variable("BELLOWS_PUBLISHING_SEEDS"));
  if (seeds.size() != 2) seeds = {1, 300};
  for (std::uint64_t seed = seeds[0]; seed <= seeds[1] && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Life(seed).play();
  }
}

}  // namespace
}  // namespace bellows::store::story
