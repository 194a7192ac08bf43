#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

// Memory protection keys. Each page has one, and a thread can forbid itself to write to all pages
// of a key by one instruction. x86 servers have had them since Skylake and Zen 3.
namespace bellows {

/// Zero is that of all ordinary memory.
using ProtectionKey = std::uint8_t;
/// A bit for each key.
using KeySet = std::uint16_t;

/// To be called before there is a second thread, since each inherits its rights.
void claim_protection_keys();

/// A signal handler begins with no rights to those keys. This gives it all, until it returns.
void claim_rights_in_handler();

/// Those that were claimed. None where the processor or the kernel lacks them.
std::span<const ProtectionKey> protection_keys();

/// For whole pages. If the system refuses, they stay ordinary.
void give_key(std::byte* pages, std::size_t bytes, ProtectionKey key);

/// Tells of this thread's first write to the pages of each of some keys, just before it happens.
/// The write then goes ahead. A thread may have one at a time.
class WriteWatch {
 public:
  class Listener {
   public:
    /// Runs in a signal handler, which has interrupted the write.
    virtual void before_write(ProtectionKey key) noexcept = 0;

   protected:
    ~Listener() = default;
  };

  WriteWatch(KeySet keys, Listener& listener);
  WriteWatch(const WriteWatch&) = delete;
  WriteWatch& operator=(const WriteWatch&) = delete;
  ~WriteWatch();
};

}  // namespace bellows
