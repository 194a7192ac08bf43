#pragma once

#include <optional>

#include "protocol/core/context.hpp"

namespace bellows::protocol {

/// A node's way out of the job: it asks to be released, and stops with the right outcome.
class Exit {
 public:
  explicit Exit(Context& context) : context_(context) {}

  /// The scheduler wants this node back within so many seconds.
  void demand_release(Seconds within);
  /// `is_awaited`: it has asked to join, so the record may name it.
  void advance(bool is_coordinating, bool is_awaited);

  /// The record says that this node is out, or that the job is over.
  void leave(const wire::Record& record);
  void receive(const wire::Dismissal& dismissal);

 private:
  void leave_as(std::optional<wire::Departure::Why> why, const std::string& evidence);

  Context& context_;
  Seconds leave_by_ = kNever;  ///< By this node's own clock.
  Seconds asked_at_ = kNever;
};

}  // namespace bellows::protocol
