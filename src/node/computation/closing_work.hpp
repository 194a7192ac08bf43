#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

namespace bellows::node {

/// What JOB knows of the program's code after run(). An amendment begins with nothing known.
/// Nothing here throws.
class ClosingWork {
 public:
  /// By the computation's folder, as a whole path. If that is empty, nothing is noted.
  explicit ClosingWork(std::filesystem::path folder) : folder_(std::move(folder)) {}

  /// That code changes a file or starts a command, if only in a rehearsal.
  void note_effect() const;
  void note_end() const;
  std::filesystem::path end_note() const;
  /// As it begins in earnest: the program's outputs, with their sizes.
  void note_outputs(const std::map<std::string, std::uint64_t>& sizes) const;
  /// It renames or reads that file or folder, and so may keep its contents elsewhere.
  void note_taking(const std::string& name) const;
  /// For that, if it starts a command.
  static constexpr const char* kAnyFile = "";
  /// The outputs that it may have so taken, or all of them.
  std::map<std::string, std::uint64_t> outputs_taken(bool may_be_any) const;
  /// A rehearsal has put lines into that file, for the user to judge.
  void note_left_out(const std::string& name) const;
  /// Those of such files that are still there.
  std::set<std::string> left_out() const;
  static std::string explain_left_out(const std::string& name);
  /// Whether it has any effect, and has not been run to its end in earnest.
  bool is_owed() const;

  /// For the process that runs it in earnest. Nothing if another is doing so.
  std::optional<std::shared_ptr<void>> claim() const;

 private:
  void note(const char* name) const;

  std::filesystem::path folder_;
};

}  // namespace bellows::node
