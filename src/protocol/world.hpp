#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "protocol/task_clock.hpp"
#include "wire/message.pb.h"
#include "wire/peer.hpp"

namespace bellows::protocol {

/// Work that may block or take long runs in one of these, each a queue with threads of its own.
enum class Pool : std::uint8_t {
  kCompute,     ///< Kernels. One thread for each of the node's.
  kCopy,        ///< Packing, checksums and the shelf.
  kPin,         ///< A save's own copies, which come all at once and must not hold up those.
  kIdle,        ///< What is to run only while a core has nothing else to do.
  kDecide,      ///< The program's decision between two supersteps.
  kPlan,        ///< The planner.
  kCheckpoint,  ///< Checkpoints on shared disk.
  kHistory,     ///< The history. One thread, in order.
  kCleanUp,     ///< Deleting from shared disk, which is slow, and which no recovery may wait for.
  kPublish,     ///< The program's files, which the history must not wait for.
};

struct Task {
  Pool pool = Pool::kCopy;
  const char* name = "";       ///< For traces.
  std::optional<TileId> tile;  ///< For traces, and for a simulator to price the task.
  /// Runs on one of the pool's threads, and shares nothing mutable with the protocol. Never throws.
  std::function<void()> work;
  /// Runs on the protocol's thread afterwards, with how long `work` took.
  std::function<void(Seconds)> done;
  std::optional<Step> step;  ///< That a kernel begins from, for a simulator to price it.
};

/// The kernels of a node's tiles, for the compute threads to take.
///
/// A thread goes round: take(), compute() for each tile, computed(), exchange(), exchanged(). It
/// gives its own number, counting from zero. The world holds one lock during every call but
/// compute() and exchange(), which are the two that take time. None of them throws. If it gets no
/// tile but an errand, it goes straight to exchange().
class KernelSource {
 public:
  virtual ~KernelSource() = default;

  /// How many tiles and errands could be taken now.
  virtual std::size_t ready() const = 0;
  /// Those of them that the protocol has assigned one by one. They are taken in order, and have no
  /// halos to exchange. The pool's tasks do not wait until they run out.
  virtual std::size_t assigned() const = 0;
  /// Between take() and computed(): the step that the thread's tile is at, if it is such a one.
  /// The protocol must hear soon that it has ended, though there is no alarm.
  virtual std::optional<Step> assigned_step(std::uint32_t thread) const = 0;

  /// One tile, or a few whose kernels are very short. None if none is ready.
  virtual std::span<const TileId> take(std::uint32_t thread) = 0;
  virtual bool take_errand(std::uint32_t /*thread*/) { return false; }
  /// Without the lock, before compute(): see Tile::copy_pinned(). It is no part of the tile's cost.
  virtual bool copy_pinned(std::uint32_t thread, std::size_t nth) = 0;
  virtual void compute(std::uint32_t thread, std::size_t nth) = 0;
  virtual void computed(std::uint32_t thread, std::span<const Seconds> took, Seconds now) = 0;

  /// After compute(), without the lock: the tile's memory, if it is time to move that close to the
  /// thread, which is the one that usually computes it. Otherwise nothing.
  virtual std::vector<std::span<const std::byte>> memory_to_move(std::uint32_t thread,
                                                                 std::size_t nth) = 0;

  /// Copies halos between those tiles and their neighbours, and sends faces. Under an open order it
  /// may also run the program's loop.
  virtual void exchange(std::uint32_t thread) = 0;
  virtual void exchanged(std::uint32_t thread) = 0;

