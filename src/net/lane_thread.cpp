#include "net/lane_thread.hpp"

#include <pthread.h>

#include <utility>

#include "base/clock.hpp"

namespace bellows::net {
namespace {

TcpOptions with_doorbell(TcpOptions options, const Doorbell& doorbell) {
  options.doorbell = &doorbell;
  return options;
}

}  // namespace

LaneThread::LaneThread(const Station& like, const Landings& landings, const std::string& name,
                       Sink sink)
    : sink_(std::move(sink)), station_(with_doorbell(like.options, doorbell_), like.tls) {
  station_.address = like.address;
  station_.landings = &landings;
  thread_ = std::thread([this, name] { work(name); });
}

LaneThread::~LaneThread() {
  is_stopping_ = true;
  doorbell_.ring();
  thread_.join();
  for (const auto& job : jobs_)
    job();  // One may hold a socket, which is then closed with the rest.
  for (const auto& connection : incoming_) connection->close();
}

void LaneThread::send(const wire::Peer& to, wire::Message header, std::vector<Slice> bytes) {
  posted_bytes_ += header.chunk().size();
  post([this, to, header = std::move(header), bytes = std::move(bytes)]() mutable {
    // Its wait for this thread is no queue on the link.
    header.mutable_chunk()->set_sent_at(steady_seconds());
    taken_bytes_ += header.chunk().size();
    if (is_stopping_) return;
    auto& link = links_[to.id];
    if (!link) link = std::make_shared<Link>(station_, to, wire::Lane::kBulk);
    link->send(header, bytes);
  });
}

void LaneThread::take_over(Handover handover) {
  {
    const std::lock_guard lock(mutex_);
    senders_.insert(handover.peer.id);
  }
  post([this, moved = std::make_shared<Handover>(std::move(handover))] {
    incoming_.push_back(Connection::take_over(station_, *this, std::move(*moved)));
  });
}

void LaneThread::disconnect(NodeId node) {
  post([this, node] { links_.erase(node); });
}

/// Nothing is reported. Whoever dialled will notice, and only they know what was lost.
void LaneThread::ended(Connection& connection, Ending /*ending*/, const std::string& /*why*/) {
  const NodeId sender = connection.peer().id;
  if (std::erase_if(incoming_, [&](const auto& one) { return one.get() == &connection; }) == 0)
    return;
  const std::lock_guard lock(mutex_);
  senders_.extract(sender);
}

std::size_t LaneThread::incoming_connections() const {
  const std::lock_guard lock(mutex_);
  return senders_.size();
}

std::size_t LaneThread::connections_from(NodeId node) const {
  const std::lock_guard lock(mutex_);
  return senders_.count(node);
}

void LaneThread::post(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  const bool has_rung = !jobs_.empty();
  jobs_.push_back(std::move(job));
  lock.unlock();
  if (!has_rung) doorbell_.ring();
}

void LaneThread::work(const std::string& name) try {
  pthread_setname_np(pthread_self(), name.c_str());
  while (!is_stopping_) take_turn();
} catch (const std::exception&) {
  sink_({}, std::current_exception());
}

void LaneThread::take_turn() {
  constexpr Seconds kLongSleep = 3600;
  station_.reactor.turn(from_now(kLongSleep));
  if (station_.reactor.take_ring()) {
    std::unique_lock lock(mutex_);
    const auto jobs = std::exchange(jobs_, {});
    lock.unlock();
    for (const auto& job : jobs) job();
  }
  std::erase_if(links_, [](const auto& entry) { return entry.second->unused(); });
  std::uint64_t queued = 0;
  for (const auto& [node, link] : links_) queued += link->queued_bytes();
  queued_bytes_ = queued;
  posted_bytes_ -= std::exchange(taken_bytes_, 0);
  if (!station_.events.empty()) sink_(std::exchange(station_.events, {}), nullptr);
}

}  // namespace bellows::net
