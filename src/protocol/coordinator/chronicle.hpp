#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "store/history.hpp"

namespace bellows::protocol {

/// Writes the coordinator's events to the history, in the background. A failing disk delays the job
/// by a bounded time, and never stops it.
class Chronicle {
 public:
  using Extra = std::function<void(store::HistoryWriter&)>;

  Chronicle(Context& context, std::uint64_t term);

  wire::Event event(const char* name) const;
  void log(wire::Event event);
  void warn(std::string why);

  /// Has something else written after the events so far.
  void also(Extra extra) { extras_.push_back(std::move(extra)); }

  /// Calls back, in order, once all so far is written, and synced if `durably`; or once the disk
  /// has failed, or kept us waiting too long.
  void after_writing(bool durably, std::function<void()> callback);

  void advance();

  bool has_tried_to_open() const { return tried_; }
  bool is_deposed() const { return deposed_; }
  /// What earlier coordinators logged; nothing if their files could not be read.
  const store::Summary& inherited() const { return inherited_; }

 private:
  struct Waiter {
    std::uint64_t batch = 0;
    Seconds deadline = 0;
    std::function<void()> callback;
  };

  void open();
  void write();
  void failed(const std::string& error);
  void drop_repeated_output();

  Context& context_;
  const std::uint64_t term_;
  Tasks tasks_;
  std::shared_ptr<store::HistoryWriter> writer_;
  store::Summary inherited_;
  std::optional<Step> last_step_;
  std::vector<wire::Event> pending_;
  std::size_t vetted_ = 0;  ///< This many of them have been tried before.
  std::vector<Extra> extras_;
  std::deque<Waiter> waiters_;
  std::uint64_t batches_begun_ = 0;
  std::uint64_t batches_ended_ = 0;
  bool wants_sync_ = false;
  bool busy_ = false;
  bool tried_ = false;
  bool failing_ = false;
  bool deposed_ = false;
  Seconds next_try_ = 0;
};

}  // namespace bellows::protocol
