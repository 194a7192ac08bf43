#include "net/channel_set.hpp"

#include <fmt/core.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <new>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "net/socket_options.hpp"

namespace bellows::net {
namespace {

constexpr Seconds kDialTimeout = 2;
constexpr Seconds kFirstRest = 1;
constexpr Seconds kLongestRest = 64;

constexpr std::uint32_t kMostChannels = 8;
/// A channel that holds less has room, and a face that is smaller is no work to speak of.
constexpr std::uint64_t kBacklogBytes = 512 << 10;
constexpr std::uint64_t kHeavyBytes = 64 << 10;
constexpr Seconds kHeavyFor = 10;
/// While every thread computes, nobody needs a small face. But its sender wants it counted. To look
/// more often would hold up all nodes, each time that any one does.
constexpr Seconds kWatch = 0.2;

void watch_socket(int epoll, int operation, int socket) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.fd = socket}};
  epoll_ctl(epoll, operation, socket, &event);  // If it fails, the channel's ticks find that out.
}

}  // namespace

ChannelSet::ChannelSet(Station& station)
    : station_(station),
      self_(station.options.id),
      most_(std::clamp(station.options.compute_threads, 1U, kMostChannels)),
      doorbell_(station.options.doorbell),
      epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = stop_bell_.descriptor()}};
  if (epoll_ < 0 || epoll_ctl(epoll_, EPOLL_CTL_ADD, event.data.fd, &event) != 0)
    throw Error("cannot wait for faces: too many files are open");
}

ChannelSet::~ChannelSet() {
  BELLOWS_CHECK(threads_.empty());
  ::close(epoll_);
}

void ChannelSet::deliver_to(Receiver receiver) {
  auto shared = std::make_shared<const Receiver>(std::move(receiver));
  const std::lock_guard lock(mutex_);
  receiver_.swap(shared);
}

// ---- Sending

bool ChannelSet::send(const wire::Peer& to, std::uint64_t era, std::vector<grid::Face>& faces) {
  std::uint64_t bytes = 0;
  for (const grid::Face& face : faces) bytes += face.cells->size();
  const Shared channel = bytes <= FaceHead::kLargestFace ? choose(to) : nullptr;
  if (!channel || !channel->queue(era, faces)) return false;
  faces.clear();
  if (bytes >= kHeavyBytes && std::this_thread::get_id() == protocols_thread_) {
    watch_socket(epoll_, EPOLL_CTL_MOD,
                 channel->socket());  // So a thread is told that it has room.
    end_watch();
  } else if (!channel->write()) {
    close(channel);
  }
  return true;
}

/// The least loaded, if any is open.
ChannelSet::Shared ChannelSet::choose(const wire::Peer& to) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return nullptr;
  Peer& peer = peers_[to.id];
  Shared best;
  for (const Shared& channel : peer.channels) {
    if (channel->is_open() && (!best || channel->kept_bytes() < best->kept_bytes())) best = channel;
  }
  const bool is_enough =
      (best && (best->kept_bytes() < kBacklogBytes || peer.channels.size() >= most_)) ||
      !std::ranges::all_of(peer.channels, &Channel::is_open);
  if (is_enough || to.id < self_ || peer.wants_another || steady_seconds() < peer.dial_from)
    return best;
  peer.address = to;
  is_dial_wanted_ = peer.wants_another = true;
  if (doorbell_ != nullptr) doorbell_->ring();
  return best;
}

std::vector<protocol::Channels::Returned> ChannelSet::take_back(bool all) {
  for (const Shared& channel : all ? all_channels() : std::vector<Shared>()) close(channel);
  std::unique_lock lock(mutex_);
  std::vector<Returned> returned = std::exchange(returned_, {});
  lock.unlock();
  // The caller may take them over, and a thread may still be writing them to a closed channel.
  for (Returned& batch : returned) {
    for (grid::Face& face : batch.faces) face.cells = share(*face.cells);
  }
  return returned;
}

// ---- Opening and closing

