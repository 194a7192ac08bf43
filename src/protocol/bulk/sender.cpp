#include "protocol/bulk/sender.hpp"

#include <algorithm>
#include <utility>

namespace bellows::protocol {
namespace {

constexpr std::size_t kSlots = 12;
constexpr std::size_t kMaxTransfers = 2 * kSlots;

/// A transfer that has been idle this long gives up its slot, so a hung receiver blocks nobody.
constexpr Seconds kIdle = 0.5;

wire::Message missing(std::uint64_t transfer) {
  wire::Message message;
  message.mutable_offer()->set_transfer(transfer);
  message.mutable_offer()->set_missing(true);
  return message;
}

}  // namespace

void Sender::receive(const wire::Peer& from, const wire::Pull& pull) {
  if (context_.view().member(from.id) == nullptr || pull.tile() >= context_.tile_count()) {
    return context_.send(from, wire::Lane::kBulk, missing(pull.transfer()));
  }
  const auto less_urgent = std::ranges::find_if(
      waiting_, [&](const auto& other) { return other.second.purpose() > pull.purpose(); });
  waiting_.emplace(less_urgent, from.id, pull);
}

void Sender::view_changed() {
  const auto has_left = [&](NodeId node) { return context_.view().member(node) == nullptr; };
  std::erase_if(waiting_, [&](const auto& entry) { return has_left(entry.first); });
  std::erase_if(transfers_, [&](const auto& entry) { return has_left(entry.first.first); });
}

void Sender::advance() {
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    next = serve_grants(next->first, next->second) ? std::next(next) : transfers_.erase(next);
  }
  for (auto next = waiting_.begin();
       next != waiting_.end() && has_slot_for(next->second.purpose());) {
    const auto& [receiver, pull] = *next;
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

bool Sender::may_send(wire::Purpose purpose) {
  return context_.due(right_of_way_.waits_until(purpose));
}

bool Sender::has_slot_for(wire::Purpose purpose) {
  if (!may_send(purpose)) return false;
  const auto busy = std::ranges::count_if(transfers_, [&](const auto& entry) {
    return entry.second.pull.purpose() <= purpose && !context_.due(entry.second.active_at + kIdle);
  });
  return static_cast<std::size_t>(busy) < kSlots && transfers_.size() < kMaxTransfers;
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
  found->second.cargo = std::move(cargo);
  found->second.active_at = context_.now();
  if (!skip_what_is_sent(found->second)) transfers_.erase(found);
}

/// Returns whether anything is left.
bool Sender::skip_what_is_sent(Transfer& transfer) {
  auto& pieces = transfer.cargo->pieces;
  for (; transfer.piece < pieces.size(); ++transfer.piece, transfer.offset = 0) {
    auto& bytes = pieces[transfer.piece].bytes;
    if (bytes && transfer.offset < bytes->size()) return true;
    bytes.reset();
  }
  return false;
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
  if (found != transfers_.end() && found->second.cargo)
    found->second.grants.push_back(grant.bytes());
}

/// Returns whether anything is left.
bool Sender::serve_grants(const Key& key, Transfer& transfer) {
  for (; !transfer.grants.empty() && may_send(transfer.pull.purpose());
       transfer.grants.pop_front()) {
    if (!std::exchange(transfer.has_begun, true) &&
        supply(transfer.pull).has_grown_old(transfer.pull)) {
      context_.send(key.first, wire::Lane::kBulk, missing(key.second));
      return false;
    }
    if (!send_chunk(key, transfer, transfer.grants.front())) return false;
  }
  return true;
}

bool Sender::send_chunk(const Key& key, Transfer& transfer, std::uint64_t granted) {
  wire::Message message;
  message.mutable_chunk()->set_transfer(key.second);
  message.mutable_chunk()->set_sent_at(context_.now());
  auto& data = *message.mutable_chunk()->mutable_data();
  bool more = true;
  while (more && data.size() < granted) {
    const auto& bytes = *transfer.cargo->pieces[transfer.piece].bytes;
    const auto size = std::min(bytes.size() - transfer.offset, granted - data.size());
    data.append(bytes, transfer.offset, size);
    transfer.offset += size;
    more = skip_what_is_sent(transfer);
  }

  auto& sent = context_.sent();
  if (transfer.pull.has_step()) {
    sent.set_save_bytes(sent.save_bytes() + data.size());
  } else {
    sent.set_seed_bytes(sent.seed_bytes() + data.size());
  }
  transfer.active_at = context_.now();
  right_of_way_.sent(transfer.pull.purpose(), data.size(), context_.now());
  context_.send(key.first, wire::Lane::kBulk, std::move(message));
  return more;
}

}  // namespace bellows::protocol
