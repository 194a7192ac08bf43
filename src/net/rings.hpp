#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace bellows::net {

/// Two streams of bytes, one each way, in memory that two processes of one user share. Neither end
/// ever waits. The memory has no name, so it goes with the last of them, and no fork inherits it.
///
/// One thread at a time may write, and one may read. The rest is for any thread.
class Rings {
 public:
  /// All that the other process needs to find them.
  struct Offer {
    std::uint64_t token = 0;
    std::uint32_t process = 0;
    std::uint32_t descriptor = 0;
  };

  /// Each has so many bytes, a power of two. Null if the system refuses.
  static std::unique_ptr<Rings> make(std::string_view host, std::size_t bytes);
  /// Null unless they were made for the same `host`, by a process that this one can see.
  static std::unique_ptr<Rings> join(std::string_view host, const Offer& offer);

  Rings(const Rings&) = delete;
  Rings& operator=(const Rings&) = delete;
  ~Rings();

  const Offer& offer() const { return offer_; }
  /// Nobody can join from then on.
  void end_offer();

  /// Gives how many bytes it took. If not all, the other end will hear that room is wanted.
  std::size_t write(std::span<const std::string_view> parts);

  bool has_come() const;
  /// Some of what has come, valid until consume().
  std::string_view peek() const;
  void consume(std::size_t bytes);

  /// The other end is to wake this one, once, for whatever it writes from now on.
  void ask_to_be_woken();
  /// After writing, and after reading: whether the other end has to be woken.
  bool take_sleeper();
  bool take_wish_for_room();

 private:
  struct Ring;

  Rings(void* memory, std::size_t bytes, bool is_maker, const Offer& offer);

  void* const memory_;
  const std::size_t bytes_;
  Ring& out_;
  Ring& in_;
  const Offer offer_;
  bool is_offered_;
};

}  // namespace bellows::net
