#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "net/credentials.hpp"
#include "node/after_run.hpp"
#include "store/disk/disk.hpp"
#include "store/disk/folder.hpp"
#include "store/history/history.hpp"
#include "wire/client.pb.h"
#include "wire/job.pb.h"
#include "wire/record_codec.hpp"

namespace bellows::cli {

inline constexpr const char* kLogFolder = "logs";
inline constexpr const char* kSubmissionFile = "slurm.json";

/// A folder that holds a job.
struct Job {
  /// Throws Error if there is no job there, or the caller may not read it.
  static Job open(const std::string& folder);
  /// For a command that starts processes. Throws Error too if the job is not the caller's alone.
  static Job open_to_run(const std::string& folder);

  /// The status that the job left, if it has ended or is suspended.
  std::optional<wire::JobStatus> final_status() const;

  /// Ends a job that has no node, with an empty file: for a disk that is too full for its history.
  void mark_cancelled() const;

  /// A file that says what the last amendment changed. It is there from before the settings name
  /// the new program until the rest of JOB has been told. No node starts meanwhile.
  std::string untold_amendment_path() const;
  bool has_untold_amendment() const;

  bool is_of_this_format() const;
  /// Throws Error, saying how to go on, unless this Bellows can run the job's program.
  void check_format() const;

  /// What an earlier program computed beyond an amendment is no longer the job's.
  bool has_disowned(const wire::Manifest& checkpoint) const;

  /// The step of the last checkpoint that the history tells of. Zero if that cannot be read.
  Step reported_checkpoint() const;

  /// Why a job with that status cannot be given work, and what to do instead.
  std::string explain_end(const wire::JobStatus& status) const;
  /// The same for a finished job whose code after run() has yet to succeed.
  std::string explain_owed_code() const;
  node::AfterRun after_run() const;

  /// The command that resumes it, quoted.
  std::string resume_command() const;

  /// For a job that has no coordinator. Both throw Error if one has taken office meanwhile.
  std::unique_ptr<store::HistoryWriter> open_history() const;
  void note_in_history(wire::Event event) const;

  std::uint64_t last_term() const { return store::read_head(*disk).value_or(store::Head()).term; }
  bool was_submitted() const { return disk->size(kSubmissionFile).has_value(); }
  std::uint64_t tile_count() const;

  /// Throws Error if they are not held, and cannot be read.
  net::Credentials credentials() const;

  std::string name;            ///< As the user wrote it, for messages.
  std::filesystem::path path;  ///< Absolute.
  store::Folder folder{"/"};  ///< Its files are reached by this, or by the disk, and not by `path`.
  std::shared_ptr<store::Disk> disk;
  wire::Settings settings;
  /// Of another job's folder, and not yet a job of its own. It must reach no node or ledger.
  bool is_copy = false;
  /// By a command that needs them many times. Never a copy's, which are to be replaced.
  std::optional<net::Credentials> held_credentials = {};
};

using wire::is_over;

bool is_cancelled(const wire::JobStatus& status);

/// Over, suspended or failed.
bool has_ended(const wire::JobStatus& status);

}  // namespace bellows::cli
