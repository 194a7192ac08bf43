#pragma once

#include "protocol/bulk/receiver.hpp"
#include "protocol/core/tasks.hpp"

namespace bellows::protocol {

/// The other half of an audit. It fetches an owner's audit sample, or reads one that was deposited,
/// computes that superstep again, and reports both results.
class Judge {
 public:
  Judge(Context& context, Receiver& receiver)
      : context_(context), receiver_(receiver), tasks_(context.world()) {}

  void advance();
  /// Without room for an audit sample, it judges only where a dispute is to be settled.
  void set_has_room(bool has_room) { has_room_ = has_room; }
  /// Computes this node's own audit sample again, which shows whether it has turned wrong since.
  void recheck(const Cargo& own);
  bool has_rechecked() const { return has_rechecked_; }

 private:
  NodeId whom_to_judge() const;
  void fetch(NodeId owner);
  void read(const std::string& path);
  void compute(Cargo cargo);
  void report(std::optional<wire::Comparison> comparison);

  Context& context_;
  Receiver& receiver_;
  Tasks tasks_;
  std::uint64_t audit_ = 0;
  bool has_room_ = true;
  bool has_rechecked_ = false;
};

}  // namespace bellows::protocol
