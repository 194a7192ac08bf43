#include "protocol/member/unaided_exit.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "store/history/history_reader.hpp"

namespace bellows::protocol {

/// What the history tells of the job since this node last heard from it.
class UnaidedExit::Story {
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
    const bool is_whole_again =
        kind == "repaired" || (kind == "rollback" && event.source() != "memory");
    // Until the next save, a further loss can leave the job waiting for this node after all.
    has_recovered_ = has_recovered_ || is_whole_again;
    if (kind == "lost" || kind == "set_aside") has_lost_since_ = true;
    if (kind == "restoring") has_recovered_ = false;
    if (is_whole_again || kind == "step") has_lost_since_ = false;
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
  bool has_lost_since_ = false;  ///< It last repaired its save, or computed.
};

std::optional<std::string> UnaidedExit::reason_to_stay(const wire::Inventory& held) {
  const auto& order = context_.order();
  if (!order.has_kept() && order.cursor().step() > order.checkpoint_step() &&
      !(order.has_cursor() && has_fresh_checkpoint(order, context_.job_time())) &&
      context_.view().is_working(context_.self()))
    return "its tiles have not been saved";
  forget_earlier_eras();
  if (has_job_let_go_) return std::nullopt;
  const auto holders = context_.layout(order.kept().layout());
  const bool has_only_stood_in = order.kept().is_met() && !order.kept().is_moving() && holders &&
                                 holders->nodes_size() > 1 &&
                                 !takes_part(*holders, context_.self());
  const auto is_needed = [&](const wire::Holding& save) {
    return !save.runs().empty() && save.step() > order.checkpoint_step() &&
           !(has_only_stood_in && save.step() == order.kept().step());
  };
  if (std::ranges::none_of(held.saves(), is_needed)) return std::nullopt;
  read_history();
  return "it holds copies of a save that is not on disk";
}

/// A recovery may go back to this node's copies, whatever the job had done without them before.
void UnaidedExit::forget_earlier_eras() {
  if (std::exchange(era_, context_.record().era()) == context_.record().era()) return;
  story_.reset();
  has_job_let_go_ = false;
}

void UnaidedExit::read_history() {
  if (!context_.due(next_read_)) return;
  next_read_ = kNever;
  if (!story_) story_ = std::make_shared<Story>(context_);
  const auto read = [story = story_] { return story->read_on(); };
  tasks_.run(Pool::kHistory, "look up", {}, read, [this, era = era_](const Result<bool>& found) {
    next_read_ = context_.now() + tuning::kProbeInterval;
    has_job_let_go_ = era == era_ && found.value.value_or(false);
  });
}

}  // namespace bellows::protocol
