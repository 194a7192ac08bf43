#include "protocol/member/arrears.hpp"

#include <utility>

namespace bellows::protocol {

/// Once a member has heard of a term, its coordinator may have asked which edition it holds, and
/// would not know of a later one from the term before.
void Arrears::receive(wire::Arrears arrears) {
  const bool is_late = context_.has_view() && arrears.term() < context_.record().term() &&
                       context_.record().coordinator() != context_.self();
  if (!is_late) context_.set_arrears(std::move(arrears));
}

void Arrears::send_to(const wire::Peer& peer) {
  wire::Message message;
  *message.mutable_arrears() = context_.arrears();
  context_.send(peer, wire::Lane::kBulk, std::move(message));
}

void Arrears::advance() {
  const auto edition = context_.arrears().edition();
  if (edition == 0 || (edition == edition_ && view_ == context_.shared_view())) return;
  edition_ = edition;
  view_ = context_.shared_view();
  auto before = std::exchange(sent_, {});
  for (const NodeId child : view_->children(context_.self())) {
    if (!view_->is_working(child)) continue;
    if (before[child] != edition) send_to(peer_of(*view_->member(child)));
    sent_[child] = edition;
  }
}

}  // namespace bellows::protocol
