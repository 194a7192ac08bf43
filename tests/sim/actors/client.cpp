#include "sim/actors/client.hpp"

#include "store/history/history.hpp"

namespace bellows::sim {
namespace {

constexpr NodeId kClientId = 7;

}  // namespace

Client::Client(Cluster& cluster, bool polls_layout) : cluster_(cluster) {
  cluster.network().attach({kClientId, ""}, cluster.network().add_port(0), *this);
  if (polls_layout) keep_polling();
}

wire::Request Client::ask(wire::Request request) {
  if (request.id() == 0) {
    request.set_id(cluster_.random().bits() | 1);
    const auto head = store::read_head(cluster_.job_disk());
    if (request.has_release() && head) request.mutable_release()->set_first_term(head->term);
  }
  cluster_.note("client asks {}", request.ShortDebugString());
  if (open_.try_emplace(request.id(), request, cluster_.now()).second) keep_asking(request.id());
  return request;
}

void Client::keep_asking(std::uint64_t id) {
  const auto found = open_.find(id);
  if (found == open_.end()) return;
  // The real command gives up too, when it finds that the job has stopped.
  if (store::read_final_status(cluster_.job_disk())) return void(open_.erase(found));
  send(found->second.request);
  cluster_.timeline().after(cluster_.random().uniform(0.5, 2), [this, id] { keep_asking(id); });
}

/// Each poll replaces the last, so the answers that count are in the order of the questions.
void Client::keep_polling() {
  poll_.request.set_id(cluster_.random().bits() | 1);
  poll_.request.mutable_status()->set_with_layout(true);
  poll_.asked_at = cluster_.now();
  send(poll_.request);
  cluster_.timeline().after(cluster_.random().uniform(0.1, 4), [this] { keep_polling(); });
}

void Client::send(const wire::Request& request) {
  const auto head = store::read_head(cluster_.job_disk());
  if (!head) return;
  wire::Message message;
  *message.mutable_request() = request;
  cluster_.network().send(kClientId, head->coordinator.id, wire::Lane::kControl, message);
}

void Client::receive(const wire::Peer& /*from*/, wire::Message message) {
  const wire::Reply& reply = message.reply();
  if (reply.retry()) return;
  if (reply.id() == poll_.request.id()) {
    return cluster_.tell(&Watcher::on_reply, poll_.request, reply, poll_.asked_at);
  }
  const auto answered = open_.extract(reply.id());
  if (!answered) return;
  cluster_.note("client hears {}", reply.ShortDebugString());
  cluster_.tell(&Watcher::on_reply, answered.mapped().request, reply, answered.mapped().asked_at);
}

}  // namespace bellows::sim
