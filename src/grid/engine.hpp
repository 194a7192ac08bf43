#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/blob.hpp"
#include "base/buffer.hpp"
#include "base/types.hpp"
#include "grid/chapters.hpp"
#include "grid/reduce/partial.hpp"
#include "grid/tiling.hpp"
#include "wire/job.pb.h"

namespace bellows::grid {

/// One of the directions in which this program's tiles exchange halos: 0 to side_count() - 1.
using Side = std::uint32_t;

/// A bit for each side.
using SideSet = std::uint32_t;

/// What one tile gives to the halo of a neighbour.
struct Face {
  TileId tile = 0;  ///< The receiving tile.
  Side side = 0;    ///< The side of the receiving tile that it lies on.
  Step step = 0;
  SharedBytes cells;  ///< Says which fields it holds. Never null, though it may hold none.
};

/// One field of one tile, without its halo.
struct PackedField {
  Step version = 0;  ///< The superstep that last changed it; zero for the start.
  SharedBytes bytes;
};

/// The same, in memory that a tile may take over.
struct FieldBuffer {
  Step version = 0;
  Buffer bytes;
  SharedBlob blob{};  ///< In place of `bytes`: a stored frame, which the tile shares, or a blank.
};

/// One field as it was when it was pinned, whatever the tile has computed since.
struct PinnedField {
  Step version = 0;
  SharedBlob blob;        ///< For any thread. Its hash may take as long as its bytes.
  bool is_frame = false;  ///< Then the blob is the very one that the tile holds.
  bool is_discarded = false;

  Buffer fetch() const;  ///< A frame is checked.
  /// Whether it is discarded, and still zeros: C and Fortran can write what they only read. That
  /// takes a reading.
  bool is_blank() const;
};

/// Throws Damage if it no longer has its hash.
Buffer fetch_frame(const Blob& frame);

/// Finds a place for a frame, which has that hash. It may block, and may throw.
using Shelver = std::function<SharedBlob(Buffer bytes, std::uint64_t hash)>;

/// What is to happen next, as the program decides between two supersteps.
struct Decision {
  std::optional<std::uint32_t> phase;  ///< None ends the job.
  Bytes globals;
  std::vector<std::string> output;  ///< The tiles' lines in tile order, then the decision's own.
  Bytes trail;                      ///< Where the program's loop stands: a wire::Trail.
  Chapters chapters{};              ///< Those that the trail names.
  std::vector<wire::Snapshot> snapshots;  ///< Of the tiles as they are before `phase`.
  bool is_inside_iteration = false;       ///< So the fields may be no state that a user would know.
  bool is_debut = false;                  ///< The job has never run `phase` before.
  bool awaits_drafts = false;  ///< So whether the next has output may depend on a helper's timing.

  /// If not, the coordinator has to act on it, and so there is a barrier.
  bool is_routine() const { return phase && output.empty() && snapshots.empty(); }
};

/// A decision of Engine::foresee(), and what it was made from.
struct Foreseen {
  Step step = 0;
  std::uint32_t phase = 0;
  Bytes globals;
  Bytes trail;
  Partial total;
  Chapters chapters;
  Decision decision;
};

/// A tile's cells in memory, with room for halos. One thread at a time may use it.
class Tile {
 public:
  virtual ~Tile() = default;

  virtual Step step() const = 0;
  virtual Step version(std::uint32_t field) const = 0;

  /// What the start kernels reduced and emitted. Empty the second time, and if they did not run.
  virtual Partial take_start() = 0;

  /// For the frames that it stores from now on. Until this is called, they stay in memory.
  virtual void shelve_frames_by(Shelver shelver) = 0;

  /// Takes a face of this tile's step, for the halo of the next compute().
  virtual void absorb(const Face& face) = 0;

  /// Does what absorbing the neighbour's face would, straight from its cells. It must be at the
  /// same step. Several threads may do this at once, for different sides, while others read this
  /// tile's cells. So the tile keeps no count: absorb_in_place() tells it which sides have been
  /// filled.
  virtual void fill_halo(Side side, const Tile& neighbour) = 0;
  virtual void absorb_in_place(SideSet sides) = 0;
  /// A face that would fill that side as it has been filled.
  virtual Face halo(Side side) const = 0;

  /// Runs superstep step() + 1. Every face of step() must have been absorbed. Throws Error, naming
  /// the tile and the superstep, if the kernel throws.
  virtual Partial compute(std::uint32_t phase, std::string_view globals, bool is_debut = false) = 0;
  /// Says that hash() will follow the next compute(), which may then do that work in the cache.
  virtual void expect_hash() {}
  /// Says that this is a copy, made to compute another node's superstep again.
  virtual void mark_as_audit_sample() {}

  /// One face for each neighbour, with the fields that changed in the last superstep; or with all
  /// that any phase reads through a halo, if the tile has not computed since it was made.
  virtual std::vector<Face> faces() const = 0;
  /// The one for the neighbour on that side.
  virtual Face face(Side side) const = 0;

  /// A field's own cells, or its list. It takes no time, since the blob borrows the cells until it
  /// is detached: by its holder, or else by compute(), just before it changes the field.
  virtual PinnedField pin(std::uint32_t field) const = 0;
  Bytes pack(std::uint32_t field) const;
  /// Makes the copies that compute() would have to, so that they can be timed apart from it. False
  /// if there were none.
  virtual bool copy_pinned(std::uint32_t phase) = 0;

