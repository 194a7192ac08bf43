#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

// Keeps what the program allocates before run() on pages of its own, so that those can be
// write-protected. src/hooks leads malloc() here. Under a sanitizer, which must go on owning
// malloc(), the blocks are only listed, as the program's own mappings always are. See
// journal/the-freeze.md.

namespace bellows::node {

using Address = std::uintptr_t;
inline constexpr Address kPageBytes = 4096;

inline Address address_of(const void* pointer) {
  return reinterpret_cast<Address>(pointer);
}

namespace heap {

/// Each size of block has three zones of addresses, far from where Linux puts anything by itself.
/// The second is for Fortran's library, which allocates both its own units and the results of
/// intrinsics. The third is for blocks that can only be the program's: see Census::strays().
inline constexpr Address kFirstZone = Address{0x1c} << 40;
inline constexpr Address kZoneBytes = Address{1} << 37;
inline constexpr std::size_t kSizes = 128;
inline constexpr std::size_t kZones = 3 * kSizes;

inline bool owns(Address address) {
  return address - kFirstZone < kZones * kZoneBytes;
}

inline bool is_by_fortran(Address address) {
  return (address - kFirstZone) / (kSizes * kZoneBytes) == 1;
}

/// Whether a call of malloc() has come to the stand-in. Its address would not tell, since a program
/// may have an entry of its own that only jumps on.
inline std::atomic<bool> is_led_here = false;

/// From before the libraries' constructors until run().
void open();
/// In its place. It serves only the program's own libraries, and takes no block for a stray, since
/// the interpreter may hold its address in any form.
void open_for_interpreter();
/// It gives the pages of freed blocks back to the system.
void close();
/// True meanwhile, unless there is a sanitizer.
inline std::atomic<bool> serves = false;

/// False if allocate() has found the code at `caller` not to be the program's. It uses no
/// thread-local variable, as the loader may be calling malloc() to make room for those.
bool may_serve(const void* caller);
/// Gives zeros. Gives null if the code at `caller` is not the program's, or there is no room.
/// `is_object` for the plain operator new, which the runtime calls too.
void* allocate(std::size_t bytes, std::size_t alignment, const void* caller, bool is_object);
/// After close(), a block stays as it is, and is never used again.
void release(void* block);
std::size_t size_of(const void* block);
/// The code at `caller` has mapped or unmapped those bytes.
void note_mapping(const void* place, std::size_t bytes, bool is_mapped, const void* caller);
/// Whether the program has a malloc() of its own, of whose blocks nothing is known.
bool is_displaced();
bool has_sanitizer();
/// Not in a script that runs alone, which loads the runtime too late.
bool was_opened();

struct Block {
  Address begin = 0;
  Address end = 0;
};

/// The program has given those bytes to a thread, as its stack.
void note_stack(const void* place, std::size_t bytes);
std::vector<Block> stacks();

/// Hands out each block once. For after close().
class Census {
 public:
  Census();
  /// The block in which `address` lies, unless there is none, or it has been claimed.
  std::optional<Block> claim(Address address) {
    return address < lowest_ || address >= highest_ ? std::nullopt : claim_within(address);
  }
  /// The unclaimed blocks that the program's own code has got on the thread of main(), by malloc()
  /// and its kin or as arrays.
  std::vector<Address> strays() const;
  /// It leaves none of their addresses in memory.
  bool has_strays() const;

 private:
  std::optional<Block> claim_within(Address address);

  Address lowest_ = kFirstZone;
  Address highest_ = kFirstZone + kZones * kZoneBytes;
  std::vector<std::vector<bool>> is_claimed_{kZones};
  std::map<Address, Address> listed_;
};

}  // namespace heap
}  // namespace bellows::node
