#pragma once

#include <map>

#include "store/history/history.hpp"
#include "store/publish/publisher.hpp"
#include "store/publish/staging.hpp"
#include "support/fake_disk.hpp"
#include "wire/output.hpp"

namespace bellows::store::story {

using testing::FakeDisk;
using DiskPtr = std::shared_ptr<FakeDisk>;
using Files = std::map<std::string, Bytes>;

/// Writes a job's history, and stages its files.
class Story {
 public:
  explicit Story(DiskPtr disk) : disk_(std::move(disk)) { begin_term(); }

  std::uint64_t begin_term() {
    term_ = read_head(*disk_).value_or(Head()).term + 1;
    writer_ = open_history(disk_, {term_, {1, "host:1"}});
    return term_;
  }

  /// As after a power cut, or in a copy.
  std::uint64_t move_to(DiskPtr disk) {
    writer_.reset();
    disk_ = std::move(disk);
    return begin_term();
  }

  void tell(const char* kind, Step step, wire::Event event = {}) {
    event.set_event(kind);
    event.set_step(step);
    event.set_t(1);
    event.set_serial(++serial_);
    writer_->append({&event, 1}, true);
  }

  void append(Step step, const std::string& name, const Bytes& bytes) {
    tell(wire::kAppend, step, carrying(name, bytes));
  }

  void replace(Step step, const std::string& name, const Bytes& bytes) {
    tell(wire::kReplace, step, carrying(name, bytes));
  }

  wire::Event staged(Step step, const std::string& name, const Bytes& bytes) {
    FakeDisk node;
    node.create("draft")->append(bytes);
    wire::Event record;
    record.set_file(name);
    Staging().stage(node, "draft", *disk_, step, ++tag_, record);
    return record;
  }

  void stage(Step step, const std::string& name, const Bytes& bytes) {
    tell(wire::kReplace, step, staged(step, name, bytes));
  }

  void begin() {
    append(1, "log", "one\n");
    replace(1, "small", "first");
    stage(1, "dump/large", "FIRST");
    replace(1, "mixed", "small");
  }

  void go_on() {
    append(2, "log", Bytes("t\0o\xff\n", 5));
    append(2, "logs/late", "two\n");
    stage(2, "dump/large", "LATER");
    stage(2, "mixed", "LARGE");
    replace(3, "small", "third");
    stage(3, "dump/large", "THIRD");
    stage(3, "dump/3", "THREE");
    append(3, "log", "three\n");
  }

 private:
  static wire::Event carrying(const std::string& name, const Bytes& bytes) {
    wire::Event record;
    record.set_file(name);
    record.set_bytes(bytes.size());
    record.set_data(bytes);
    return record;
  }

  DiskPtr disk_;
  std::unique_ptr<HistoryWriter> writer_;
  std::uint64_t term_ = 0;
  std::uint64_t tag_ = 0;
  std::uint64_t serial_ = 0;
};

inline const Files kAtStepOne{
    {"log", "one\n"}, {"small", "first"}, {"dump/large", "FIRST"}, {"mixed", "small"}};
inline const Files kAtStepThree{{"log", Bytes("one\nt\0o\xff\nthree\n", 15)},
                                {"logs/late", "two\n"},
                                {"small", "third"},
                                {"dump/large", "THIRD"},
                                {"dump/3", "THREE"},
                                {"mixed", "LARGE"}};

/// No file of these tests is empty.
inline Files files_in(FakeDisk& disk, const std::string& folder = "files",
                      const std::string& above = "") {
  Files files;
  for (const std::string& name : disk.list(folder)) {
    const std::string path = fmt::format("{}/{}", folder, name);
    if (disk.size(path) > 0) files[above + name] = disk.contents(path);
    files.merge(files_in(disk, path, above + name + '/'));
  }
  return files;
}

inline bool succeeds(Publisher& publisher) try {
  publisher.catch_up();
  return true;
} catch (const Error&) {
  return false;
}

inline Publisher::Report take_over(const DiskPtr& disk,
                                   Publisher::Round round = Publisher::Round::kRoutine) {
  const std::uint64_t term = read_head(*disk).value().term + 1;
  open_history(disk, {term, {1, "host:1"}});
  return Publisher(disk, term).catch_up(round);
}

}  // namespace bellows::store::story