  /// The rim: the halos of the fields that did not change in the last superstep. No face will
  /// bring them again, so a seed must.
  virtual Bytes pack_rim() const = 0;

  /// Where its fields lie, until the next compute().
  virtual std::vector<std::span<const std::byte>> memory() const = 0;

  /// Of its lists, as its last superstep left them. Any thread may ask at any time.
  virtual std::uint64_t list_bytes() const = 0;

  /// Of every field's own cells. Halos do not count.
  virtual std::uint64_t hash() const = 0;
};

struct Skewing;

/// A program bound to a tiling: all that the rest of the runtime knows of it. Thread-safe.
class Engine {
 public:
  virtual ~Engine() = default;

  virtual const Tiling& tiling() const = 0;
  virtual std::uint32_t field_count() const = 0;  ///< Each list and each frame counts as one.
  virtual Step expected_steps() const = 0;        ///< For progress bars; zero if unknown.

  virtual Side side_count() const = 0;
  virtual std::optional<TileId> neighbour(TileId tile, Side side) const = 0;

  /// A tile's size when packed, and in memory with its halos. Neither counts lists or frames.
  virtual std::uint64_t packed_bytes(TileId tile) const = 0;
  virtual std::uint64_t live_bytes(TileId tile) const = 0;
  /// Of one field when packed; zero for a list or a frame.
  virtual std::uint64_t field_bytes(TileId tile, std::uint32_t field) const = 0;
  /// Of its frames, once all have been stored.
  virtual std::uint64_t frame_bytes(TileId tile) const = 0;
  /// What a move or a first save has to carry.
  std::uint64_t whole_bytes(TileId tile) const { return packed_bytes(tile) + frame_bytes(tile); }

  /// Whether a save after that phase needs a new copy of the field.
  virtual bool fills(std::uint32_t phase, std::uint32_t field) const = 0;

  virtual bool is_frame(std::uint32_t field) const = 0;
  /// Of the bytes of all frames, by one superstep.
  virtual double share_stored(std::uint32_t phase) const = 0;
  /// The frames that a superstep reads.
  virtual std::vector<std::uint32_t> frames_loaded(std::uint32_t phase,
                                                   std::string_view globals) const = 0;

  /// The tile at step zero. Throws Error if the program's start kernel throws.
  virtual std::unique_ptr<Tile> start(TileId tile) const = 0;

  /// Rebuilds a tile. `rim` may be empty. Throws Error if the sizes do not fit.
  std::unique_ptr<Tile> unpack(TileId tile, Step step, std::span<const PackedField> fields,
                               std::string_view rim) const;
  /// The same, but a field that has no halo is not copied: the tile goes on in that very buffer,
  /// which nobody else may use from then on.
  virtual std::unique_ptr<Tile> adopt(TileId tile, Step step, std::span<const FieldBuffer> fields,
                                      std::string_view rim) const = 0;

  virtual std::string phase_name(std::uint32_t phase) const = 0;

  /// If not, the decision after that phase can be made before its superstep has run.
  virtual bool has_reductions(std::uint32_t phase) const = 0;

  /// Null if its tiles cannot be skewed at all.
  virtual const Skewing* skewing() const { return nullptr; }

  /// False for a phase that the runtime has added, which shows nothing of a node's arithmetic.
  virtual bool is_programs_own(std::uint32_t /*phase*/) const { return true; }

  // These run the program's loop, and throw Error if that does.

  /// `start` is what the start kernels gave. The output comes with that of the first superstep.
  virtual Decision first_decision(const Partial& start = {}) const = 0;

  /// Decides after superstep `step`, which ran as the decision before said, from all tiles'
  /// partials merged. It is quickest when it is asked in order.
  virtual Decision decide(Step step, std::uint32_t phase, std::string_view globals,
                          std::string_view trail, const Partial& total,
                          const Chapters& chapters = nullptr) const = 0;

  /// Whether any owner may make decisions.
  virtual bool can_foresee() const { return false; }
  /// As decide(), but nothing that follows from it may count until it has been through check(). If
  /// decide() is asked the same next, that need not run the loop.
  virtual Decision foresee(Step step, std::uint32_t phase, std::string_view globals,
                           std::string_view trail, const Partial& total,
                           const Chapters& chapters) const {
    return decide(step, phase, globals, trail, total, chapters);
  }
  /// Another node has decided after superstep `step`, from that total. A body that waits here, and
  /// has missed no other total, comes as far. If it returns on the way, no other is begun.
  virtual void follow(Step /*step*/, const Partial& /*total*/) const {}
  /// They are in order, and took at most `took_s` together.
  virtual void check(std::span<const Foreseen> /*decisions*/, Seconds /*took_s*/) const {}

  /// Makes afresh a decision that another program made, before the job was amended.
  virtual Decision take_over(Step step, std::string_view globals, std::string_view trail,
                             const Chapters& chapters = nullptr) const = 0;
};

/// A job's digest is digest_text() of the wrapping sum of digest_term() over every field of every
/// tile, where `hash` is hash_bytes() of the packed field. A sum can be taken in any order.
std::uint64_t digest_term(TileId tile, std::uint32_t field, std::uint64_t hash);
std::string digest_text(std::uint64_t sum, std::string_view globals);

}  // namespace bellows::grid
