#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "protocol/coordinator/history/event_log.hpp"
#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// The coordinator's way to the ledger: its own, or through a member while only that one works. A
/// swap is as safe whoever makes it, so a broken link to the ledger costs neither role nor node.
class LedgerRoute {
 public:
  LedgerRoute(Context& context, EventLog& event_log)
      : context_(context), event_log_(event_log), tasks_(context.world()) {}

  /// As those of World, but no callback outlives this object.
  void read(LedgerCallback callback);
  void swap(std::string expected_stamp, LedgerEntry next, LedgerCallback callback);

  void hear_answer(NodeId from, const wire::LedgerCall& answer);
  void advance();

 private:
  struct Pending {
    NodeId member = 0;
    Seconds until = 0;
    LedgerCallback callback;
  };

  LedgerCallback directly(LedgerCallback callback);
  LedgerCallback by_detour(LedgerCallback callback);
  void ask(NodeId member, wire::LedgerCall call, LedgerCallback callback);
  void scout();

  Context& context_;
  EventLog& event_log_;
  Tasks tasks_;
  NodeId via_ = 0;      ///< The member that makes the calls. Zero if this node does.
  NodeId reached_ = 0;  ///< One that has reached the ledger since this node last did.
  std::uint64_t scouts_ = 0;
  bool is_scouting_ = false;
  bool is_retrying_ = false;
  std::map<std::uint64_t, Pending> pending_;
};

}  // namespace bellows::protocol
