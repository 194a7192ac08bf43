#include "base/protection_keys.hpp"

#include <sys/mman.h>

#include <array>

// Sanitizers have their own ways with memory and signals.
#if defined(__x86_64__) && !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
#define BELLOWS_HAS_KEYS 1
#include <cpuid.h>
#include <ucontext.h>

#include <csignal>
#include <cstring>
#include <mutex>
#endif

namespace bellows {
namespace {

// Of 15. The rest are left to the program and its libraries.
std::array<ProtectionKey, 12> claimed;
std::size_t claimed_count = 0;

#ifdef BELLOWS_HAS_KEYS

thread_local WriteWatch::Listener* own_listener = nullptr;
struct sigaction earlier_handler;
std::uint32_t own_bits = 0;      ///< In the register of rights, those of the claimed keys.
std::uint32_t saved_rights = 0;  ///< That register's offset in a signal's frame.

/// Each key has one bit that forbids all access, and then one that forbids writing.
constexpr std::uint32_t bits_of(ProtectionKey key) {
  return 3U << (2 * key);
}

/// Allows all on the claimed keys, but for what `forbidden` says.
void set_rights(std::uint32_t forbidden) {
  std::uint32_t rights = 0;
  asm volatile("rdpkru" : "=a"(rights) : "c"(0) : "edx");
  asm volatile("wrpkru" : : "a"((rights & ~own_bits) | forbidden), "c"(0), "d"(0) : "memory");
}

void pass_on(int number, siginfo_t* info, void* context) {
  if ((earlier_handler.sa_flags & SA_SIGINFO) != 0)
    return earlier_handler.sa_sigaction(number, info, context);
  sigaction(number, &earlier_handler, nullptr);
  if (info->si_code <= 0) std::raise(number);  // A true fault comes again by itself.
}

// A handler begins with no rights to our keys, and the thread goes on with those in the frame.
// So this also mends a thread that has left another handler by a jump.
void on_fault(int number, siginfo_t* info, void* context) {
  const auto key = static_cast<ProtectionKey>(info->si_code == SEGV_PKUERR ? info->si_pkey : 0);
  if ((bits_of(key) & own_bits) == 0) return pass_on(number, info, context);
  auto* const frame =
      reinterpret_cast<char*>(static_cast<ucontext_t*>(context)->uc_mcontext.fpregs);
  std::uint32_t rights = 0;
  std::memcpy(&rights, frame + saved_rights, sizeof rights);
  if ((rights & bits_of(key)) == 0) return pass_on(number, info, context);
  rights &= ~bits_of(key);
  std::memcpy(frame + saved_rights, &rights, sizeof rights);
  set_rights(0);
  if (own_listener != nullptr) own_listener->before_write(key);
}

/// At the first watch, and so after the language's runtime and the node have set theirs.
void catch_faults() {
  struct sigaction action{};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaction(SIGSEGV, nullptr, &earlier_handler);
  sigaction(SIGSEGV, &action, nullptr);
}

#endif

}  // namespace

std::span<const ProtectionKey> protection_keys() {
  return {claimed.data(), claimed_count};
}

void give_key(std::byte* pages, std::size_t bytes, ProtectionKey key) {
  if (key != 0) pkey_mprotect(pages, bytes, PROT_READ | PROT_WRITE, key);
}

#ifdef BELLOWS_HAS_KEYS

void claim_protection_keys() {
  constexpr unsigned kSavedStateLeaf = 0xd;
  constexpr unsigned kRightsComponent = 9;
  unsigned size = 0;
  unsigned unused = 0;
  __get_cpuid_count(kSavedStateLeaf, kRightsComponent, &size, &saved_rights, &unused, &unused);
  while (size > 0 && claimed_count < claimed.size()) {
    const int key = pkey_alloc(0, 0);
    if (key <= 0) return;
    claimed[claimed_count++] = static_cast<ProtectionKey>(key);
    own_bits |= bits_of(static_cast<ProtectionKey>(key));
  }
}

void claim_rights_in_handler() {
  if (own_bits != 0) set_rights(0);
}

WriteWatch::WriteWatch(KeySet keys, Listener& listener) {
  static std::once_flag once;
  std::call_once(once, catch_faults);
  std::uint32_t forbidden = 0;
  for (const ProtectionKey key : protection_keys()) {
    if ((keys >> key & 1) != 0) forbidden |= 2U << (2 * key);
  }
  own_listener = &listener;
  if (own_bits != 0) set_rights(forbidden);
}

WriteWatch::~WriteWatch() {
  if (own_bits != 0) set_rights(0);
  own_listener = nullptr;
}

#else

void claim_protection_keys() {}
void claim_rights_in_handler() {}
WriteWatch::WriteWatch(KeySet /*keys*/, Listener& /*listener*/) {}
WriteWatch::~WriteWatch() = default;

#endif

}  // namespace bellows