void ChannelSet::dial_as_wanted() {
  for (auto next = dials_.begin(); next != dials_.end();) {
    const Dial dial = (next++)->second;
    if (steady_seconds() < dial.give_up_at) continue;
    dial.connection->close();
    ended(*dial.connection, Ending::kTimedOut, "");
  }
  if (!is_dial_wanted_.exchange(false)) return;
  std::vector<wire::Peer> wanted;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, peer] : peers_) {
      if (peer.wants_another && !dials_.contains(id)) wanted.push_back(peer.address);
    }
  }
  for (const wire::Peer& peer : wanted) {
    const std::optional<Endpoint> endpoint = endpoint_of(peer.address, wire::Lane::kHalo);
    if (!endpoint) continue;
    dials_[peer.id] = {Connection::dial(station_, *this, peer, wire::Lane::kHalo, *endpoint, true),
                       steady_seconds() + kDialTimeout};
  }
}

/// It is handed over next.
void ChannelSet::greeted(Connection& connection) {
  dials_.erase(connection.peer().id);
}

void ChannelSet::ended(Connection& connection, Ending /*ending*/, const std::string& /*why*/) {
  const NodeId node = connection.peer().id;
  dials_.erase(node);
  const std::lock_guard lock(mutex_);
  peers_[node].wants_another = false;
  rest(peers_[node]);
}

/// The longer, the sooner after the last rest it has failed again.
void ChannelSet::rest(Peer& peer) {
  const Seconds now = steady_seconds();
  if (now < peer.dial_from) return;
  const bool has_lasted = now > peer.dial_from + kDialTimeout + kLongestRest;
  peer.rest_s = has_lasted ? kFirstRest : std::clamp(2 * peer.rest_s, kFirstRest, kLongestRest);
  peer.dial_from = now + peer.rest_s;
}

void ChannelSet::take_over(Handover handover) {
  const auto channel = std::make_shared<Channel>(std::move(handover), station_.options);
  std::size_t wanted = 0;
  {
    const std::lock_guard lock(mutex_);
    Peer& peer = peers_[channel->peer()];
    peer.wants_another = false;
    // Those that the other end has given up will soon have been closed here.
    if (peer.channels.size() >= 2 * std::size_t{kMostChannels}) return;
    peer.channels.push_back(channel);
    by_socket_[channel->socket()] = channel;
    if (!station_.options.host.empty() && stays_on_this_machine(channel->socket())) {
      const std::lock_guard rings_lock(rings_mutex_);
      with_rings_.push_back(channel);
      may_have_rings_ = true;
    }
    watch_socket(epoll_, EPOLL_CTL_ADD, channel->socket());
    wanted = threads_.empty() || peer.channels.size() > 1 ? threads_.size() + 1 : 0;
  }
  has_channels_ = true;
  if (threads_.size() < std::min(wanted, most_))
    threads_.emplace_back(&ChannelSet::stand_by, this, threads_.size());
}

void ChannelSet::close(const Shared& channel) {
  const std::lock_guard lock(mutex_);
  if (by_socket_.erase(channel->socket()) == 0) return;
  watch_socket(epoll_, EPOLL_CTL_DEL, channel->socket());
  Peer& peer = peers_[channel->peer()];
  std::erase(peer.channels, channel);
  {
    const std::lock_guard rings_lock(rings_mutex_);
    std::erase(with_rings_, channel);
  }
  rest(peer);
  for (CarriedFace& kept : channel->close()) {
    if (returned_.empty() || returned_.back().to != channel->peer() ||
        returned_.back().era != kept.era)
      returned_.push_back({channel->peer(), kept.era});
    returned_.back().faces.push_back(std::move(kept.face));
  }
  if (!returned_.empty() && doorbell_ != nullptr) doorbell_->ring();
}

std::vector<ChannelSet::Shared> ChannelSet::all_channels() {
  const std::lock_guard lock(mutex_);
  std::vector<Shared> channels;
  channels.reserve(by_socket_.size());
  for (const auto& [socket, channel] : by_socket_) channels.push_back(channel);
  return channels;
}

void ChannelSet::disconnect(NodeId node) {
  if (const auto dial = dials_.extract(node)) dial.mapped().connection->close();
  for (const Shared& channel : all_channels()) {
    if (channel->peer() == node) close(channel);
  }
  const std::lock_guard lock(mutex_);
  peers_.erase(node);
}

void ChannelSet::stop() {
  is_stopped_ = true;
  stop_bell_.ring();
  end_watch();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
  for (const auto& [node, dial] : std::exchange(dials_, {})) dial.connection->close();
  take_back(true);
  deliver_to(nullptr);
}

