#include "protocol/member/broadcast.hpp"

#include <utility>

#include "base/compress.hpp"

namespace bellows::protocol {
namespace {

std::shared_ptr<const wire::Message> wrap(wire::News news) {
  auto message = std::make_shared<wire::Message>();
  *message->mutable_news() = std::move(news);
  return message;
}

wire::News news_of(const View& view, const View* base) {
  wire::News news;
  news.set_term(view.record().term());
  news.set_version(view.record().version());
  news.set_delta(base != nullptr);
  news.set_packed(base != nullptr ? compress(view.serialized(), base->serialized())
                                  : compress(view.serialized()));
  return news;
}

}  // namespace

void Broadcast::adopt(wire::Record record) {
  adopt(std::make_shared<const View>(std::move(record)), nullptr);
}

void Broadcast::adopt(std::shared_ptr<const View> view, const wire::News* received) {
  const auto previous = context_.shared_view();
  if (previous && !is_newer(view->record(), previous->record())) return;
  context_.set_view(std::move(view));
  asked_ = {};
  forward(previous.get(), received);
  if (!previous) return;
  // Those who have left may be switched off by now, and nothing is to wait or be sent again for
  // them.
  for (const auto& departure : context_.record().departures()) {
    const NodeId node = departure.id();
    if (previous->member(node) != nullptr && context_.view().member(node) == nullptr)
      context_.world().disconnect(node);
  }
  dismiss_released_below(context_.self(), *previous);
  if (context_.record().coordinator() == context_.self()) dismiss_holders(previous->record());
}

/// They look in the ledger too, but a sick node may not reach it.
void Broadcast::dismiss_holders(const wire::Record& previous) {
  for (const auto& was : previous.departures()) {
    if (was.has_staying() && why_departed(context_.record(), was.id()) &&
        !dismissal_of(context_.record(), was.id()).must_stay())
      dismiss(peer_of(was.staying()));
  }
}

void Broadcast::forward(const View* previous, const wire::News* received) {
  const View& view = context_.view();
  std::shared_ptr<const wire::Message> delta;
  std::shared_ptr<const wire::Message> whole;
  // Compressing it again at each level of the tree would cost more than all the rest.
  if (received != nullptr) (received->delta() ? delta : whole) = wrap(*received);
  for (const NodeId child : view.children(context_.self())) {
    const View* base =
        previous != nullptr && previous->member(child) != nullptr ? previous : nullptr;
    auto& news = base != nullptr ? delta : whole;
    if (!news) news = wrap(news_of(view, base));
    courier_.send(peer_of(*view.member(child)), news);
    if (base == nullptr || base->parent(child) != context_.self()) send_order(child);
  }
}

/// Those who have just left are in no tree, and are waiting to hear that they may go.
void Broadcast::dismiss_released_below(NodeId node, const View& previous) {
  for (const NodeId child : previous.children(node)) {
    if (context_.view().member(child) != nullptr) continue;
    if (why_departed(context_.record(), child) == wire::Departure::RELEASED)
      dismiss(peer_of(*previous.member(child)));
    dismiss_released_below(child, previous);
  }
}

void Broadcast::adopt(wire::Order order) {
  const auto& current = context_.order();
  if (context_.has_view() && order.term() < context_.record().term()) return;
  if (std::pair(order.term(), order.serial()) <= std::pair(current.term(), current.serial()))
    return;
  context_.set_order(std::move(order));
  next_repeat_ = -kNever;
  send_orders();
}

void Broadcast::receive(const wire::Peer& from, const wire::News& news) {
  courier_.sign_for(from, news);
  if (context_.has_view() && !is_newer(news, context_.record())) return;
  if (auto view = context_.config().news_reader->read(news, context_.shared_view().get())) {
    adopt(std::move(view), &news);
  } else if (news.delta() && asked_.id != from.id) {
    // Once is enough: the answer will be newer than all that is on its way from there.
    ask_for_record(from);
  }
}

/// That node may not be a member of the record that is known here, and then nothing sends the
/// question again if a connection loses it.
void Broadcast::ask_for_record(wire::Peer peer) {
  wire::Message message;
  message.mutable_behind();
  context_.send(peer, wire::Lane::kControl, std::move(message));
  asked_ = std::move(peer);
  ask_again_at_ = context_.after(context_.failure_timeout());
}

void Broadcast::receive(wire::Order order) {
  const bool has_view = context_.has_view();
  if (has_view && order.term() < context_.record().term()) return;
  if (!has_view || context_.record().coordinator() != context_.self()) {
    context_.hear_job_time(order.term(), order.job_time());
  }
  if (!order.is_adrift()) anchored_at_ = context_.now();
  order.clear_is_adrift();
  if (order.serial() != 0) adopt(std::move(order));
}

void Broadcast::tell(const wire::Peer& peer) {
  if (context_.has_view()) courier_.send(peer, wrap(news_of(context_.view(), nullptr)));
}

/// Hundreds may leave at once. A record for each would fill the link for many seconds.
void Broadcast::dismiss(const wire::Peer& peer) {
  wire::Message message;
  *message.mutable_dismissal() = dismissal_of(context_.record(), peer.id);
  context_.send(peer, kNewsLane, std::move(message));
}

void Broadcast::send_order(NodeId child, bool is_bare) {
  // Until its first order a node has only its own clock, which may be skewed.
  if (context_.order().serial() == 0) return;
  wire::Message message;
  auto& order = *message.mutable_order();
  if (!is_bare) order = context_.order();
  order.set_term(context_.order().term());
  order.set_job_time(context_.job_time());
  order.set_is_adrift(is_adrift());
  context_.send(child, wire::Lane::kControl, std::move(message));
}

bool Broadcast::is_adrift() const {
  return context_.has_passed(anchored_at_ + context_.failure_timeout());
}

void Broadcast::send_orders() {
  const bool is_bare = !context_.has_passed(next_repeat_);
  for (const NodeId child : context_.places().children()) send_order(child, is_bare);
  if (!is_bare)
    next_repeat_ = context_.now() + context_.repeat_interval(context_.order().ByteSizeLong());
  next_heartbeat_ = context_.after(context_.heartbeat_interval());
}

void Broadcast::advance() {
  if (context_.due(next_heartbeat_)) send_orders();
  if (asked_.id != 0 && context_.due(ask_again_at_)) ask_for_record(asked_);
  courier_.advance();
}

}  // namespace bellows::protocol
