#include "node/state/stream_formats.hpp"

#include <link.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <locale>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <sstream>
#include <utility>

#include "base/clock.hpp"
#include "base/hash.hpp"
#include "grid/loop/format_keeper.hpp"
#include "node/computation/watched_call.hpp"

namespace bellows::node {
namespace {

using Key = std::uint64_t;  ///< Odd for a static stream that the loop makes at first use.

struct Format {
  std::uint64_t layout = 0;       ///< From the top: flags, fill, width and precision.
  std::uint64_t punctuation = 0;  ///< See Punctuation.

  bool operator==(const Format&) const = default;
};
using Formats = std::map<Key, Format>;

bool is_static(Key key) {
  return key % 2 != 0;
}

/// A stream's punctuation, if it has any, is a second entry with the same key.
Bytes encode(const Formats& formats) {
  Bytes bytes;
  for (const auto& [key, format] : formats) {
    const std::array words{key, format.layout, key, format.punctuation};
    bytes.append(reinterpret_cast<const char*>(words.data()),
                 format.punctuation != 0 ? sizeof words : sizeof words / 2);
  }
  return bytes;
}

Formats decode(std::string_view bytes) {
  Formats formats;
  for (std::array<std::uint64_t, 2> words{}; bytes.size() >= sizeof words;) {
    std::memcpy(words.data(), bytes.data(), sizeof words);
    bytes.remove_prefix(sizeof words);
    if (!formats.try_emplace(words[0], Format{words[1]}).second)
      formats[words[0]].punctuation = words[1];
  }
  return formats;
}

/// How a locale writes numbers. As a word it is zero for the classic way, and otherwise the decimal
/// point, the separator and the sizes of the groups.
class Punctuation final : public std::numpunct<char> {
 public:
  static std::uint64_t of(const std::locale& locale) {
    const auto& facet = std::use_facet<numpunct>(locale);
    const std::string text =
        std::string{facet.decimal_point(), facet.thousands_sep()} + facet.grouping();
    Letters letters{};
    if (text != kClassic) text.copy(letters.data(), letters.size() - 1);
    return std::bit_cast<std::uint64_t>(letters);
  }

  Punctuation(std::uint64_t word, const std::locale& around)
      : letters_(word == 0 ? Letters{'.', ','} : std::bit_cast<Letters>(word)),
        yes_(std::use_facet<numpunct>(around).truename()),
        no_(std::use_facet<numpunct>(around).falsename()) {}

 protected:
  char do_decimal_point() const override { return letters_[0]; }
  char do_thousands_sep() const override { return letters_[1]; }
  std::string do_grouping() const override { return &letters_[2]; }
  std::string do_truename() const override { return yes_; }
  std::string do_falsename() const override { return no_; }

 private:
  using Letters = std::array<char, sizeof(std::uint64_t)>;
  static constexpr std::string_view kClassic = ".,";

  const Letters letters_;
  const std::string yes_;
  const std::string no_;
};

/// Opens any stream to view. A wide one is laid out alike, but for its fill, which is left alone.
/// Another thread may be using it, and then it is not one that the loop formats.
struct View : std::ios {
  __attribute__((no_sanitize("thread", "undefined"))) static bool is_narrow(std::ios& stream) {
    const std::locale::facet* const letters = stream.*&View::_M_ctype;
    return dynamic_cast<const std::ctype<char>*>(letters) != nullptr;
  }

  /// It does not call fill(), which writes when first asked.
  __attribute__((no_sanitize("thread", "undefined"))) static Format read(std::ios_base* base) {
    auto& stream = *reinterpret_cast<std::ios*>(base);
    const char fill =
        is_narrow(stream) && stream.*&View::_M_fill_init ? stream.*&View::_M_fill : ' ';
    const std::uint64_t layout =
        std::uint64_t{static_cast<std::uint32_t>(stream.*&View::_M_flags)} << 40 |
        std::uint64_t{static_cast<std::uint8_t>(fill)} << 32 |
        std::uint64_t{static_cast<std::uint16_t>(stream.*&View::_M_width)} << 16 |
        static_cast<std::uint16_t>(stream.*&View::_M_precision);
    return {layout, Punctuation::of(base->_M_getloc())};
  }

