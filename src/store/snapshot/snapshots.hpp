#pragma once

#include <memory>
#include <string>
#include <vector>

#include "store/checkpoint/part_set.hpp"
#include "store/snapshot/assembler.hpp"

namespace bellows::store {

/// A folder of snapshots. One in the making has a hidden folder of its own there, named as a
/// checkpoint is, with its parts and the draft of its file. A series that may be on another disk
/// has such a folder for the draft. Calls that use the disk may block, and throw Error when it
/// fails.
class Snapshots {
 public:
  explicit Snapshots(std::shared_ptr<Disk> disk, std::string folder = "snapshots")
      : disk_(std::move(disk)), folder_(std::move(folder)) {}

  PartSet parts(const std::string& name) const;
  /// Where it will be in the end.
  std::string path(const wire::Snapshot& snapshot, Step step) const;

  struct LaidOut {
    std::string draft;
    std::vector<std::uint64_t> offsets;
    std::uint64_t bytes = 0;  ///< That are left to write.
    std::uint64_t size = 0;   ///< Of the whole file.
    std::uint32_t crc = 0;    ///< FileCrc::partial() of what is written so far.
  };
  /// Begins a draft, and removes earlier ones. No two calls may give the same `term` and `number`,
  /// so that a writer of one draft never finds another. Throws Damage if the parts are not whole.
  LaidOut lay_out(const std::string& name, const Format& format, std::uint64_t term,
                  std::uint64_t number) const;

  /// Throws Error unless all of the draft but the cells is still as it was laid out.
  void check_lay_out(const std::string& name, const Format& format, const std::string& draft) const;

  /// Gives the finished draft its name, durably, and adds it to its series' movie. It can be called
  /// again after a failure, and by one who has been deposed. Says whether the file is there: if
  /// not, the draft has vanished.
  bool publish(const wire::Manifest& manifest, const std::string& draft, NodeId publisher) const;
  void clean_up(const std::string& name) const;

  /// The names of those in the making that were begun before one named `next`.
  std::vector<std::string> begun_before(const std::string& next) const;
  /// Removes those in the making that a program began after more amendments than these.
  void drop_later_programs_parts(std::uint32_t amendments) const;
  /// Whether one of that superstep is in the making, and has its manifest.
  bool has_parts_of(Step step) const;
  /// The paths of the entries that have the name of a series.
  std::vector<std::string> list_series() const;
  /// The names of the finished files in a series' folder, from that superstep on.
  std::vector<std::string> list_from(const std::string& folder, Step first) const;

  /// Notes that the files from `first` on will be an earlier program's, if the job comes to have
  /// had so many amendments. It changes nothing else, so it goes ahead of the amendment itself.
  void supersede(Step first, std::uint32_t amendments) const;
  /// Once it has had them, moves those files to superseded_folder(), and takes them out of their
  /// movies. It can be called again. Gives how many it has moved.
  int set_aside_superseded(std::uint32_t amendments) const;
  std::string superseded_folder(std::uint32_t amendments) const;
  /// Moves one file to its place in such a folder. A series on a disk of its own gets a folder of
  /// that name for itself. Gives the new path, which is not yet durable.
  std::string move_aside(const std::string& file, const std::string& place) const;

  /// Takes a snapshot out of its movie.
  void drop_frame(const std::string& file, Step step) const;
  /// Does that, and adds ".damaged" to its name. Gives the new path.
  std::string set_aside_damaged(const std::string& file, Step step) const;

  /// All in one go, on one thread.
  void write(const wire::Manifest& manifest, const Format& format, const Cells& cells) const;

 private:
  std::string folder_of(const wire::Snapshot& snapshot) const;
  std::string drafts_folder(const wire::Snapshot& snapshot, const std::string& name) const;
  std::string note_path() const { return folder_ + "/.superseded"; }
  int set_aside(const std::string& folder, Step first, const std::string& to) const;
  std::string draft(const wire::Snapshot& snapshot, const std::string& name, std::uint64_t term,
                    std::uint64_t number) const;

  std::shared_ptr<Disk> disk_;
  std::string folder_;
};

/// What the parts of a snapshot hold.
Cells cells_in(const std::shared_ptr<CheckpointReader>& parts);

}  // namespace bellows::store
