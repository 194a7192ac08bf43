#include "protocol/bulk/receiver.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "protocol/bulk/limits.hpp"

namespace bellows::protocol {
namespace {

/// Enough to ask all of a keeper's sources at once. With fewer, some sit idle while others are
/// busy.
constexpr std::size_t kMaxTransfers = 12;
/// The second is prepared while the first crosses.
constexpr std::size_t kMaxFromOneSource = 2;
constexpr std::size_t kMaxFreeing = 3 * kMaxFromOneSource;

/// Well under the 20 ms or so that a switch with short queues holds.
constexpr Seconds kTargetDelay = 0.005;
constexpr Seconds kSlowLinkDelay = 0.03;
constexpr Seconds kHurriedDelay = 0.05;

constexpr std::uint64_t kChunkWithoutWindow = 1 << 20;

/// Off the protocol's thread, as the memory may have to be faulted in. The chunks must add up to
/// what was offered. Throws Error if they do not match its checksums.
Cargo assemble(const wire::Offer& offer, const std::vector<Bytes>& chunks, store::Shelf& shelf) {
  Cargo cargo{offer.step()};
  auto next = chunks.begin();
  std::string_view left;
  for (const auto& listed : offer.pieces()) {
    const auto bytes = listed.omitted() ? nullptr : shelf.blank(listed.size());
    for (std::size_t filled = 0; bytes && filled < bytes->size();) {
      if (left.empty()) left = *next++;
      const auto copied = left.copy(bytes->data() + filled, bytes->size() - filled);
      left.remove_prefix(copied);
      filled += copied;
    }
    if (bytes && hash_bytes(*bytes) != listed.hash()) throw Error("a bad checksum");
    cargo.pieces.push_back({listed.version(), listed.hash(), bytes});
  }
  return cargo;
}

}  // namespace

void Receiver::add(Errand errand) {
  BELLOWS_CHECK(!errand.sources.empty());
  queued_[errand.pull.purpose()].push_back({std::move(errand)});
  may_start_ = true;
}

void Receiver::cancel_if(const std::function<bool(const wire::Pull&)>& unwanted) {
  for (auto& [purpose, queue] : queued_) {
    std::erase_if(queue, [&](const Queued& queued) { return unwanted(queued.errand.pull); });
  }
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    if (!unwanted(next->second.queued.errand.pull)) {
      ++next;
      continue;
    }
    wire::Message message;
    message.mutable_grant()->set_transfer(next->first);
    message.mutable_grant()->set_cancel(true);
    context_.send(next->second.queued.source(), wire::Lane::kBulk, std::move(message));
    next = drop(next);
  }
  may_start_ = true;
}

void Receiver::view_changed() {
  const auto has_left = [&](NodeId node) { return context_.view().member(node) == nullptr; };
  for (auto next = transfers_.begin(); next != transfers_.end();) {
    const bool is_cut_off = has_left(next->second.queued.source()) && !next->second.verifying;
    next = is_cut_off ? retry(next) : std::next(next);
  }
  std::erase_if(windows_, [&](const auto& entry) { return has_left(entry.first.first); });
  may_start_ = true;
}

bool Receiver::is_in_other_rack(NodeId node) const {
  const auto* member = context_.view().member(node);
  return member != nullptr && member->info().rack() != context_.config().info.rack();
}

Window& Receiver::window_of(const Transfer& transfer) {
  const auto purpose = transfer.queued.errand.pull.purpose();
  using enum Window::Path;
  const auto across_racks = purpose == wire::SAVE ? kUplinkLeftovers : kUplink;
  const auto path = is_in_other_rack(transfer.queued.source()) ? across_racks : kLinks;
  return windows_.try_emplace({transfer.queued.source(), purpose}, path).first->second;
}

void Receiver::advance() {
  if (std::exchange(may_start_, false) || context_.due(next_start_)) start_pulls();
  for (auto& [id, transfer] : transfers_) grant(id, transfer);
}

