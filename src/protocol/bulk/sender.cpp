#include "protocol/bulk/sender.hpp"

#include <algorithm>
#include <utility>

#include "protocol/bulk/tuning.hpp"

namespace bellows::protocol {
namespace {

wire::Message missing(std::uint64_t transfer) {
  wire::Message message;
  message.mutable_offer()->set_transfer(transfer);
  message.mutable_offer()->set_missing(true);
  return message;
}

}  // namespace

void Sender::receive(const wire::Peer& from, wire::Pull pull) {
  if (context_.view().member(from.id) == nullptr || pull.tile() >= context_.tile_count()) {
    return context_.send(from, wire::Lane::kBulk, missing(pull.transfer()));
  }
  // A leaver can go without handing on its tiles of an ordinary save, but not without its seeds.
  const auto& save = context_.order().next();
  const bool is_ordinary =
      save.purpose() == wire::SAVE ||
      (save.is_moving() && is_draining(*context_.view().member(context_.self())));
  if (pull.has_step() && pull.cut() == save.cut() && is_ordinary)
    pull.set_purpose(std::max(pull.purpose(), wire::GROW));
  // Newcomers that shared this link evenly would all be ready only when the last was.
  const Seconds joined_at = context_.view().member(from.id)->joined_at();
  const auto less_urgent = std::ranges::find_if(waiting_, [&](const auto& other) {
    if (pull.purpose() != wire::GROW || other.second.purpose() != wire::GROW || pull.has_step())
      return other.second.purpose() > pull.purpose();
    const auto* receiver = context_.view().member(other.first);
    return receiver != nullptr && !receiver->working() &&
           receiver->joined_at() > joined_at + tuning::kSeniority;
  });
  waiting_.emplace(less_urgent, from.id, std::move(pull));
}

void Sender::view_changed() {
  const auto has_left = [&](NodeId node) { return context_.view().member(node) == nullptr; };
  std::erase_if(waiting_, [&](const auto& entry) { return has_left(entry.first); });
  std::erase_if(transfers_, [&](const auto& entry) { return has_left(entry.first.first); });
}

void Sender::chunks_lost(NodeId receiver) {
  wire::Message message;
  message.mutable_offer()->set_chunks_lost(true);
  context_.send(receiver, wire::Lane::kBulk, std::move(message));
}

/// A save that had the link first would keep the seeds' windows too small to claim it. One that was
/// pulled before this node was asked for is still a grow's.
void Sender::reserve_for_seeds() {
  wire::Purpose least_urgent = wire::RECLAIM;
  const auto note = [&](const wire::Pull& pull) {
    if (is_for_seed(pull)) least_urgent = std::max(least_urgent, pull.purpose());
  };
  for (const auto& [key, transfer] : transfers_) note(transfer.pull);
  for (const auto& [receiver, pull] : waiting_) note(pull);
  right_of_way_.started(least_urgent, context_.now());
}

void Sender::advance(Restraint restraint, bool are_seeds_due) {
  if (are_seeds_due) reserve_for_seeds();
  right_of_way_.set_deadline(context_.order().release_by() > 0);
  const auto& sent = context_.sent();
  load_.note(sent.halo_bytes() + sent.follow_bytes() + sent.seed_bytes() + sent.save_bytes(),
             context_.now());
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    next = serve_grants(next->first, next->second) ? std::next(next) : transfers_.erase(next);
  }
  std::optional<wire::Purpose> full;  // The list is long, so each is found to be so only once.
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto& [receiver, pull] = *next;
    if (full == pull.purpose() || !context_.due(next_slot_for(pull.purpose(), restraint))) {
      full = pull.purpose();
      if (full == waiting_.back().second.purpose()) return;
      ++next;
      continue;
    }
    const auto stock = supply(pull).stock(receiver, pull);
    if (stock == Supply::Stock::kComing) {
      ++next;
      continue;
    }
    if (stock == Supply::Stock::kHere) {
      start(receiver, pull);
    } else {
      context_.send(receiver, wire::Lane::kBulk, missing(pull.transfer()));
    }
    next = waiting_.erase(next);
  }
}

/// When to start one, or to look again. A transfer that has long been idle gives up its slot.
Seconds Sender::next_slot_for(wire::Purpose purpose, Restraint restraint) const {
  if (purpose == wire::REPAIR) restraint = Restraint::kNone;
  if (holds_back(restraint, purpose)) return kNever;
  std::size_t busy = 0;
  std::size_t own = 0;
  wire::Purpose most_urgent = purpose;
  Seconds first_idle = kNever;
  for (const auto& [key, transfer] : transfers_) {
    const Seconds idle_at = transfer.active_at + tuning::kIdleTransfer;
    const bool is_idle = context_.has_passed(idle_at);
    if (transfer.pull.purpose() == purpose && (!is_idle || !transfer.grants.empty())) ++own;
    if (transfer.pull.purpose() > purpose || is_idle) continue;
    ++busy;
    most_urgent = std::min(most_urgent, transfer.pull.purpose());
    first_idle = std::min(first_idle, idle_at);
  }
  const auto slots = std::min<std::size_t>(
      tuning::kTransfers + load_.tiles_in_a_moment(tile_bytes_), most_passing_);
  const auto at_once =
      restraint == Restraint::kNone ? slots : std::min<std::size_t>(slots, tuning::kFromOneSource);
  if (transfers_.size() >= 2 * slots) return first_idle;
  if (most_urgent < purpose && own < right_of_way_.slots_beside(purpose, most_urgent, at_once))
    return 0;
  return std::max(right_of_way_.outranked_until(purpose), busy < at_once ? 0 : first_idle);
}

