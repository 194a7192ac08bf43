#include "protocol/member/courier.hpp"

#include <algorithm>
#include <utility>

#include "protocol/member/tuning.hpp"

namespace bellows::protocol {
namespace {

/// One packet weighs no more than its signature would.
bool needs_signature(const wire::News& news) {
  return news.packed().size() > tuning::kPacketBytes;
}

}  // namespace

void Courier::send(const wire::Peer& to, std::shared_ptr<const wire::Message> news) {
  waiting_.push_back({to, std::move(news)});
  advance();
}

void Courier::sign_for(const wire::Peer& from, const wire::News& news) {
  if (!needs_signature(news)) return;
  wire::Message message;
  message.mutable_signature();
  context_.send_once(from, message);
}

void Courier::signed_by(NodeId node) {
  const auto found = std::ranges::find(on_its_way_, node, &OnItsWay::to);
  if (found != on_its_way_.end()) on_its_way_.erase(found);
}

bool Courier::has_room() const {
  std::size_t bytes = 0;
  for (const auto& news : on_its_way_) bytes += news.bytes;
  const bool may_hold_back = context_.is_stepping() && !has_ended(context_.record()) &&
                             waiting_.size() < tuning::kMaxRemembered;
  return bytes < tuning::kNewsWindowBytes || !may_hold_back;
}

void Courier::advance() {
  while (!on_its_way_.empty() && context_.has_passed(on_its_way_.front().give_up_at))
    on_its_way_.pop_front();
  for (; !waiting_.empty() && has_room(); waiting_.pop_front()) {
    const auto& [to, message] = waiting_.front();
    if (context_.view().member(to.id) == nullptr) continue;
    context_.send(to, kNewsLane, *message);
    if (needs_signature(message->news()))
      on_its_way_.push_back(
          {to.id, message->news().packed().size(), context_.now() + tuning::kProbeInterval});
  }
  if (!waiting_.empty()) context_.wake_at(on_its_way_.front().give_up_at);
}

}  // namespace bellows::protocol