void Receiver::start_pulls() {
  next_start_ = kNever;
  for (auto& [purpose, queue] : queued_) {
    const bool rationed = is_rationed(context_.settings(), purpose);
    // The queue is long and its sources are few, so each is found to be full only once.
    std::vector<NodeId> full;
    for (auto next = queue.begin(); next != queue.end();) {
      if (rationed && transfers_.size() + delivering_ >= kMaxTransfers) return;
      if (rationed && has_enough_coming(next->errand.ahead_s)) return;
      if (std::ranges::find(full, next->source()) != full.end()) {
        ++next;
        continue;
      }
      // Those that free their sources come last, but for any that are being tried again.
      const bool must_wait = rationed && next->errand.frees_source && !has_room_to_free_sources();
      if (must_wait && next->attempts == 0) return;
      for (std::size_t i = 0; i < next->errand.sources.size(); ++i) {
        if (context_.view().member(next->source()) == nullptr) ++next->attempts;
      }
      if (!context_.due(next->not_before)) {
        next_start_ = std::min(next_start_, next->not_before);
        ++next;
      } else if (must_wait) {
        ++next;
      } else if (is_uplink_taken(*next) || !has_room_at(next->source(), purpose)) {
        full.push_back(next++->source());
      } else {
        const auto id = context_.unique_number();
        wire::Message message;
        auto& pull = *message.mutable_pull() = next->errand.pull;
        pull.set_transfer(id);
        next->errand.prepare(pull);
        context_.send(next->source(), wire::Lane::kBulk, std::move(message));
        transfers_[id].queued = std::move(*next);
        transfers_[id].pulled_at = context_.now();
        next = queue.erase(next);
      }
    }
    // Whatever is less urgent waits until these are all under way.
    if (!queue.empty()) return;
  }
}

/// On a slow link a few small chunks are a longer queue than the target, and to stay below that it
/// would have to stand idle. A slow flow over an uplink says nothing of how fast its queue moves.
Seconds Receiver::usual_delay(NodeId source) const {
  if (best_rate_ == 0 || is_in_other_rack(source)) return kTargetDelay;
  return std::clamp(4 * Window::kMinChunk / best_rate_, kTargetDelay, kSlowLinkDelay);
}

/// Of the flows that share a queue, those that tolerate the least delay give way. That is how a
/// save yields to a resize on a rack's uplink, where neither end knows of the other.
Seconds Receiver::target_delay(const Transfer& transfer) const {
  const Seconds usual = usual_delay(transfer.queued.source());
  if (transfer.queued.errand.pull.purpose() == wire::SAVE && !context_.record().resizes().empty()) {
    return usual / 4;
  }
  if (context_.order().hurry()) return kHurriedDelay;
  // A flow that began behind a queue takes that for the empty path, and would starve older ones.
  // On an uplink each receiver has an oldest, and their windows see to that.
  const bool is_oldest = &transfer == &transfers_.begin()->second;
  const bool is_on_uplink = transfer.queued.errand.pull.purpose() != wire::SAVE &&
                            is_in_other_rack(transfer.queued.source());
  return is_oldest || is_on_uplink ? 1.5 * usual : usual;
}

/// The delay that all running flows see, and so is most likely on this node's own link. If it is
/// not, the new flow must still have some of its target left, or it would never grow.
Seconds Receiver::common_queue() const {
  Seconds least = kNever;
  for (const auto& [key, window] : windows_) {
    if (!window.is_new() && window.is_in_use(context_.now()))
      least = std::min(least, window.queueing());
  }
  return least == kNever ? 0 : std::min(least, kTargetDelay / 2);
}

/// A seed's faces are forwarded from the moment that it is pulled, so a thin uplink gets few at
/// once.
bool Receiver::is_uplink_taken(const Queued& queued) const {
  const auto& pull = queued.errand.pull;
  if (pull.purpose() != wire::GROW || !is_in_other_rack(queued.source()) ||
      !is_windowed(context_.settings(), pull)) {
    return false;
  }
  const auto& rack = context_.view().member(queued.source())->info().rack();
  const auto coming = std::ranges::count_if(transfers_, [&](const auto& entry) {
    const auto* source = context_.view().member(entry.second.queued.source());
    return !entry.second.verifying && source != nullptr && source->info().rack() == rack;
  });
  constexpr Seconds kAhead = 0.25;
  const auto bytes = static_cast<double>(coming * context_.engine().packed_bytes(pull.tile()));
  return std::cmp_greater_equal(coming, kMaxFromOneSource) && bytes > kAhead * recent_rate_;
}

