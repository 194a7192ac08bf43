#include "net/channel.hpp"

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <utility>

#include "net/socket_options.hpp"

namespace bellows::net {
namespace {

/// In one system call. With the records that are opened or sealed beside it, it stays in the cache.
constexpr std::size_t kTurnBytes = 4 * kMaxRecordBytes;
/// So that the sender can free them, and knows which of its channels has room.
constexpr std::uint64_t kMostUntoldBytes = 256 << 10;
constexpr std::size_t kMostIdleTicks = 240;

struct Scratch {
  std::array<char, kTurnBytes + 4 * kRecordOverhead> received;
  std::array<char, kMaxRecordBytes> opened;
  std::array<char, kTurnBytes + kMaxRecordBytes + 8 * kRecordOverhead> sealed;
  std::vector<std::string_view> parts;
  std::vector<iovec> vectors;
  std::vector<CarriedFace> faces;
};

Scratch& scratch() {
  thread_local const auto own = std::make_unique_for_overwrite<Scratch>();
  return *own;
}

/// Many small nodes on one host have many channels, and each page counts as their memory.
std::size_t ring_bytes(std::uint32_t threads) {
  return kTurnBytes * std::bit_floor(std::clamp(threads, 1U, 8U));
}

std::size_t size_of(std::span<const std::string_view> parts) {
  std::size_t size = 0;
  for (const std::string_view part : parts) size += part.size();
  return size;
}

}  // namespace

Channel::Channel(Handover handover, const TcpOptions& options)
    : peer_(handover.peer.id),
      socket_(handover.socket),
      records_(std::move(handover.records)),
      host_(options.host),
      role_(handover.role),
      rings_(role_ == Role::kDialler && !host_.empty() && stays_on_this_machine(socket_)
                 ? Rings::make(host_, ring_bytes(options.compute_threads))
                 : nullptr),
      is_open_(role_ == Role::kDialler && !rings_),
      unsent_(std::move(handover.unsent)) {
  sent_by_tick_.resize(static_cast<std::size_t>(std::max(1.0, options.face_timeout / kTick)));
  tune_channel(socket_);
  if (is_open_) queue_acknowledgement();
  if (!rings_) return;
  const Rings::Offer& offer = rings_->offer();
  words_.push_back({.era = offer.token,
                    .tile = offer.process,
                    .side = offer.descriptor,
                    .size = FaceHead::kRings});
}

Channel::~Channel() {
  ::close(socket_);
}

bool Channel::queue(std::uint64_t era, std::span<grid::Face> faces) {
  const std::lock_guard lock(mutex_);
  if (is_closed_) return false;
  for (grid::Face& face : faces) {
    kept_bytes_ += face.cells->size();
    queued_.push_back(FaceWriter::item_for(kept_.emplace_back(era, std::move(face)), received_));
  }
  told_ = received_;
  untold_bytes_ = idle_ticks_ = 0;
  return true;
}

void Channel::queue_acknowledgement() {
  queued_.push_back({{.received = told_ = received_}});
  untold_bytes_ = 0;
}

std::deque<CarriedFace> Channel::close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  queued_.clear();
  kept_bytes_ = 0;
  return std::exchange(kept_, {});
}

// It counts ticks, not seconds, so that a pause of our own is not held against the peer.
bool Channel::tick() {
  {
    const std::lock_guard lock(mutex_);
    const bool is_overdue = static_cast<std::int32_t>(sent_by_tick_.front() - counted_) > 0;
    if (is_overdue || ++idle_ticks_ > kMostIdleTicks) return false;
    std::shift_left(sent_by_tick_.begin(), sent_by_tick_.end(), 1);
    sent_by_tick_.back() = counted_ + static_cast<std::uint32_t>(kept_.size());
    if (told_ != received_) queue_acknowledgement();
  }
  return write();
}

// ---- Writing

bool Channel::write() {
  return writing_.carry_out([this] { return write_all(); });
}

bool Channel::write_all() {
  {
    const std::lock_guard lock(mutex_);
    for (const FaceHead& word : words_) word_writer_.push({word});
    for (FaceWriter::Item& item : queued_) writer_.push(std::move(item));
    words_.clear();
    queued_.clear();
  }
  if (has_rings_) return write_rings();
  return write_socket(word_writer_) && (!word_writer_.empty() || write_socket(writer_));
}

/// An empty head on the socket wakes the other end.
bool Channel::write_rings() {
  std::vector<std::string_view>& parts = scratch().parts;
  for (bool has_room = true;;) {
    const bool writes = has_room && !writer_.empty();
    if (writes) {
      writer_.peek(kTurnBytes, parts);
      const std::size_t written = rings_->write(parts);
      has_room = written == size_of(parts);
      writer_.consume(written);
    }
    const bool wakes = (writes && rings_->take_sleeper()) ||
                       (is_to_wake_peer_ && is_to_wake_peer_.exchange(false));
    if (wakes && word_writer_.empty()) word_writer_.push({});
    if (!write_socket(word_writer_)) return false;
    if (!has_room || writer_.empty()) return true;
  }
}

