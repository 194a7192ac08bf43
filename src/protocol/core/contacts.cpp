#include "protocol/core/contacts.hpp"

#include <algorithm>

namespace bellows::protocol {

Contacts::Contact Contacts::find(NodeId node) const {
  const auto found = contacts_.find(node);
  return found == contacts_.end() ? Contact{} : found->second;
}

void Contacts::heard_pong(NodeId node, const wire::Pong& pong) {
  auto& contact = contacts_[node];
  contact.answered_at = context_.now();
  contact.gone = false;
  if (pong.coordinating()) contact.coordinated_at = context_.now();
}

void Contacts::ping(const wire::Peer& peer) {
  wire::Message message;
  message.mutable_ping();
  context_.send_once(peer, message);
}

Sample Contacts::ping_sample(const wire::Record& record, NodeId suspect) {
  constexpr std::size_t kSampleSize = 32;
  // The side of a partition that should win is the one with the data.
  const bool any_work = std::ranges::any_of(record.members(), &wire::Member::working);
  Sample sample;
  std::vector<const wire::Member*> others;
  for (const auto& member : record.members()) {
    const NodeId id = member.info().id();
    if (any_work && !member.working()) continue;
    if (id == context_.self()) {
      ++sample.own_lead;
    } else if (id == suspect) {
      --sample.own_lead;
    } else {
      others.push_back(&member);
    }
  }
  const auto count = std::min(kSampleSize, others.size());
  for (std::size_t i = 0; i < count; ++i) {
    const auto peer = peer_of(*others[i * others.size() / count]);
    ping(peer);
    sample.nodes.push_back(peer.id);
  }
  return sample;
}

bool Contacts::is_in_touch(const Sample& sample, Seconds since) const {
  int lead = sample.own_lead;
  for (const NodeId node : sample.nodes) {
    if (!is_gone(node)) lead += answered_at(node) >= since ? 1 : -1;
  }
  return lead >= 0;
}

void Contacts::note_running() {
  const Seconds now = context_.now();
  if (now - last_ran_ > 3 * context_.heartbeat_interval()) running_since_ = now;
  last_ran_ = now;
}

void Contacts::forget_strangers() {
  // One that has just spoken may be about to become a member.
  std::erase_if(contacts_, [&](const auto& entry) {
    return context_.view().member(entry.first) == nullptr &&
           entry.second.heard_at < context_.now() - context_.failure_timeout();
  });
}

}  // namespace bellows::protocol
