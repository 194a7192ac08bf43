#include "protocol/member/farewell.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "store/history/history_reader.hpp"

namespace bellows::protocol {

/// What the history tells of the job since this node last heard from it.
class Farewell::Story {
 public:
  explicit Story(const Context& context)
      : disk_(context.config().job_disk),
        name_(context.config().info.name()),
        version_(context.record().version()),
        kept_step_(context.order().kept().step()),
        checkpoint_step_(context.order().checkpoint_step()) {}

  /// Returns whether the job has since written its last save, or has gone on without this node.
  bool read_on() {
    const auto now = store::summarise(*disk_);
    const Step saved = std::max(kept_step_, now.saved.value_or(0));
    if (now.checkpoint > checkpoint_step_ && now.checkpoint >= saved) return true;
    if (now.version <= version_) return false;
    reader_.read_new([this](std::string_view line) {
      // Most lines are of supersteps, and too many to parse.
      if (!is_out_ && line.find("\"version\"") == std::string_view::npos) return;
      if (const auto event = store::parse_event(line)) follow(*event);
    });
    return has_gone_on_ || (has_recovered_ && !has_lost_since_);
  }

 private:
  /// That it is counted as lost is not enough: the job may be waiting for it, and take it back.
  void follow(const wire::Event& event) {
    const auto& kind = event.event();
    if (event.node() == name_ && event.version() > version_) {
      is_out_ = (is_out_ && kind != "joined") || kind == "lost" || kind == "set_aside";
      has_gone_on_ = has_gone_on_ || kind == "released";
    }
    if (!is_out_) return;
    has_gone_on_ = has_gone_on_ || kind == "saved" || kind == "suspended" || kind == "failed" ||
                   kind == "finished";
    // Until the next save, a further loss can leave the job waiting for this node after all.
    has_recovered_ = has_recovered_ || kind == "restoring";
    if (kind == "lost" || kind == "set_aside") has_lost_since_ = true;
    if (kind == "restoring" || kind == "step") has_lost_since_ = false;
  }

  const std::shared_ptr<store::Disk> disk_;
  const std::string name_;
  const std::uint64_t version_;
  const Step kept_step_;
  const Step checkpoint_step_;
  store::HistoryReader reader_{*disk_};
  bool is_out_ = false;
  bool has_gone_on_ = false;
  bool has_recovered_ = false;
  bool has_lost_since_ = false;  ///< It last restored or computed.
};

std::optional<std::string> Farewell::reason_to_stay(const wire::Inventory& held) {
  const auto& order = context_.order();
  if (!order.has_kept() && order.cursor().step() > order.checkpoint_step() &&
      !(order.has_cursor() && has_fresh_checkpoint(order, context_.job_time())) &&
      context_.view().is_working(context_.self()))
    return "its tiles have not been saved";
  forget_earlier_eras();
  if (has_job_let_go_) return std::nullopt;
  auto doubt = doubt_about(second_holders(held));
  if (doubt) read_history();
  return doubt;
}

/// A recovery may go back to this node's copies, whatever the job had done without them before.
void Farewell::forget_earlier_eras() {
  if (std::exchange(era_, context_.record().era()) == context_.record().era()) return;
  story_.reset();
  has_job_let_go_ = false;
}

void Farewell::hear(NodeId node, const wire::Farewell& answer) {
  if (context_.has_view() && context_.view().member(node) != nullptr) answers_[node] = answer;
}

/// The save under way counts too: it may have been reported since the last order was heard.
std::set<NodeId> Farewell::second_holders(const wire::Inventory& held) const {
  const auto& order = context_.order();
  std::set<NodeId> holders;
  for (const auto& copies : held.saves()) {
    if (copies.step() <= order.checkpoint_step()) continue;
    const bool is_kept = order.has_kept() && order.kept().step() == copies.step();
    const auto& save = is_kept ? order.kept() : order.save();
    const bool is_known = order.era() == context_.record().era() && save.step() == copies.step();
    for (const TileId tile : copies.tiles())
      holders.insert(is_known ? second_holder(save, tile) : 0);
  }
  return holders;
}

NodeId Farewell::second_holder(const wire::SaveOrder& save, TileId tile) const {
  const auto layout = context_.layout(save.layout());
  if (!layout) return 0;
  if (owner_of(*layout, tile) != context_.self()) return owner_of(*layout, tile);
  // Short of that, the second copy may be with a tile's old owner. A save that is not yet kept
  // matters only if it has got that far.
  const bool is_plain = save.source_layout() == 0 || save.source_layout() == save.layout();
  const bool is_kept = context_.order().has_kept() && save.id() == context_.order().kept().id();
  const bool keeper_has_it = save.level() == wire::SAVE_WHOLE ||
                             (is_plain && (!is_kept || save.level() == wire::SAVE_SAFE));
  const NodeId keeper = keeper_of(*layout, tile);
  return keeper_has_it && save.replicate() && keeper != context_.self() ? keeper : 0;
}

std::optional<std::string> Farewell::doubt_about(const std::set<NodeId>& holders) {
  if (holders.contains(0)) return "it may have the last copy of a saved tile";
  wire::Message question;
  question.mutable_farewell()->set_asked_at(context_.now());
  std::optional<std::string> doubt;
  for (const NodeId holder : holders) {
    if (const auto* member = context_.view().member(holder))
      context_.send_once(peer_of(*member), question);
    if (!doubt) doubt = doubt_about(holder);
  }
  return doubt;
}

/// To a node that is cut off, a holder that has died looks the same as one that is well.
std::optional<std::string> Farewell::doubt_about(NodeId holder) const {
  const auto* member = context_.view().member(holder);
  if (member == nullptr) return "the node that had the other copy of a saved tile has gone";
  const auto answer = answers_.find(holder);
  const bool has_answered = answer != answers_.end();
  const auto because = [&](const char* what) {
    return fmt::format("{}, which has the other copy of a saved tile, {}", member->info().name(),
                       what);
  };
  if (member->has_deadline() || (has_answered && !answer->second.stays()))
    return because("is leaving too");
  const bool is_there =
      has_answered && answer->second.asked_at() >= context_.now() - tuning::kProbePatience;
  if (contacts_.is_gone(holder) || !is_there) return because("does not answer");
  return std::nullopt;
}

void Farewell::read_history() {
  if (!context_.due(next_read_)) return;
  next_read_ = kNever;
  if (!story_) story_ = std::make_shared<Story>(context_);
  const auto read = [story = story_] { return story->read_on(); };
  tasks_.run(Pool::kHistory, "farewell", {}, read, [this, era = era_](const Result<bool>& found) {
    next_read_ = context_.now() + tuning::kProbeInterval;
    has_job_let_go_ = era == era_ && found.value.value_or(false);
  });
}

}  // namespace bellows::protocol
