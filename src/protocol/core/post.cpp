#include "protocol/core/post.hpp"

#include <algorithm>
#include <ranges>

#include "base/check.hpp"
#include "protocol/core/tuning.hpp"

namespace bellows::protocol {
namespace {

bool is_state(const wire::Message& message) {
  return message.has_order() || message.has_tally();
}

/// A bare heartbeat is an order with no serial, or a tally with no shape.
bool supersedes(const wire::Message& message, const wire::Message& held) {
  return is_state(message) && held.kind_case() == message.kind_case() &&
         held.tally().shape() == message.tally().shape() &&
         (held.order().serial() == 0) == (message.order().serial() == 0);
}

}  // namespace

/// A line that was forgotten begins again above any number that the peer may remember.
Post::Line& Post::line_to(const wire::Peer& peer, wire::Lane lane) {
  const auto [found, is_new] = lines_.try_emplace({peer.id, lane});
  if (is_new)
    found->second = {.peer = peer, .lane = lane, .sent = total_sent_, .transmitted = total_sent_};
  return found->second;
}

void Post::send(const wire::Peer& to, wire::Lane lane, wire::Message message) {
  auto& line = line_to(to, lane);
  const bool is_long =
      lane == wire::Lane::kControl && message.ByteSizeLong() > tuning::kFragmentBytes;
  if (is_long || !line.outgoing.empty() || !line.behind.empty()) {
    line.behind.remove_if([&](const auto& held) { return supersedes(message, held); });
    line.behind.push_back(std::move(message));
    return send_fragments(line);
  }
  const bool may_wait = is_state(message);
  for (auto& held : line.kept | std::views::reverse) {
    if (!may_wait || held.number() <= line.transmitted) break;
    if (!supersedes(message, held)) continue;
    message.set_number(held.number());
    held = std::move(message);
    return;
  }
  keep(line, std::move(message));
  if (!may_wait || line.bytes_on_their_way < tuning::kOrderWindowBytes) send_held(line);
}

void Post::keep(Line& line, wire::Message message) {
  ++total_sent_;
  message.set_number(++line.sent);
  traffic_ += line.kept.emplace_back(std::move(message)).ByteSizeLong();
}

void Post::send_fragments(Line& line) {
  while ((!line.outgoing.empty() || !line.behind.empty()) && line.transmitted == line.sent &&
         line.bytes_on_their_way < tuning::kFragmentWindowBytes) {
    wire::Message message;
    if (line.outgoing.empty()) {
      message = std::move(line.behind.front());
      line.behind.pop_front();
      if (message.ByteSizeLong() > tuning::kFragmentBytes) {
        line.outgoing = message.SerializeAsString();
        line.outgoing_kind = message.kind_case();
        line.cut_at = 0;
        continue;
      }
    } else {
      auto& fragment = *message.mutable_fragment();
      fragment.set_offset(line.cut_at);
      fragment.set_bytes(line.outgoing.substr(line.cut_at, tuning::kFragmentBytes));
      line.cut_at += fragment.bytes().size();
      fragment.set_is_last(line.cut_at == line.outgoing.size());
      if (fragment.is_last()) Bytes().swap(line.outgoing);
    }
    keep(line, std::move(message));
    send_held(line);
  }
}

bool Post::is_backed_up(NodeId node) const {
  const auto line = lines_.find({node, wire::Lane::kControl});
  return line != lines_.end() && !(line->second.outgoing.empty() && line->second.behind.empty());
}

bool Post::is_sending(NodeId node, wire::Lane lane, wire::Message::KindCase kind) const {
  const auto found = lines_.find({node, lane});
  if (found == lines_.end()) return false;
  const Line& line = found->second;
  return (!line.outgoing.empty() && line.outgoing_kind == kind) ||
         std::ranges::count(line.kept, kind, &wire::Message::kind_case) > 0 ||
         std::ranges::count(line.behind, kind, &wire::Message::kind_case) > 0;
}

std::optional<wire::Message> Post::assemble(const wire::Peer& from,
                                            const wire::Fragment& fragment) {
  if (from.address.empty()) return std::nullopt;
  Bytes& incoming = line_to(from, wire::Lane::kControl).incoming;
  if (fragment.offset() == 0) incoming.clear();
  // Its beginning is missing if this node has forgotten the line meanwhile.
  if (fragment.offset() != incoming.size() || incoming.size() > tuning::kLongestMessageBytes)
    return std::nullopt;
  incoming += fragment.bytes();
  wire::Message message;
  if (!fragment.is_last() || !message.ParseFromString(std::exchange(incoming, {})) ||
      message.has_fragment() || message.has_chunk())
    return std::nullopt;
  return message;
}

void Post::send_held(Line& line) {
  const auto trouble = troubles_.find({line.peer.id, line.lane});
  if (trouble != troubles_.end() && !trouble->second.is_resent) return;
  while (line.sizes_on_their_way.size() < line.kept.size())
    transmit(line, line.kept[line.sizes_on_their_way.size()]);
}

void Post::transmit(Line& line, wire::Message& message) {
  BELLOWS_CHECK(message.number() > 0 && message.number() <= line.sent);
  message.set_lane(static_cast<std::uint32_t>(line.lane));
  if (message.number() > line.transmitted) {
    const std::size_t bytes = message.ByteSizeLong() + tuning::kMessageOverheadBytes;
    line.transmitted = message.number();
    line.bytes_on_their_way += line.sizes_on_their_way.emplace_back(bytes);
    line.unasked_bytes += bytes;
    message.set_wants_ack(line.unasked_bytes >= tuning::kAskAfterBytes);
    if (message.wants_ack()) line.unasked_bytes = 0;
  }
  message.set_is_oldest(&message == &line.kept.front());
  message.set_received(line.received);
  owed_acks_.erase({line.peer.id, line.lane});
  world_.send(line.peer, line.lane, message);
}

/// Probes take the control lane, where a full link cannot pass for a broken one.
void Post::send_ack(const Line& line, wire::Ack::Why why) {
  wire::Message message;
  message.mutable_ack()->set_why(why);
  message.set_lane(static_cast<std::uint32_t>(line.lane));
  message.set_received(line.received);
  world_.send(line.peer, why == wire::Ack::ASKED ? line.lane : wire::Lane::kControl, message);
}

bool Post::admit(const wire::Peer& from, const wire::Message& message) {
  if (message.number() == 0 && !message.has_ack()) return true;
  if (from.address.empty() || message.lane() > static_cast<std::uint32_t>(wire::Lane::kBulk))
    return false;
  auto& line = line_to(from, static_cast<wire::Lane>(message.lane()));
  const bool is_next = message.number() > line.received &&
                       (message.is_oldest() || message.number() == line.received + 1);
  if (is_next) line.received = message.number();
  traffic_ += message.ByteSizeLong();
  if (message.number() > line.received) send_ack(line, wire::Ack::GAP);
  if (message.wants_ack()) owed_acks_.insert({from.id, line.lane});
  if (message.ack().why() == wire::Ack::PROBE) send_ack(line, wire::Ack::ANSWER);
  count_off(line, message);
  return is_next;
}

void Post::count_off(Line& line, const wire::Message& message) {
  const auto before = line.kept.size();
  while (!line.kept.empty() && line.kept.front().number() <= message.received()) {
    line.kept.pop_front();
    if (line.sizes_on_their_way.empty()) continue;
    line.bytes_on_their_way -= line.sizes_on_their_way.front();
    line.sizes_on_their_way.pop_front();
  }
  if (line.kept.size() < before) line.counted_at = world_.now();
  if (line.kept.empty()) line.unasked_bytes = 0;

  const auto why = message.ack().why();
  const auto trouble = troubles_.find({line.peer.id, line.lane});
  if (trouble == troubles_.end()) {
    if (why == wire::Ack::GAP) link_failed(line.peer.id, line.lane, wire::Suspicion::RESET);
  } else if (line.kept.empty() || (trouble->second.is_resent && line.kept.size() < before)) {
    troubles_.erase(trouble);
  } else if (why == wire::Ack::GAP) {
    trouble->second.is_resent = false;
  } else if (why == wire::Ack::ANSWER && !std::exchange(trouble->second.is_resent, true)) {
    for (auto& kept : line.kept) transmit(line, kept);
  }
  if (line.bytes_on_their_way < tuning::kOrderWindowBytes) send_held(line);
  send_fragments(line);
}

void Post::link_failed(NodeId node, wire::Lane lane, wire::Suspicion::Sign sign) {
  const auto line = lines_.find({node, lane});
  if (line == lines_.end() || line->second.kept.empty()) return;
  const bool timed_out = sign == wire::Suspicion::UNREACHABLE;
  const Seconds since = world_.now() - (timed_out ? failure_timeout_ : 0);
  auto& trouble = troubles_.try_emplace({node, lane}, Trouble{since}).first->second;
  trouble.since = std::min(trouble.since, since);
  if (std::exchange(trouble.is_resent, false))
    trouble.strikes += timed_out ? tuning::kMaxStrikes / 2 : 1;
}

void Post::chunks_lost_from(NodeId node, Seconds since) {
  Losses& losses = chunk_losses_.try_emplace(node, Losses{since}).first->second;
  losses.first = std::min(losses.first, since);
  losses.last = world_.now();
  // A sender that could not reach this node would have said so. Its silence is its own fault.
  if (world_.now() > since + failure_timeout_) losses.have_others_come = true;
}

void Post::chunk_came_from(NodeId node) {
  chunk_losses_.erase(node);
  for (auto& [other, losses] : chunk_losses_) losses.have_others_come = true;
}

std::optional<bool> Post::gets_chunks_besides(NodeId node) const {
  const auto found = chunk_losses_.find(node);
  if (found == chunk_losses_.end() || found->second.last < found->second.first + failure_timeout_)
    return std::nullopt;
  return found->second.have_others_come;
}

void Post::view_changed(const View& view, const View* previous) {
  // One that this node has yet to hear of may have spoken already.
  const auto has_left = [&](const auto& entry) {
    const NodeId node = entry.first.first;
    if (view.member(node) != nullptr) return false;
    return (previous != nullptr && previous->member(node) != nullptr) ||
           why_departed(view.record(), node);
  };
  std::erase_if(lines_, has_left);
  std::erase_if(troubles_, has_left);
}

/// Probes go on after the resend, to learn when it has arrived.
Seconds Post::advance() {
  for (const Key& key : std::exchange(owed_acks_, {})) {
    if (lines_.contains(key)) send_ack(lines_.at(key), wire::Ack::ASKED);
  }
  const Seconds memory = tuning::kChunkLossMemory * failure_timeout_;
  std::erase_if(chunk_losses_,
                [&](const auto& entry) { return world_.now() > entry.second.last + memory; });
  Seconds alarm = kNever;
  for (auto& [key, trouble] : troubles_) {
    if (world_.now() >= trouble.next_probe) {
      send_ack(lines_.at(key), wire::Ack::PROBE);
      trouble.next_probe = world_.now() + tuning::kProbeInterval;
    }
    alarm = std::min(alarm, trouble.next_probe);
  }
  return alarm;
}

std::vector<NodeId> Post::out_of_reach() const {
  std::vector<NodeId> nodes;
  for (const auto& [key, trouble] : troubles_) {
    const bool is_stuck = !trouble.is_resent || trouble.strikes >= tuning::kMaxStrikes;
    if (is_stuck && world_.now() >= trouble.since + failure_timeout_) nodes.push_back(key.first);
  }
  for (const auto& [node, losses] : chunk_losses_) {
    if (gets_chunks_besides(node).has_value()) nodes.push_back(node);
  }
  return nodes;
}

std::optional<Seconds> Post::counted_at(NodeId node) const {
  const auto line = lines_.find({node, wire::Lane::kControl});
  return line == lines_.end() ? std::nullopt : line->second.counted_at;
}

Post::Backlog Post::backlog(wire::Lane lane) const {
  Backlog backlog;
  std::uint64_t most = 0;
  for (const auto& [key, line] : lines_) {
    if (line.lane != lane) continue;
    std::uint64_t bytes = 0;
    for (const auto& kept : line.kept) bytes += kept.ByteSizeLong();
    backlog.bytes += bytes;
    if (bytes > most) backlog.mostly_to = line.peer;
    most = std::max(most, bytes);
  }
  return backlog;
}

}  // namespace bellows::protocol
