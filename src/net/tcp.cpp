#include "net/tcp.hpp"

#include <openssl/rand.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/check.hpp"
#include "net/channel_set.hpp"
#include "net/lanes.hpp"
#include "net/link.hpp"
#include "net/listener.hpp"

namespace bellows::net {
namespace {

class TcpTransport final : public Transport {
 public:
  explicit TcpTransport(const TcpOptions& options)
      : station_(options, std::make_shared<TlsContext>(options.credentials)) {
    station_.hand_over = [this](Handover handover) {
      handover.lane == wire::Lane::kHalo ? channels_->take_over(std::move(handover))
                                         : lanes_->take_over(std::move(handover));
    };
    if (!options.listen) return;
    listen(*options.listen);
    if (!options.bulk_listen.empty()) listen(options.bulk_listen);
  }

  ~TcpTransport() override {
    channels_->stop();
    lanes_->stop();
  }

  const std::string& address() const override { return station_.address; }
  std::shared_ptr<protocol::Carrier> carrier() override { return lanes_; }
  std::shared_ptr<ChannelSet> channels() override { return channels_; }

  void send(const wire::Peer& to, wire::Lane lane, const wire::Message& message) override {
    // The receiver would drop the connection, and the protocol would try again for ever.
    if (const std::size_t size = message.ByteSizeLong(); size > kMaxFrameBytes) {
      throw Error("a message of {} MiB is too large to send; use smaller tiles", size >> 20);
    }
    if (!to.address.empty()) {
      link(to, lane).send(message);
    } else {
      for (const auto& listener : listeners_) listener->answer(to.id, message);
    }
  }

  void disconnect(NodeId node) override {
    links_.erase(links_.lower_bound({node, wire::Lane::kControl}),
                 links_.upper_bound({node, wire::Lane::kBulk}));
    lanes_->disconnect(node);
    channels_->disconnect(node);
  }

  std::vector<Event> poll(Seconds timeout, Seconds doze) override {
    const Clock::time_point deadline = from_now(station_.events.empty() ? timeout : 0);
    const Clock::time_point doze_until = from_now(doze);
    channels_->dial_as_wanted();
    do {
      station_.reactor.turn(deadline, doze_until);
    } while (!station_.reactor.take_ring() && station_.events.empty() && Clock::now() < deadline);
    lanes_->take_events(station_.events);
    return std::exchange(station_.events, {});
  }

  void drain(Seconds timeout) override {
    const Clock::time_point deadline = from_now(timeout);
    while (has_queued() && Clock::now() < deadline) {
      station_.reactor.turn(deadline);
      station_.events.clear();
    }
  }

 private:
  void listen(const std::string& host) {
    const auto listener = std::make_shared<Listener>(station_, host);
    listener->start();
    station_.address += (listeners_.empty() ? "" : ",") + format_endpoint(listener->endpoint());
    listeners_.push_back(listener);
  }

  Link& link(const wire::Peer& to, wire::Lane lane) {
    if (const auto found = links_.find({to.id, lane}); found != links_.end()) return *found->second;
    if (links_.size() >= sweep_at_) {
      std::erase_if(links_, [](const auto& entry) { return entry.second->unused(); });
      sweep_at_ = 2 * links_.size() + 1;
    }
    return *(links_[{to.id, lane}] = std::make_shared<Link>(station_, to, lane));
  }

  bool has_queued() const {
    return std::ranges::any_of(
               links_, [](const auto& entry) { return entry.second->queued_bytes() > 0; }) ||
           std::ranges::any_of(listeners_, &Listener::has_queued);
  }

  Station station_;
  std::shared_ptr<Lanes> lanes_ = std::make_shared<Lanes>(station_);
  std::shared_ptr<ChannelSet> channels_ = std::make_shared<ChannelSet>(station_);
  std::vector<std::shared_ptr<Listener>> listeners_;
  std::map<std::pair<NodeId, wire::Lane>, std::shared_ptr<Link>> links_;
  std::size_t sweep_at_ = 0;  // Unused links are forgotten whenever the links have doubled.
};

}  // namespace

TcpOptions tcp_options(const Credentials& credentials, const wire::Settings& settings) {
  TcpOptions options;
  while (options.id == 0) {
    BELLOWS_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&options.id), sizeof(NodeId)) == 1);
  }
  options.credentials = credentials;
  options.ports = ports_of(settings).value_or(PortRange{});
  options.encrypt = !settings.no_encryption();
  if (settings.failure_timeout_s() > 0) options.failure_timeout = settings.failure_timeout_s();
  return options;
}

std::unique_ptr<Transport> make_tcp_transport(const TcpOptions& options) {
  return std::make_unique<TcpTransport>(options);
}

}  // namespace bellows::net