  /// Whether something has happened, since the last call, that Node::advance() must see soon.
  virtual bool take_alarm() = 0;
};

/// The ledger holds one value for each job. Its stamp is never reused, so that a swap cannot be
/// fooled by a ledger that was restored from an old copy.
struct LedgerEntry {
  std::string stamp;  ///< Empty if nothing has been written.
  Bytes value;
};

/// Given what the ledger holds after the call; or nothing, within a few seconds, if it did not
/// answer. A swap that got no answer may still take effect, even much later.
using LedgerCallback = std::function<void(std::optional<LedgerEntry>)>;

/// Given nothing if the ledger did not answer.
using BeaconsCallback = std::function<void(std::optional<std::vector<Bytes>>)>;

struct Outcome {
  enum class Kind : std::uint8_t {
    kDone,    ///< Released, or the job finished or was suspended: exit with zero.
    kFailed,  ///< Exit with an error.
    kFenced,  ///< Counted as lost: drop all but the saved copies, and join under a new id.
  };
  Kind kind = Kind::kDone;
  std::string why;
  Seconds linger_s = 0;  ///< The process stays for this long, with its connections closed.
  /// It is fenced off with saved copies, and the job has yet to find out whether it needs them.
  bool may_be_missed = false;
  bool has_finished_job = false;  ///< As its last coordinator.
};

/// All that the protocol asks of the outside, so that a process and a simulator run the same code.
/// The protocol is single-threaded. No method calls back before it returns, and after each callback
/// or batch of them the world calls Node::advance().
class World {
 public:
  virtual ~World() = default;

  virtual Seconds now() const = 0;        ///< Monotonic, from any origin. On any thread.
  virtual Seconds unix_time() const = 0;  ///< May be skewed, and may jump.

  /// Messages to one peer on one lane arrive in order, or Node::link_failed() is called.
  virtual void send(const wire::Peer& to, wire::Lane lane, const wire::Message& message) = 0;

  /// Drops the connections to a node, and whatever is queued on them.
  virtual void disconnect(NodeId node) = 0;

  /// Whether that node's process is known to have ended, as only a node on its machine can know. A
  /// refused connection is no proof: a firewall or a wrong address refuses them too.
  virtual bool has_died(const wire::NodeInfo& /*node*/) const { return false; }

  virtual void run(Task task) = 0;
  /// For a compute thread, which waits for it: has the thread of Pool::kDecide make this call. A
  /// body of the loop may hold a lock or a library's per-thread state, so it never changes threads.
  /// The call is not made if the world is shutting down.
  virtual void call_as_loop(const std::function<void()>& call) { call(); }

  /// Has the threads of Pool::kCompute serve this source, in place of any before. It may be null.
  /// `collect` is called back when assigned kernels have ended, and may be at other times.
  virtual void serve(std::shared_ptr<KernelSource> source, std::function<void()> collect) = 0;
  /// Calls `change` at once, under the source's lock, and then wakes threads if tiles are ready.
  virtual void with_source_locked(const std::function<void()>& change) = 0;

  /// The time that this node's own other threads have taken from its compute threads so far, for
  /// each of those. It stays zero where there are cores to spare, or if that cannot be told.
  virtual Seconds time_taken_from_kernels() { return 0; }
  /// The time that those other threads have run so far, for each core that transfers can use.
  virtual Seconds time_beside_kernels() { return 0; }

  /// A call of the program's code that has crashed; or else the one that has been running longest.
  /// A task that has crashed never ends.
  virtual std::optional<wire::Fault> watch_calls() = 0;

  virtual void read_ledger(LedgerCallback callback) = 0;
  virtual void swap_ledger(std::string expected_stamp, LedgerEntry next,
                           LedgerCallback callback) = 0;
  /// Beside its one value, the ledger has room for a beacon of each name. An empty one removes it.
  virtual void put_beacon(const std::string& /*name*/, const Bytes& /*beacon*/,
                          const std::function<void()>& /*done*/) {}
  virtual void get_beacons(const BeaconsCallback& /*callback*/) {}

  /// A line for the node's own log.
  virtual void log(const std::string& line) = 0;

  /// Ends this incarnation: the world delivers what was sent, briefly, and never calls back again.
  virtual void stop(Outcome outcome) = 0;

  /// It is here because all that start tasks know the world, and not all know a Context.
  TaskClock& task_clock() { return task_clock_; }

 private:
  TaskClock task_clock_;
};

}  // namespace bellows::protocol
