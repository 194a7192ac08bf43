#pragma once

#include <sys/stat.h>

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "node/computation/file_index.hpp"
#include "node/computation/outputs.hpp"
#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

namespace bellows::node {

/// Set for the program that `amend` describes, to the folder of the computation before it.
inline constexpr const char* kEarlierFolderVariable = "BELLOWS_EARLIER_FOLDER";
/// Beside it: the job's working folder so far, and from now on.
inline constexpr const char* kMovedFromVariable = "BELLOWS_MOVED_FROM";
inline constexpr const char* kMovedToVariable = "BELLOWS_MOVED_TO";

/// Of what the first main() did. Ends the process if it cannot be read. Before format 4, an empty
/// record was left out.
std::string read_main_record(const std::string& path, bool may_be_absent);

/// Makes every main() of a job a repeat of the first, which `create` ran. It finds the program's
/// outputs as that one did, so they cannot steer it otherwise. And what that one has emptied,
/// removed, begun or added is not so again: this one gets a *draft* in memory in the file's place.
/// Whatever the record says nothing of, a later main() may change only if it has made it.
///
/// Calls are for main() unless they say otherwise. Thread-safe.
class FirstMain {
 public:
  /// The place of a file that is said to be absent.
  static const char* const kNoFile;

  /// Once, when the process that has described it has ended. Throws Error.
  static void write(store::Disk& job, const wire::Computation& computation);

  /// `folder` is the computation's, as a whole path, or empty. A main() that `is_amended` does
  /// write afresh what the job has not added to.
  FirstMain(const std::string& folder, bool is_amended, Outputs& outputs);

  /// For a command that is only tried. It may change nothing that exists.
  explicit FirstMain(Outputs& outputs) : outputs_(outputs), is_later_(true), is_amended_(false) {}

  bool is_later() const { return is_later_; }
  bool is_amendment() const { return is_later_ && is_amended_; }
  /// For an amendment: whether an input has changed since the job took it.
  bool has_edited_input() const { return has_edited_input_; }
  bool was_input(const std::string& name) const;
  /// For any later main().
  bool is_input(const std::string& name);
  /// Whether it is absent or this main()'s own. A last link is not followed.
  bool may_change(const std::string& name);
  /// The same, before it is made. One that is absent is this main()'s own from now on.
  bool claim(const std::string& name);
  void own(const std::string& name);
  /// Whether this main() has begun that file, where there was none.
  bool has_begun(const std::string& name);
  void own_all_of(FirstMain& other);
  /// For a trial: removes the files and folders that it has made.
  void remove_own();
  /// Before a renaming, which unless it `is_real` only seems to succeed.
  void renaming(const std::string& from, const std::string& to, bool is_real);
  /// A link has been made, or has seemed to be.
  void linked(const std::string& name, const std::string& target) const;

  /// What to ask about in place of `name`, or null.
  const char* place_to_ask(const std::string& name);
  /// What to open in its place, or null. `is_kept` if the job has a copy, which serves for reading.
  const char* place_to_open(const std::string& name, int flags, bool is_kept);
  /// The outcome to give, as errno or zero, if the file is not really to be removed.
  std::optional<int> spare(const std::string& name);
  /// Whether another file is not really to take its place.
  bool is_irreplaceable(const std::string& name);
  /// Whether it was said to be absent, and is still so for all that the program knows. It is made
  /// now. For any code.
  bool making(const std::string& name);
  /// The same for all folders, which a command may have made.
  bool ran_command();
  /// A command that makes it has been left out. An input that main() has removed is back.
  void left_out_maker_of(const std::string& name);
  bool has_drafts();
  /// Whether the first main() has used that name.
  bool has_met(const std::string& name);
  bool was_absent(const std::string& name);

  /// The program's descriptors that lead to drafts, each with the file's name.
  std::map<int, std::string> open_drafts();
  /// Adds to each log the lines of its draft that it does not begin with, and ends all drafts.
  void hand_in_drafts(const std::map<int, std::string>& still_open);

  /// Gives `file` what the job's earlier computation knew of it. False if it was no output then.
  bool carry_on(wire::MainFiles::File& file);

 private:
  struct File {
    Answer first_answer = kFound;  ///< kFound if that is not known.
    bool is_begun = false;
    bool is_written = false;
    bool is_input = false;
    bool is_on_record = true;
    bool has_grown = true;  ///< Or may do so at any moment.

    /// kMet: main() takes it for its own making, but it was there before.
    enum class State : std::uint8_t { kUntouched, kRemoved, kDrafted, kMet, kReal };
    State state = State::kUntouched;
    bool is_denied = false;  ///< It has been said to be absent.
    bool is_appended_to = false;
    off_t old_bytes = 0;  ///< With which its draft begins. Nothing reads them, so they are zeros.
    std::string draft = {};  ///< Its path. Until it is drafted, it only has the first size.

    bool seems_absent() const {
      return state == State::kRemoved || (state == State::kUntouched && first_answer == kNotFound);
    }
  };

  File* find_output(const std::string& name);
  void add_once(const std::string& name, const std::string& lines);
  void protect(const std::string& name);
  static bool is_settled(const std::string& name, const File& file);
  static const char* draft_of(File& file);

  Outputs& outputs_;
  std::mutex mutex_;
  std::map<std::string, File> files_;
  const bool is_later_;
  const bool is_amended_;
  bool has_edited_input_ = false;
  std::set<std::string> earlier_inputs_;  ///< Constant. By entry_of().
  std::mutex own_mutex_;
  std::set<std::string> own_;  ///< By entry_of().
};

}  // namespace bellows::node