  __attribute__((no_sanitize("undefined"))) static void write(std::ios_base* base, Format format) {
    const Format now = read(base);
    if (now == format) return;
    if (now.punctuation != format.punctuation)
      base->imbue({base->getloc(), new Punctuation(format.punctuation, base->getloc())});
    base->flags(static_cast<fmtflags>(format.layout >> 40));
    base->width(static_cast<std::int16_t>(format.layout >> 16));
    base->precision(static_cast<std::int16_t>(format.layout));
    if (auto& stream = *reinterpret_cast<std::ios*>(base); is_narrow(stream))
      stream.fill(static_cast<char>(format.layout >> 32));
  }
};

/// A static variable has the same place in its program or library in every process.
std::optional<Key> key_if_static(const void* stream) {
  auto place = reinterpret_cast<std::uintptr_t>(stream);
  const auto look = [](dl_phdr_info* module, std::size_t, void* sought) {
    std::uintptr_t& address = *static_cast<std::uintptr_t*>(sought);
    for (const auto& part : std::span(module->dlpi_phdr, module->dlpi_phnum)) {
      if (part.p_type != PT_LOAD || address - module->dlpi_addr - part.p_vaddr >= part.p_memsz)
        continue;
      address -= module->dlpi_addr;
      return 1;
    }
    return 0;
  };
  if (dl_iterate_phdr(look, &place) == 0) return std::nullopt;
  return hash_bytes("static", place) | 1;
}

thread_local bool is_in_loop = false;

class Keeper final : public grid::FormatKeeper {
 public:
  /// Never freed: streams are destroyed until the very end.
  static Keeper& get() {
    [[BELLOWS_OWN_DATA]] static auto* const keeper = new Keeper;
    return *keeper;
  }

  void note_made(std::ios_base* stream) {
    if (is_copy_ || (has_main_ended_ && !is_in_loop)) return;
    const std::optional<Key> key = is_in_loop ? key_if_static(stream) : std::nullopt;
    const std::lock_guard lock(mutex_);
    streams_[stream] = {.key = key.value_or(last_key_ += 2)};
  }

  /// In one process, an earlier iteration would have made it.
  void note_initialised(std::ios_base* stream) {
    if (is_copy_ || !is_in_loop) return;
    const std::lock_guard lock(mutex_);
    const auto known = streams_.find(stream);
    if (known != streams_.end() && unmade_.contains(known->second.key))
      View::write(stream, unmade_[known->second.key]);
  }

  void note_destroyed(std::ios_base* stream) {
    if (is_copy_) return;
    const std::lock_guard lock(mutex_);
    streams_.erase(stream);
  }

  bool holds(const void* address) {
    const std::lock_guard lock(mutex_);
    return std::ranges::any_of(streams_, [&](const auto& stream) {
      return reinterpret_cast<std::uintptr_t>(address) -
                 reinterpret_cast<std::uintptr_t>(stream.first) <
             sizeof(std::ios);
    });
  }

  /// Its streams are known by the order in which it made them. An amended program that has other
  /// streams, or formats them otherwise, has other keys.
  void end_main() {
    const std::lock_guard lock(mutex_);
    has_main_ended_ = true;
    std::map<Key, Stream*> in_order;
    for (auto& [stream, known] : streams_) {
      known.first = View::read(stream);
      in_order[known.key] = &known;
    }
    Key key = 0;
    for (const auto& [made, known] : in_order)
      key = hash_bytes("stream", key + known->first->layout + known->first->punctuation) << 1;
    for (const auto& [made, known] : in_order) known->key = key += 2;
    last_key_ = hash_bytes(std::to_string(unix_seconds()), getpid()) << 1;
  }

  void enter(const void* run, std::string_view formats, Step reach) override {
    if (is_copy_) return;
    const std::lock_guard lock(mutex_);
    is_in_loop = true;
    if (std::exchange(run_, run) != run) restore(decode(formats));
    reach_ = reach;
    for (auto& [stream, known] : streams_) {
      if (is_debut_due(known) && known.debut->has_lasted) repeat_debut(stream, known);
      known.at_entry = View::read(stream);
    }
  }

  Bytes at_top() override { return record(true); }

  Bytes leave() override {
    is_in_loop = false;
    return record(false);
  }

  void forget_run() override {
    const std::lock_guard lock(mutex_);
    run_ = nullptr;
  }

