#pragma once

#include <exception>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/check.hpp"
#include "grid/slip.hpp"
#include "protocol/world.hpp"
#include "store/disk/disk.hpp"
#include "store/shelf/shelf.hpp"

namespace bellows::protocol {

/// What a task gave, or why it threw.
template <class T>
struct Result {
  std::optional<T> value;
  std::string error;
  Seconds took = 0;
  bool is_damage = false;
  bool is_out_of_room = false;
  bool is_unreadable = false;
  grid::FaultKind kind = wire::Fault::FAILURE;

  grid::Thrown thrown() const { return {error, kind}; }
};

/// The tasks that bring a saved copy to life, on the compute threads.
inline constexpr const char* kRevive = "revive";

/// The program's calls and those to the shared disk have clocks of their own, and what waits for an
/// idle core may wait for ever.
inline bool is_timed(const Task& task) {
  return task.pool == Pool::kCopy || task.pool == Pool::kPin || task.pool == Pool::kPlan ||
         std::string_view(task.name) == kRevive;
}

/// Starts tasks on behalf of one object. Once that is gone its tasks are skipped and their
/// callbacks dropped, so an era or a coordinator can be thrown away at any moment.
class Tasks {
 public:
  explicit Tasks(World& world) : world_(world) {}
  Tasks(const Tasks&) = delete;
  Tasks& operator=(const Tasks&) = delete;

  /// `done` is given a Result of what `work` returns; of std::monostate if that is nothing.
  template <class Work, class Done>
  void run(Pool pool, const char* name, std::optional<TileId> tile, Work work, Done done) {
    Task task = make(pool, name, tile, std::move(work), std::move(done));
    if (is_timed(task)) {
      task.done = [ended = world_.task_clock().follow(pool, name),
                   finish = std::move(task.done)](Seconds took) {
        ended();
        finish(took);
      };
    }
    world_.run(std::move(task));
  }

  template <class Work, class Done>
  Task make(Pool pool, const char* name, std::optional<TileId> tile, Work work, Done done) {
    using Returned = std::invoke_result_t<Work&>;
    using Value = std::conditional_t<std::is_void_v<Returned>, std::monostate, Returned>;
    auto result = std::make_shared<Result<Value>>();
    auto guarded_work = [result, alive = std::weak_ptr(alive_), work = std::move(work)]() mutable {
      if (alive.expired()) return;
      try {
        if constexpr (std::is_void_v<Returned>) {
          work();
          result->value.emplace();
        } else {
          result->value = work();
        }
      } catch (const std::exception& error) {
        result->error = error.what();
        result->kind = grid::kind_of(error);
        result->is_damage = dynamic_cast<const Damage*>(&error) != nullptr;
        result->is_out_of_room = dynamic_cast<const store::NoRoom*>(&error) != nullptr;
        result->is_unreadable = dynamic_cast<const store::Unreadable*>(&error) != nullptr;
      }
    };
    auto finish = [result, done = std::move(done)](Seconds took) mutable {
      result->took = took;
      done(std::move(*result));
    };
    return {pool, name, tile, std::move(guarded_work), guard(std::move(finish))};
  }

  /// Makes any callback harmless once this object is gone.
  template <class Callback>
  auto guard(Callback callback) {
    return [alive = std::weak_ptr(alive_), callback = std::move(callback)](auto argument) mutable {
      if (!alive.expired()) callback(std::move(argument));
    };
  }

 private:
  World& world_;
  std::shared_ptr<char> alive_ = std::make_shared<char>();
};

}  // namespace bellows::protocol
