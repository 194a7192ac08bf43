#pragma once

#include <map>
#include <string>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/save/disk_trial.hpp"

namespace bellows::protocol {

/// Retires the nodes that cannot write to the shared disk, when others can.
class WriterTriage {
 public:
  explicit WriterTriage(Office& office) : office_(office), trial_(office) {}

  /// A write has failed or hangs on this node.
  void suspect(NodeId node, const std::string& trouble);
  /// The same, and a deputy has made that very write.
  void outdone(NodeId node, const std::string& trouble);
  /// A checkpoint has been written with no trouble.
  void all_is_well() { times_outdone_.clear(); }

  void review();
  bool is_busy() const { return trial_.is_open() || !suspects_.empty(); }

 private:
  void retire_writer(NodeId node, const std::string& evidence);

  Office& office_;
  DiskTrial trial_;
  std::map<NodeId, std::string> suspects_;
  std::map<NodeId, int> times_outdone_;
  Seconds next_look_at_history_ = 0;
};

}  // namespace bellows::protocol
