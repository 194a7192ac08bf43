#pragma once

#include <map>
#include <memory>
#include <string>

#include "protocol/core/context.hpp"
#include "protocol/core/tasks.hpp"
#include "protocol/work/save/loose_part.hpp"

namespace bellows::protocol {

/// A node that has been told to end, and hears no coordinator, writes its copies of the kept save.
/// All such nodes give that checkpoint the same name, and the one that finds every tile written
/// publishes it. It counts as begun when its cut was, so it displaces none that came later.
class UnaskedWriter {
 public:
  UnaskedWriter(Context& context, const Copies& copies)
      : context_(context), copies_(copies), tasks_(context.world()) {}

  void advance(bool is_left_to_end_alone);

 private:
  using Answers = std::map<PartId, wire::Holding>;

  bool may_write(const wire::Holding& save) const;
  void look_up_last_save();
  void begin(Step reported);
  void write_piece();
  void give_up();
  void collect_answers();
  void publish(const Answers& answers);
  void try_later(const std::string& error);

  Context& context_;
  const Copies& copies_;
  Tasks tasks_;
  bool is_busy_ = false;
  Seconds next_try_ = kNever;
  wire::Writing request_;  ///< What a coordinator would have asked for, without the extras.
  std::shared_ptr<LoosePart> part_;
  bool is_written_ = false;  ///< This node's part of that.
  bool is_published_ = false;
  std::string failure_;
};

}  // namespace bellows::protocol