 private:
  /// The loop's first change of a format. It may hang on `if (first)`, and then this process does
  /// not make it again when it has gone back.
  struct Debut {
    Step step = 0;
    Format format;
    bool has_lasted = false;  ///< That is the format with which its iteration ended.
  };

  struct Stream {
    Key key = 0;
    bool is_loops = false;        ///< The present run, or its past, has formatted it.
    std::optional<Format> first;  ///< As main() left it, or the iteration that made it.
    std::optional<Debut> debut;
    Format at_entry;
  };

  /// The guard's copies must show what the program itself writes.
  Keeper() {
    pthread_atfork([] { get().mutex_.lock(); }, [] { get().mutex_.unlock(); },
                   [] {
                     get().mutex_.unlock();
                     get().is_copy_ = get().has_main_ended_;
                   });
  }

  bool is_debut_due(const Stream& known) const {
    return !known.is_loops && known.debut && known.debut->step <= reach_;
  }

  static void repeat_debut(std::ios_base* stream, Stream& known) {
    known.is_loops = true;
    View::write(stream, known.debut->format);
  }

  void restore(Formats formats) {
    for (auto& [stream, known] : streams_) {
      if (const auto found = formats.extract(known.key)) {
        known.is_loops = true;
        if (!known.debut) known.debut = Debut{.format = found.mapped(), .has_lasted = true};
        View::write(stream, found.mapped());
      } else if (std::exchange(known.is_loops, false) && known.first) {
        View::write(stream, *known.first);
      }
    }
    std::erase_if(formats, [](const auto& one) { return !is_static(one.first); });
    unmade_ = std::move(formats);
  }

  void look_at(std::ios_base* stream, Stream& known, bool is_top) const {
    const Format format = View::read(stream);
    if (known.first && format != known.at_entry) {
      known.is_loops = true;
      if (!known.debut) known.debut = Debut{reach_, format};
    }
    if (!is_top && is_debut_due(known)) repeat_debut(stream, known);
    known.is_loops |= is_static(known.key);
    if (!is_top) return;
    if (!known.first) known.first = format;
    if (known.is_loops && known.debut && !known.debut->has_lasted)
      known.debut = Debut{known.debut->step, format, true};
  }

  Bytes record(bool is_top) {
    if (is_copy_) return {};
    const std::lock_guard lock(mutex_);
    Formats formats = unmade_;
    for (auto& [stream, known] : streams_) {
      look_at(stream, known, is_top);
      unmade_.erase(known.key);
      if (known.is_loops) formats[known.key] = View::read(stream);
    }
    return encode(formats);
  }

  std::atomic<bool> has_main_ended_ = false;
  bool is_copy_ = false;
  std::mutex mutex_;
  std::map<std::ios_base*, Stream> streams_;
  Key last_key_ = 0;
  Formats unmade_;  ///< Of static streams that the loop has made only in other processes.
  const void* run_ = nullptr;
  Step reach_ = 0;
};

}  // namespace

// A stream that is destroyed unseen would leave us its address.
bool stream_formats::keep() {
  std::ios* const volatile trial = new std::ostringstream;
  const void* const volatile address = trial;
  delete trial;
  if (Keeper::get().holds(address)) return false;  // NOLINT(clang-analyzer-cplusplus.NewDelete)
  Keeper::get().end_main();
  grid::format_keeper = &Keeper::get();
  return true;
}

bool stream_formats::holds(const void* address) {
  return Keeper::get().holds(address);
}

// The constructor, _M_init() and destructor of ios_base. A static libstdc++ takes their place, so
// the linker also wraps them: see src/node/CMakeLists.txt.
// NOLINTBEGIN(bugprone-macro-parentheses, bugprone-reserved-identifier)
BELLOWS_WRAPS(_ZNSt8ios_baseC2Ev, void, (std::ios_base * stream), {
  real(stream);
  Keeper::get().note_made(stream);
})

BELLOWS_WRAPS(_ZNSt8ios_base7_M_initEv, void, (std::ios_base * stream), {
  real(stream);
  Keeper::get().note_initialised(stream);
})

BELLOWS_WRAPS(_ZNSt8ios_baseD2Ev, void, (std::ios_base * stream), {
  Keeper::get().note_destroyed(stream);
  real(stream);
})
// NOLINTEND(bugprone-macro-parentheses, bugprone-reserved-identifier)

}  // namespace bellows::node
