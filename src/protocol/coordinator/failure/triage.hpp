#pragma once

#include <vector>

#include "protocol/coordinator/office/office.hpp"
#include "protocol/coordinator/office/survey.hpp"

namespace bellows::protocol {

/// Retires a node that says it keeps failing to save or to move tiles, provided that the others do
/// the same work without trouble. If many fail, the job lacks room or the site has a fault, and to
/// take nodes away would make that worse.
class Triage {
 public:
  Triage(Office& office, const Survey& survey) : office_(office), survey_(survey) {}

  void review();

 private:
  Office& office_;
  const Survey& survey_;
  std::vector<NodeId> failing_;
  Seconds failing_since_ = kNever;
  bool has_warned_ = false;
};

}  // namespace bellows::protocol