/// A seed grows old from the moment that it is pulled, and its shadow must make up for that. On a
/// slow link, seeds that share it would all arrive late.
bool Receiver::has_enough_coming(Seconds ahead_s) const {
  if (ahead_s == kNever) return false;
  double coming = 0;
  for (const auto& [id, transfer] : transfers_) {
    const Errand& errand = transfer.queued.errand;
    if (transfer.verifying || errand.ahead_s == kNever) continue;
    coming += static_cast<double>(context_.engine().packed_bytes(errand.pull.tile()));
  }
  const double rate = bytes_per_s() > 0 ? bytes_per_s() : context_.config().info.link_bytes_per_s();
  return coming > ahead_s * rate;
}

/// While others are under way, one is enough to fill the gaps that they leave. Even that would take
/// half the link, as it comes from an idle node, so there must be a gap.
bool Receiver::has_room_to_free_sources() const {
  constexpr double kFull = 0.85;
  constexpr Seconds kOfferDue = 0.5;
  std::size_t freeing = 0;
  bool any_other = false;
  for (const auto& [id, transfer] : transfers_) {
    if (transfer.verifying) continue;
    const bool frees = transfer.queued.errand.frees_source;
    // Its tile has yet to be computed, which may take the rest of a long superstep.
    if (!frees && !transfer.offer && context_.now() > transfer.pulled_at + kOfferDue) continue;
    if (!frees && transfer.offer && last_rate_ > kFull * best_rate_) return false;
    any_other = any_other || !frees;
    if (frees) ++freeing;
  }
  return freeing < (any_other ? 1 : kMaxFreeing);
}

bool Receiver::has_room_at(NodeId source, wire::Purpose purpose) const {
  if (context_.view().member(source) == nullptr) return false;
  const auto count = std::ranges::count_if(transfers_, [&](const auto& entry) {
    const auto& queued = entry.second.queued;
    return queued.source() == source && queued.errand.pull.purpose() <= purpose &&
           !entry.second.verifying;
  });
  return !is_rationed(context_.settings(), purpose) ||
         static_cast<std::size_t>(count) < kMaxFromOneSource;
}

void Receiver::receive(NodeId from, const wire::Offer& offer) {
  const auto found = transfers_.find(offer.transfer());
  if (found == transfers_.end() || found->second.queued.source() != from) return;
  if (offer.missing()) return void(retry(found));
  auto& transfer = found->second;
  transfer.offer = offer;
  for (const auto& piece : offer.pieces()) transfer.ungranted += piece.size();
  if (transfer.ungranted == 0) verify(found);
}

/// A window never goes below one chunk, and on a thin link a dozen of those overflow the queue. So
/// all flows together are held to what the link carries in a moment. A grant that is long overdue
/// is held up elsewhere.
bool Receiver::is_link_full() {
  constexpr Seconds kMoment = 0.04;
  constexpr Seconds kOverdue = 0.3;
  constexpr double kLeast = 6 << 10;
  const double rate = std::max(bytes_per_s(), context_.config().info.link_bytes_per_s());
  if (rate == 0) return false;
  double coming = 0;
  Seconds oldest = kNever;
  for (const auto& [id, transfer] : transfers_) {
    for (const auto& [bytes, at] : transfer.granted) {
      if (context_.now() >= at + kOverdue) continue;
      coming += static_cast<double>(bytes);
      oldest = std::min(oldest, at);
    }
  }
  const double limit = std::max(kLeast, rate * (kMoment + 2 * shortest_round_trip_));
  return coming > limit && !context_.due(oldest + kOverdue);
}

void Receiver::grant(std::uint64_t id, Transfer& transfer) {
  if (transfer.ungranted == 0) return;
  const bool windowed = is_windowed(context_.settings(), transfer.queued.errand.pull);
  auto& window = window_of(transfer);
  if (windowed && !context_.due(window.resting_until())) return;
  while (const auto bytes = std::min(
             transfer.ungranted, windowed ? window.room(window_bytes()) : kChunkWithoutWindow)) {
    if (windowed && is_link_full()) return;
    window.granted(bytes, context_.now());
    transfer.ungranted -= bytes;
    transfer.granted.push_back({bytes, context_.now()});
    wire::Message message;
    message.mutable_grant()->set_transfer(id);
    message.mutable_grant()->set_bytes(bytes);
    context_.send(transfer.queued.source(), wire::Lane::kBulk, std::move(message));
  }
}

