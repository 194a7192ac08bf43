#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "grid/engine.hpp"
#include "store/checkpoint/part_set.hpp"
#include "store/checkpoint/rereading.hpp"
#include "store/disk/disk.hpp"
#include "wire/job.pb.h"

namespace bellows::store {

/// A file in the job's folder, by which its user lets it start again if no checkpoint is of use.
/// The next checkpoint takes that leave back.
inline constexpr const char* kStartAgain = "start-again";

/// A folder name that no other attempt shares. Serials must rise within a term.
std::string checkpoint_name(Step step, std::uint64_t term, std::uint64_t serial);

/// The checkpoints in a job's folder. The newest is the one that has come furthest, whenever it was
/// written. Every call may block, and throws Error when the disk fails.
class Checkpoints {
 public:
  struct Listing {
    std::vector<wire::Manifest> manifests;        ///< Newest first.
    std::vector<std::string> damage;              ///< A line for each manifest that is damaged.
    std::map<std::string, std::string> failures;  ///< Why the disk would not give one, by name.
  };
  /// With what else decides where a job may go back to.
  struct WaryListing : Listing {
    bool has_condemned = false;
    bool may_start_again = false;
    bool may_misread = false;  ///< There is damage, and the reader could not check its own reading.
  };

  /// It takes the job's settings to tell which are disowned, and so are not worth keeping.
  explicit Checkpoints(std::shared_ptr<Disk> job, wire::Settings settings = {})
      : job_(std::move(job)), settings_(std::move(settings)) {}

  /// This call alone does not block. A writer of one of these parts that is in no hurry goes on to
  /// read its tiles in the checkpoint that is to stay beside this one, and leaves a receipt.
  PartSet parts(const std::string& name) const;

  /// Makes the checkpoint exist, atomically and durably, once all its parts are written. Then
  /// deletes all but it and the two newest, and what abandoned attempts before it left behind.
  /// One that does not look usable takes no place, but up to two such stay too: this node may
  /// misread. Nor does one whose bytes have changed. If too much of one that stays has no receipt
  /// to be read here, the next older one stays as a reserve.
  /// Gives the steps of the others that count, newest first.
  std::vector<Step> publish(const wire::Manifest& manifest, NodeId publisher = 0) const;

  /// For a disk that has no room for a third: deletes all that is older than the newest checkpoint
  /// that it has just read back in full, and what attempts before `next` left behind. Gives a line
  /// for each that did not read back. If there is a reserve, only that goes.
  std::vector<std::string> make_room(const std::string& next) const;

  /// Deletes an attempt that was never published. One that was is left alone.
  void abandon(const std::string& name) const;

  /// Takes a checkpoint that failed to verify out of the listing, so that it never counts as one of
  /// the two that are kept.
  void condemn(const std::string& name) const;

  /// Marks one that only one node or command has found damaged, if the disk takes the mark. It
  /// stays listed, and is not deleted until a checkpoint has come as far. But it no longer counts
  /// as whole.
  void doubt(const std::string& name) const;

  /// Whether one of that superstep is doubted or condemned.
  bool was_found_damaged(Step step) const;

  /// Reads all of it. If it is damaged, doubts it and throws Damage. If not, lifts any doubt.
  void verify(const std::string& name) const;

  /// Writes a small file among the checkpoints, reads it back and deletes it.
  void try_writing(NodeId writer) const;

  /// Throws Error if a small file does not read back as it was written. Then this node's word that
  /// some other file is damaged is worth nothing. A disk that takes no file passes.
  void check_own_reading(NodeId reader) const;
  /// The same, but such a disk fails too. For a finding of damage that can wait for room.
  void prove_own_reading(NodeId reader) const;

  /// The highest in which one was begun, or zero.
  std::uint64_t last_term() const;

  /// Of all checkpoints, and of all attempts at one.
  static std::vector<Step> steps_in(Disk& job);

  Listing list() const;
  /// The same, but checks its own reading before it calls any manifest damaged, or if it has
  /// found other damage.
  WaryListing list_warily(NodeId reader, bool has_found_damage = false) const;
  std::unique_ptr<CheckpointReader> open(const std::string& name) const;

  /// It has all its files, and nobody has found one damaged.
  bool is_whole(const std::string& name) const;
  /// It is whole, and no part has been cut short. This reads the index of each.
  bool looks_usable(const wire::Manifest& manifest) const;

  /// A checkpoint is not deleted for as long as the result is kept.
  std::shared_ptr<void> hold(const std::string& name) const;

 private:
  enum class Condition : std::uint8_t { kUsable, kUnread, kSuspect, kUseless };

  bool is_disowned(const std::string& name) const;
  Condition condition_of(const std::string& name, NodeId reader) const;
  Sequel reread_for(const std::string& next, NodeId part, std::vector<TileId> tiles) const;
  bool read_on(Rereading& reading, const std::string& name, NodeId reader, std::uint64_t most_bytes,
               const std::function<void()>& on_headway) const;
  Condition condition_of_cells(const std::string& name, const wire::Manifest& next,
                               NodeId reader) const;
  bool drop_reserve(const std::vector<std::string>& published) const;
  std::vector<Step> prune(const wire::Manifest& manifest, NodeId publisher) const;

  std::shared_ptr<Disk> job_;
  wire::Settings settings_;
};

/// An earlier program wrote it, beyond the step at which the present one has taken over.
bool is_disowned(const wire::Manifest& checkpoint, const wire::Settings& settings);

}  // namespace bellows::store