bool Channel::write_socket(FaceWriter& writer) {
  std::size_t sent = 0;
  if (const std::string_view unsent = unsent_; !unsent.empty()) {
    if (!send({&unsent, 1}, sent)) return false;
    if (!unsent_.erase(0, sent).empty()) return true;
  }
  auto& [received, opened, sealed, parts, vectors, faces] = scratch();
  while (!writer.empty() && !records_) {
    writer.peek(kTurnBytes, parts);
    if (!send(parts, sent)) return false;
    const bool is_full = sent < size_of(parts);
    writer.consume(sent);
    if (is_full) return true;
  }
  while (!writer.empty() && unsent_.empty()) {
    std::size_t size = 0;
    while (!writer.empty() && size < kTurnBytes) {
      writer.peek(kMaxRecordBytes, parts);
      size += records_->out.seal(parts, std::span(sealed).subspan(size));
      writer.consume(size_of(parts));
    }
    const std::string_view batch(sealed.data(), size);
    if (!send({&batch, 1}, sent)) return false;
    unsent_ = batch.substr(sent);
  }
  return true;
}

bool Channel::send(std::span<const std::string_view> parts, std::size_t& sent) const {
  std::vector<iovec>& vectors = scratch().vectors;
  vectors.clear();
  for (const std::string_view part : parts)
    vectors.push_back({const_cast<char*>(part.data()), part.size()});
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t result = sendmsg(socket_, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  sent = static_cast<std::size_t>(std::max<ssize_t>(result, 0));
  return result >= 0 || errno == EAGAIN;
}

// ---- Reading

/// It may have been woken because the rings have room.
bool Channel::read(const Sink& sink) {
  is_socket_to_be_read_ = true;
  return read_rings(sink) && (!has_rings_ || write());
}

bool Channel::read_rings(const Sink& sink) {
  return reading_.carry_out([&] {
    const bool looks = is_socket_to_be_read_ && is_socket_to_be_read_.exchange(false);
    return (!looks || read_socket(sink)) && (!has_rings_ || read_all_rings(sink));
  });
}

bool Channel::ask_to_be_woken() {
  if (has_rings_) rings_->ask_to_be_woken();
  return !has_come();
}

/// Most of a large face is received or opened straight into its place.
bool Channel::read_socket(const Sink& sink) {
  Scratch& own = scratch();
  const auto take = [&](std::string_view plain) {
    if (has_rings_) return bell_reader_.feed(plain, own.faces) && own.faces.empty();
    if (is_open_) return reader_.feed(plain, own.faces);
    // The first word decides which of the two has the rest.
    while (!plain.empty() && !reader_.has_heard()) {
      if (!reader_.feed(std::exchange(plain, plain.substr(1)).substr(0, 1), own.faces))
        return false;
    }
    return !reader_.has_heard() ||
           (hear_first_word() && (has_rings_ ? bell_reader_ : reader_).feed(plain, own.faces));
  };
  const auto place_for = [&](std::size_t size) {
    return size <= reader_.room().size() && !has_rings_ ? reader_.room().data() : own.opened.data();
  };
  while (true) {
    const bool is_in_place = !records_ && !has_rings_ && reader_.room().size() >= kMaxRecordBytes;
    const std::span<char> room = is_in_place ? reader_.room() : own.received;
    const ssize_t size = recv(socket_, room.data(), room.size(), MSG_DONTWAIT);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    const std::string_view bytes(room.data(), static_cast<std::size_t>(size));
    own.faces.clear();
    if (!(records_ ? records_->in.feed(bytes, std::ref(place_for), std::ref(take)) : take(bytes)) ||
        !deliver(sink, bytes.size()))
      return false;
    if (bytes.size() < room.size()) return true;
  }
}

/// An offer of rings is answered, one way or the other.
bool Channel::hear_first_word() {
  const std::optional<FaceHead> word = reader_.take_word_of_rings();
  const bool answers = word && role_ == Role::kAcceptor;
  if (answers) rings_ = Rings::join(host_, {word->era, word->tile, word->side});
  if (!word) rings_.reset();
  if (rings_) rings_->end_offer();
  if (answers) {
    const std::lock_guard lock(mutex_);
    words_.push_back({.size = rings_ ? FaceHead::kRings : FaceHead::kNoFace});
  }
  has_rings_ = rings_ != nullptr;
  is_open_ = true;
  return !answers || write();
}

bool Channel::read_all_rings(const Sink& sink) {
  std::vector<CarriedFace>& faces = scratch().faces;
  for (std::string_view bytes; !(bytes = rings_->peek()).empty();) {
    faces.clear();
    if (!reader_.feed(bytes, faces)) return false;
    rings_->consume(bytes.size());
    if (!deliver(sink, bytes.size())) return false;
    if (!rings_->take_wish_for_room()) continue;
    is_to_wake_peer_ = true;
    if (!write()) return false;
  }
  return true;
}

bool Channel::deliver(const Sink& sink, std::uint64_t bytes) {
  std::vector<CarriedFace>& faces = scratch().faces;
  const auto arrived = static_cast<std::uint32_t>(faces.size());
  if (arrived > 0) sink(faces);
  return count(arrived, bytes);
}

/// Only once the faces have been delivered.
bool Channel::count(std::uint32_t arrived, std::uint64_t bytes) {
  std::vector<SharedBytes> to_free;  // That takes a while, if they are large.
  std::unique_lock lock(mutex_);
  if (is_closed_ || reader_.acknowledged() - counted_ > kept_.size()) return false;
  for (; counted_ != reader_.acknowledged(); ++counted_, kept_.pop_front()) {
    SharedBytes& cells = kept_.front().face.cells;
    kept_bytes_ -= cells->size();
    if (cells->size() >= kMaxRecordBytes) to_free.push_back(std::move(cells));
  }
  received_ += arrived;
  untold_bytes_ += bytes;
  if (arrived > 0) idle_ticks_ = 0;
  if (untold_bytes_ < kMostUntoldBytes || told_ == received_) return true;
  queue_acknowledgement();
  lock.unlock();
  return write();
}

}  // namespace bellows::net