void Sender::start(NodeId receiver, const wire::Pull& pull) {
  const Key key{receiver, pull.transfer()};
  transfers_[key] = {pull, context_.now()};
  right_of_way_.started(pull.purpose(), context_.now());
  supply(pull).load(receiver, pull, [this, key](auto cargo) { offer(key, std::move(cargo)); });
}

void Sender::offer(const Key& key, std::optional<Cargo> cargo) {
  const auto found = transfers_.find(key);
  if (found == transfers_.end()) return;
  if (!cargo) {
    transfers_.erase(found);
    return context_.send(key.first, wire::Lane::kBulk, missing(key.second));
  }
  wire::Message message;
  *message.mutable_offer() = offer_of(key.second, *cargo);
  context_.send(key.first, wire::Lane::kBulk, std::move(message));
  auto& transfer = found->second;
  transfer.buffers = cargo->buffers();
  transfer.size = cargo->size();
  transfer.active_at = context_.now();
  if (transfer.size == 0) transfers_.erase(found);
}

void Sender::receive(NodeId from, const wire::Grant& grant) {
  if (grant.cancel()) {
    std::erase_if(waiting_, [&](const auto& entry) {
      return entry.first == from && entry.second.transfer() == grant.transfer();
    });
    transfers_.erase({from, grant.transfer()});
    return;
  }
  const auto found = transfers_.find({from, grant.transfer()});
  if (found != transfers_.end() && found->second.size > 0)
    found->second.grants.push_back({grant.bytes(), context_.now()});
}

/// Returns whether anything is left.
bool Sender::serve_grants(const Key& key, Transfer& transfer) {
  for (;
       !transfer.grants.empty() && context_.due(right_of_way_.waits_until(transfer.pull.purpose()));
       transfer.grants.pop_front()) {
    if (transfer.sent == 0 && supply(transfer.pull).has_grown_old(transfer.pull)) {
      context_.send(key.first, wire::Lane::kBulk, missing(key.second));
      return false;
    }
    send_chunk(key, transfer, transfer.grants.front());
    if (transfer.sent == transfer.size) return false;
  }
  return true;
}

/// Those that are being served now, for that purpose or a more urgent one. The transfers are in
/// order of their receivers.
std::uint32_t Sender::receivers(wire::Purpose purpose) const {
  std::uint32_t count = 0;
  NodeId last = 0;
  for (const auto& [key, transfer] : transfers_) {
    if (transfer.pull.purpose() <= purpose &&
        context_.now() < transfer.active_at + tuning::kIdleTransfer &&
        std::exchange(last, key.first) != key.first)
      ++count;
  }
  return count;
}

void Sender::send_chunk(const Key& key, Transfer& transfer, const Grant& grant) {
  const auto size = std::min(grant.bytes, transfer.size - transfer.sent);
  wire::Message header;
  header.set_era(context_.record().era());
  auto& chunk = *header.mutable_chunk();
  chunk.set_transfer(key.second);
  chunk.set_offset(transfer.sent);
  chunk.set_size(size);
  chunk.set_sent_at(context_.now());
  chunk.set_held_s(static_cast<float>(context_.now() - grant.at));
  chunk.set_load_bytes_per_s(static_cast<float>(load_.bytes_per_s()));
  chunk.set_capacity_bytes_per_s(static_cast<float>(load_.capacity_bytes_per_s()));
  chunk.set_receivers(receivers(transfer.pull.purpose()));
  if (const auto* member = context_.view().member(key.first)) {
    context_.config().carrier->send(peer_of(*member), std::move(header),
                                    slices_of(transfer.buffers, transfer.sent, size));
  }
  transfer.sent += size;
  context_.post().count_chunk(size);

  auto& sent = context_.sent();
  if (transfer.pull.has_step()) {
    sent.set_save_bytes(sent.save_bytes() + size);
  } else if (is_for_seed(transfer.pull)) {
    sent.set_seed_bytes(sent.seed_bytes() + size);
  }
  transfer.active_at = context_.now();
  right_of_way_.carried(transfer.pull.purpose(), size, context_.now());
}

}  // namespace bellows::protocol
