#include "sim/world/channels.hpp"

#include <algorithm>
#include <utility>

namespace bellows::sim {
namespace {

// As in net/channel_set.cpp.
constexpr Seconds kPatience = 1;
constexpr Seconds kFirstRest = 1;
constexpr Seconds kLongestRest = 64;

constexpr Seconds kLongestDelay = 5e-5;
constexpr double kChanceOfLostAck = 0.001;

}  // namespace

bool Channels::send(const wire::Peer& to, std::uint64_t era, std::vector<grid::Face>& faces) {
  const auto [found, is_new] = channels_.try_emplace(to.id);
  Channel& channel = found->second;
  if (is_new) channel.open_from = timeline_.now() + random_.uniform(0, 0.02);
  if (timeline_.now() < channel.open_from) return false;
  wire::Message message;
  message.set_era(era);
  message.set_received(++batches_);
  for (const grid::Face& face : faces) {
    auto& listed = *message.mutable_inputs()->add_faces();
    listed.set_tile(face.tile);
    listed.set_side(face.side);
    listed.set_step(face.step);
    listed.set_cells(*face.cells);
  }
  channel.unacknowledged[batches_] = {to.id, era, std::exchange(faces, {})};
  timeline_.after(random_.uniform(0, kLongestDelay),
                  [this, to = to.id, message = std::move(message)] { transmit_(to, message); });
  timeline_.after(kPatience, [this, &channel, batch = batches_] {
    if (channel.unacknowledged.contains(batch)) close(channel);
  });
  return true;
}

bool Channels::deliver(const wire::Message& message) const {
  std::vector<grid::Face> faces;
  for (const auto& face : message.inputs().faces())
    faces.push_back({face.tile(), face.side(), face.step(), share(face.cells())});
  return receiver_ && receiver_(message.era(), std::move(faces));
}

void Channels::acknowledged(NodeId by, std::uint64_t batch) {
  if (!random_.chance(kChanceOfLostAck)) channels_.at(by).unacknowledged.erase(batch);
}

void Channels::broke(NodeId to) {
  if (const auto found = channels_.find(to); found != channels_.end()) close(found->second);
}

void Channels::close(Channel& channel) {
  const bool was_lasting = timeline_.now() > channel.open_from + channel.rest_s;
  channel.rest_s = was_lasting ? kFirstRest : std::min(2 * channel.rest_s, kLongestRest);
  channel.open_from = timeline_.now() + channel.rest_s;
  if (channel.unacknowledged.empty()) return;
  for (auto& [batch, faces] : std::exchange(channel.unacknowledged, {}))
    returned_.push_back(std::move(faces));
  timeline_.after(0, wake_);
}

std::vector<protocol::Channels::Returned> Channels::take_back(bool all) {
  for (auto& [node, channel] : channels_) {
    if (all && !channel.unacknowledged.empty()) close(channel);
  }
  return std::exchange(returned_, {});
}

}  // namespace bellows::sim
