#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "node/computation/logs.hpp"

namespace bellows::node {

/// The files, as code sees them that has been run before or will be again. What it opens to begin
/// or to add to is a *draft* in memory. What it writes to any other file is *swallowed*. Its
/// removals, renames and commands only seem to succeed. For one thread at a time.
class Repeat {
 public:
  /// By name: the files that are changed for real all the same.
  using Exempt = std::function<bool(const std::string&)>;
  enum class Reach : std::uint8_t {
    kCalls,  ///< Between those, the thread does the runtime's work.
    kAllCode,
    kOpenFiles,  ///< For all code, but names are left to the Epilogue.
  };

  Repeat(Logs& logs, Exempt is_exempt, Reach reach)
      : logs_(logs), is_exempt_(std::move(is_exempt)), reach_(reach) {}
  Repeat(const Repeat&) = delete;
  Repeat& operator=(const Repeat&) = delete;
  ~Repeat() = default;

  /// That of the code which this thread is running, or null.
  static Repeat* for_writes();
  static Repeat* for_names();
  /// Makes it this thread's, and gives the one before. Either may be null.
  static Repeat* enter(Repeat* repeat);

  /// This thread's writes are real meanwhile.
  class Pause {
   public:
    Pause() = default;
    Pause(const Pause&) = delete;
    Pause& operator=(const Pause&) = delete;
    ~Pause() { enter(paused_); }

   private:
    Repeat* const paused_ = enter(nullptr);
  };

  void set_reach(Reach reach) { reach_ = reach; }

  bool is_real(const std::string& name) const;
  /// A scratch file or folder, which is real.
  void own(const std::string& name) { own_.insert(name); }
  bool is_own(const std::string& name) const;
  /// Makes scratch files of the drafts in `folder` whose names are free.
  void make_missing_real(const std::string& folder = "");
  /// For a command, which is run in earnest: files that were begun afresh get what the drafts hold.
  void show_drafts(const Exempt& is_wanted);
  /// The real file is as this code would have left it.
  void settle(const std::string& name);
  std::vector<std::string> begun() const;
  bool has_shown() const { return !shown_.empty(); }
  bool has_scratch() const { return has_drafts() || !own_.empty() || !folders_.empty(); }
  bool is_scratch(const std::string& name) const { return drafts_.contains(name) || is_own(name); }
  /// It is left out, unless the code goes on to read a file that it may have filled.
  void put_off(const std::string& command);
  /// Those that mention the file, or all if `name` is empty.
  std::vector<std::string> take_commands(const std::string& name);
  /// Whether it mentions a file that has been put back as it was before that command.
  bool must_finish(const std::string& command) const;
  /// It was missing, and is made for real. So it can be listed, and is removed for real.
  void made_folder(const std::string& name);
  void remove_empty_folders();
  void listing(const std::string& name);

  /// What to open or ask about in place of `name`, or null. `is_resumed` is Logs' word.
  const char* place_to_open(const std::string& name, int flags, bool is_resumed, bool is_librarys);
  const char* place_to_ask(const std::string& name) const;
  bool has_drafts() const { return !drafts_.empty(); }
  void opened(int descriptor);
  bool has_removed(const std::string& name) const { return removed_.contains(name); }
  /// Whether the folder seems to exist. A command may have been meant to make it.
  bool has_room_in(const std::string& folder) const {
    return !commands_.empty() || seems_there(folder);
  }
  /// False if there was no such file.
  bool remove(const std::string& name);
  bool rename(const std::string& from, const std::string& to);
  /// If it is not really there, questions about it are answered by `likeness`.
  void made(const std::string& name, const std::string& likeness);

  bool swallows(int descriptor) const;
  /// Gives whether the caller has to move on by as many bytes.
  bool swallow(int descriptor, std::string_view bytes);
  void swallow_cut(int descriptor, off_t size);
  struct Writing {
    std::string bytes;
    bool is_whole = false;  ///< Or else they are added.
  };
  using Writings = std::map<std::string, Writing>;
  /// What its drafts hold, and what it has added to open files since keep_additions().
  Writings writings() const;
  void keep_additions() { keeps_additions_ = true; }
  /// From now on the code is an amended program's, which may have more to say than the earlier one.
  void expect_news() { has_news_ = true; }
  const std::map<std::string, std::string>& news() const { return news_; }
  bool has_news() const { return has_news_; }
  /// Whether the code comes after the last superstep that the earlier program computed.
  void set_ahead(bool is_ahead) { is_ahead_ = is_ahead; }

  /// What becomes of the drafts. Any descriptor that leads to one leads to the real file
  /// afterwards.
  enum class End : std::uint8_t {
    kDrop,
    /// One that is still open was opened at first use. No later call would write its beginning.
    kKeepOpen,
    /// The code goes on in earnest, and needs its open files, and any that are missing.
    kGoOn,
    /// The same, and an amended program's closing files replace the earlier one's.
    kFinish,
  };
  void end(End end);

 private:
  struct Draft {
    enum class Kind : std::uint8_t { kAfresh, kAddition, kCopy };
    Kind kind = Kind::kAfresh;
    int descriptor = -1;
    std::string path;
    off_t old_bytes = 0;  ///< With which an addition begins. They are zeros.
    bool is_ahead = false;
    bool precedes_command = false;  ///< Which may have taken the real file away.
    bool is_finished = false;       ///< One that mentions it, so the real file is the newer one.
    off_t shown_bytes = -1;

    /// A command has had all of it, and so the real file is the newer one.
    bool is_shown() const;
  };

  /// What an amended program has written over a file from its start, as Fortran does.
  struct Rewrite {
    std::string bytes;
    bool is_ahead = false;
    bool is_whole = false;  ///< Nothing of the file would have stayed.
  };

  void note_rewrite(int descriptor, std::string_view bytes, bool appends);

  const char* draft(const std::string& name, Draft::Kind kind, off_t old_bytes);
  bool seems_there(const std::string& name) const;
  bool drop(const std::string& name);
  std::vector<int> openings_of(const Draft& draft) const;
  void leave(const std::string& name, const Draft& draft, End end);
  void hand_in(const std::string& name, const Draft& draft, bool is_open, End end);

  Logs& logs_;
  const Exempt is_exempt_;
  Reach reach_;
  std::map<std::string, Draft> drafts_;
  std::set<int> descriptors_;  ///< That may lead to those.
  std::set<std::string> removed_;
  std::map<std::string, std::string> likenesses_;
  std::vector<std::string> commands_;
  std::set<std::string> own_;
  std::set<std::string> folders_;
  std::map<std::string, bool> shown_;  ///< Each with whether it was missing.
  std::map<std::string, Rewrite> rewrites_;
  bool has_news_ = false;
  bool keeps_additions_ = false;
  bool is_ahead_ = false;
  std::map<std::string, std::string> news_;  ///< What has been added to each file, if so.
};

}  // namespace bellows::node
