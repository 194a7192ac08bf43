#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "protocol/coordinator/state/chapter_store.hpp"
#include "protocol/core/context.hpp"

// Nobody steps the job while a succession is on its way, and chapters can take seconds to cross. So
// a coordinator sends them ahead on the bulk lane, and names its successor only when few are left.
namespace bellows::protocol {

/// The coordinator's side.
class Briefing {
 public:
  Briefing(Context& context, const ChapterStore& chapters, std::uint64_t term)
      : context_(context), chapters_(chapters), term_(term) {}

  /// To be called until it returns true, when that node may be named.
  bool prepare(NodeId successor);
  void hear_answer(NodeId from);
  /// What that node still lacks.
  ChapterStore::Enclosed rest_for(NodeId successor) const;

 private:
  struct Pupil {
    ChapterStore has;
    std::optional<ChapterStore> is_sent;
    std::optional<std::uint64_t> last_bytes;
  };

  Context& context_;
  const ChapterStore& chapters_;
  const std::uint64_t term_;
  std::map<NodeId, Pupil> pupils_;
  Seconds give_up_at_ = kNever;
};

/// The successor's side.
class Briefed {
 public:
  explicit Briefed(Context& context) : context_(context) {}

  void receive(const wire::Peer& from, const wire::Briefing& briefing);
  void view_changed();
  /// Nothing if the succession builds on a briefing that is not here.
  std::optional<ChapterStore> inheritance(const wire::Succession& succession) const {
    return chapters_.followed_by(succession.chapters());
  }

 private:
  Context& context_;
  ChapterStore chapters_;
  std::uint64_t term_ = 0;
};

}  // namespace bellows::protocol
