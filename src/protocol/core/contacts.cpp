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
  if (pong.has_asked_at()) contact.asked_at = std::max(contact.asked_at, pong.asked_at());
  if (!pong.has_asked_at()) contact.put_off_at = context_.now();
  contact.refused_at = -kNever;
  contact.refusing_since = kNever;
  if (pong.coordinating()) contact.coordinated_at = context_.now();
}

void Contacts::found_gone(NodeId node) {
  auto& contact = contacts_[node];
  contact.refused_at = context_.now();
  contact.refusing_since = std::min(contact.refusing_since, context_.now());
}

void Contacts::ping(const wire::Peer& peer) {
  wire::Message message;
  message.mutable_ping()->set_sent_at(context_.now());
  context_.send_once(peer, message);
}

void Contacts::pong(const wire::Peer& peer, bool is_coordinating, const wire::Ping* ping) {
  wire::Message message;
  if (ping != nullptr) message.mutable_pong()->set_asked_at(ping->sent_at());
  message.mutable_pong()->set_coordinating(is_coordinating);
  context_.send_once(peer, message);
}

Sample Contacts::ping_sample(const wire::Record& record, NodeId suspect) {
  // The side of a partition that should win is the one with the data.
  const bool any_work = std::ranges::any_of(record.members(), &wire::Member::working);
  Sample sample;
  std::vector<const wire::Member*> others;
  for (const auto& member : record.members()) {
    const NodeId id = member.info().id();
    if ((any_work && !member.working()) || (id != context_.self() && is_dead(member))) continue;
    if (id == context_.self()) {
      sample.has_own_vote = true;
    } else if (id == suspect) {
      sample.has_suspect_a_vote = true;
    } else {
      others.push_back(&member);
    }
  }
  const auto count = std::min(tuning::kRollCallSize, others.size());
  for (std::size_t i = 0; i < count; ++i) {
    const auto peer = peer_of(*others[i * others.size() / count]);
    ping(peer);
    sample.nodes.push_back(peer.id);
  }
  return sample;
}

std::uint32_t Contacts::support(const Sample& sample, Seconds since) const {
  const auto is_with_us = [&](NodeId node) { return has_answered(node, since); };
  return std::ranges::count_if(sample.nodes, is_with_us) + (sample.has_own_vote ? 1 : 0);
}

int Contacts::lead(const Sample& sample, Seconds since) const {
  const int votes = static_cast<int>(sample.nodes.size()) + (sample.has_own_vote ? 1 : 0) +
                    (sample.has_suspect_a_vote ? 1 : 0);
  return 2 * static_cast<int>(support(sample, since)) - votes;
}

bool Contacts::is_overdue(Seconds last_heartbeat) const {
  return context_.now() > last_heartbeat + 3 * context_.heartbeat_interval();
}

void Contacts::note_running() {
  const Seconds now = context_.now();
  if (is_overdue(last_ran_)) running_since_ = now;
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