// ---- Receiving

void ChannelSet::attend(bool is_on_watch) {
  if (!has_channels_.load(std::memory_order_relaxed)) return;
  if (is_on_watch) {
    const Seconds now = steady_seconds();
    if (now + kWatch / 2 > watched_until_ && now > heavy_until_) watched_until_ = now + kWatch;
  }
  const Shared channel = find_filled_rings();
  channel ? serve(channel, 0) : serve(0);
}

ChannelSet::Shared ChannelSet::find_filled_rings() {
  if (!may_have_rings_.load(std::memory_order_relaxed)) return nullptr;
  const std::unique_lock lock(rings_mutex_, std::try_to_lock);
  if (!lock) return nullptr;
  const auto found = std::ranges::find_if(with_rings_, &Channel::has_come);
  if (found == with_rings_.end()) return nullptr;
  // So that other threads take other channels.
  std::rotate(found, found + 1, with_rings_.end());
  return with_rings_.back();
}

bool ChannelSet::is_watched() const {
  return watched_until_ != 0;
}

void ChannelSet::end_watch() {
  if (watched_until_ == 0 || watched_until_.exchange(0) == 0) return;
  const std::scoped_lock locks(mutex_, rings_mutex_);
  watch_ended_.notify_all();
  for (const Shared& channel : with_rings_) {
    if (!channel->ask_to_be_woken()) watch_socket(epoll_, EPOLL_CTL_MOD, channel->socket());
  }
}

/// One channel, so that other threads may take the others.
void ChannelSet::serve(int timeout_ms) {
  epoll_event event{};
  if (epoll_wait(epoll_, &event, 1, timeout_ms) != 1) return;
  std::unique_lock lock(mutex_);
  const auto found = by_socket_.find(event.data.fd);
  if (found == by_socket_.end()) return;
  const Shared channel = found->second;
  lock.unlock();
  serve(channel, event.events);
}

/// Under a watch, rings are polled, and the other end makes no system call.
void ChannelSet::serve(const Shared& channel, std::uint32_t events) {
  try {
    const auto sink = [this](std::vector<CarriedFace>& faces) { deliver(faces); };
    if (((events & EPOLLIN) != 0 ? channel->read(sink)
                                 : !channel->has_come() || channel->read_rings(sink)) &&
        (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) == 0 &&
        ((events & EPOLLOUT) == 0 || channel->write())) {
      if (!is_watched() && !channel->ask_to_be_woken() && !channel->read_rings(sink))
        close(channel);
      return;
    }
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the faces come again.
  }
  close(channel);
}

void ChannelSet::deliver(std::vector<CarriedFace>& faces) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const Receiver> receiver = receiver_;
  lock.unlock();
  std::uint64_t bytes = 0;
  for (auto next = faces.begin(); next != faces.end();) {
    const std::uint64_t era = next->era;
    std::vector<grid::Face> batch;
    batch.reserve(faces.size());
    for (; next != faces.end() && next->era == era; ++next)
      bytes += batch.emplace_back(std::move(next->face)).cells->size();
    if (receiver && *receiver && (*receiver)(era, std::move(batch)) && doorbell_ != nullptr)
      doorbell_->ring();
  }
  if (bytes < kHeavyBytes) return;
  heavy_until_ = steady_seconds() + kHeavyFor;
  end_watch();
}

void ChannelSet::stand_by(std::size_t number) {
  pthread_setname_np(pthread_self(), fmt::format("channel {}", number).c_str());
  Seconds next_tick = steady_seconds() + Channel::kTick;
  while (!is_stopped_) {
    const Seconds now = steady_seconds();
    if (number == 0 && now >= next_tick) {
      next_tick = now + Channel::kTick;
      for (const Shared& channel : all_channels()) {
        if (!channel->tick()) close(channel);
      }
    }
    if (is_watched() && now >= watched_until_) end_watch();
    if (std::unique_lock lock(mutex_); now < watched_until_ && !is_stopped_) {
      watch_ended_.wait_for(lock, std::chrono::duration<Seconds>(kWatch));
      continue;
    }
    serve(number == 0 ? 1 + static_cast<int>(1000 * (next_tick - now)) : -1);
  }
}

}  // namespace bellows::net
