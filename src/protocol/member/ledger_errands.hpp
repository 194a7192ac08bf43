#pragma once

#include <optional>
#include <utility>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// Calls the ledger for a coordinator that cannot. See coordinator/record/ledger_route.hpp.
class LedgerErrands {
 public:
  explicit LedgerErrands(Context& context) : context_(context), tasks_(context.world()) {}

  void receive(const wire::Peer& from, const wire::LedgerCall& call) {
    if (!context_.has_view() || from.id != context_.record().coordinator()) return;
    auto answer = tasks_.guard([this, to = from.id, id = call.id()](std::optional<LedgerEntry> it) {
      wire::Message message;
      auto& result = *message.mutable_ledger_call();
      result.set_id(id);
      result.set_is_answer(true);
      if (it) {
        result.set_stamp(std::move(it->stamp));
        result.set_value(std::move(it->value));
      }
      context_.send(to, wire::Lane::kControl, std::move(message));
    });
    if (!call.has_expected_stamp()) return context_.world().read_ledger(std::move(answer));
    context_.world().swap_ledger(call.expected_stamp(), {call.stamp(), call.value()},
                                 std::move(answer));
  }

 private:
  Context& context_;
  Tasks tasks_;
};

}  // namespace bellows::protocol
