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
  /// All the parts of something begun at that job time are written: those of the `outdone` nodes,
  /// each with its trouble, by deputies.
  void written(const std::map<NodeId, std::string>& outdone, Seconds began_at);

  void review();
  bool is_busy() const { return trial_.is_open() || !suspects_.empty(); }

 private:
  void outdone(NodeId node, const std::string& trouble);
  void retire_writer(NodeId node, const std::string& evidence);

  Office& office_;
  DiskTrial trial_;
  std::map<NodeId, std::string> suspects_;
  std::map<NodeId, int> times_outdone_;
  Seconds counted_at_ = -kNever;  ///< Job time.
  Seconds next_look_at_history_ = 0;
};

}  // namespace bellows::protocol