void Receiver::receive(NodeId from, wire::Chunk chunk) {
  const auto found = transfers_.find(chunk.transfer());
  if (found == transfers_.end() || found->second.queued.source() != from) return;
  auto& transfer = found->second;
  if (transfer.granted.empty() || transfer.granted.front().bytes != chunk.data().size()) return;

  const auto [bytes, granted_at] = transfer.granted.front();
  transfer.granted.pop_front();
  if (window_of(transfer).is_new()) window_of(transfer).assume_queue(common_queue());
  window_of(transfer).arrived({bytes, granted_at, chunk.sent_at(), context_.now()},
                              target_delay(transfer));
  measure(bytes, granted_at);

  transfer.chunks.push_back(std::move(*chunk.mutable_data()));
  if (transfer.ungranted == 0 && transfer.granted.empty()) verify(found);
}

void Receiver::verify(Transfers::iterator transfer) {
  auto& [id, arrived] = *transfer;
  arrived.verifying = true;
  may_start_ = true;
  auto check = [offer = *arrived.offer, chunks = std::move(arrived.chunks),
                shelf = context_.config().shelf] { return assemble(offer, chunks, *shelf); };
  const TileId tile = arrived.queued.errand.pull.tile();
  tasks_.run(Pool::kCopy, "verify", tile, std::move(check), [this, tile, id = id](auto checked) {
    const auto found = transfers_.find(id);
    if (found == transfers_.end()) return;
    if (!checked.value) {
      context_.world().log(
          fmt::format("tile {} came with {}; fetching it again", tile, checked.error));
      return void(retry(found));
    }
    const auto deliver = std::move(found->second.queued.errand.deliver);
    drop(found);
    ++delivering_;
    deliver(std::move(*checked.value), [this] {
      --delivering_;
      may_start_ = true;
    });
  });
}

Receiver::Transfers::iterator Receiver::retry(Transfers::iterator transfer) {
  auto queued = transfer->second.queued;
  const auto next = drop(transfer);
  // Usually the source is only a moment behind in hearing of the plan or the save.
  ++queued.attempts;
  queued.not_before = context_.after(std::min(0.01 * static_cast<double>(queued.attempts), 0.25));
  queued_[queued.errand.pull.purpose()].push_front(std::move(queued));
  return next;
}

Receiver::Transfers::iterator Receiver::drop(Transfers::iterator transfer) {
  for (const auto& granted : transfer->second.granted) {
    window_of(transfer->second).cancelled(granted.bytes);
  }
  may_start_ = true;
  return transfers_.erase(transfer);
}

void Receiver::measure(std::uint64_t bytes, Seconds granted_at) {
  constexpr Seconds kSample = 0.5;
  constexpr double kForgetting = 0.995;
  const Seconds now = context_.now();
  measured_time_ += now - std::max(granted_at, std::exchange(last_arrival_, now));
  if (bytes_received_ == 0 || now - granted_at < shortest_round_trip_)
    shortest_round_trip_ = now - granted_at;
  bytes_received_ += bytes;
  measured_bytes_ += static_cast<double>(bytes);
  if (!mark_) mark_ = {now, bytes_received_};
  if (now >= mark_->first + kSample) {
    recent_rate_ = static_cast<double>(bytes_received_ - mark_->second) / (now - mark_->first);
    mark_ = {now, bytes_received_};
  }
  if (measured_time_ < kSample) return;
  last_rate_ = measured_bytes_ / measured_time_;
  best_rate_ = std::max(kForgetting * best_rate_, last_rate_);
  may_start_ = true;
  measured_time_ = measured_bytes_ = 0;
}

double Receiver::bytes_per_s() const {
  if (best_rate_ > 0) return best_rate_;
  return measured_time_ > 0 ? measured_bytes_ / measured_time_ : 0;
}

std::uint64_t Receiver::window_bytes() const {
  std::uint64_t sum = 0;
  for (const auto& [source, window] : windows_) {
    if (window.is_in_use(context_.now())) sum += window.bytes();
  }
  return sum;
}

}  // namespace bellows::protocol
