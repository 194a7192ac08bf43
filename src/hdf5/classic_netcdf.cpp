// The formats of NetCDF before version 4: a header, and then big-endian arrays. For why libnetcdf
// does not read them here, see journal/input-labels.md.

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstdio>
#include <fstream>
#include <utility>

#include "base/check.hpp"
#include "hdf5/array_file.hpp"

namespace bellows::hdf5 {
namespace {

std::uint64_t big_endian(std::string_view bytes) {
  std::uint64_t bits = 0;
  for (const unsigned char byte : bytes) bits = bits << 8 | byte;
  return bits;
}

template <class T, class Bits>
Number from_bits(std::uint64_t bits) {
  return std::bit_cast<T>(static_cast<Bits>(bits));
}

struct Type {
  std::string_view name;  ///< Empty for text.
  Index bytes;
  Number (*decode)(std::uint64_t bits);

  void append(std::string_view stored, std::vector<Number>& numbers) const {
    for (std::size_t at = 0; at < stored.size(); at += bytes)
      numbers.push_back(decode(big_endian(stored.substr(at, bytes))));
  }
};

/// In the order of their codes, from 1.
constexpr std::array<Type, 11> kTypes{{{"i8", 1, from_bits<std::int8_t, std::uint8_t>},
                                       {"", 1, from_bits<std::uint8_t, std::uint8_t>},
                                       {"i16", 2, from_bits<std::int16_t, std::uint16_t>},
                                       {"i32", 4, from_bits<std::int32_t, std::uint32_t>},
                                       {"f32", 4, from_bits<float, std::uint32_t>},
                                       {"f64", 8, from_bits<double, std::uint64_t>},
                                       {"u8", 1, from_bits<std::uint8_t, std::uint8_t>},
                                       {"u16", 2, from_bits<std::uint16_t, std::uint16_t>},
                                       {"u32", 4, from_bits<std::uint32_t, std::uint32_t>},
                                       {"i64", 8, from_bits<std::int64_t, std::uint64_t>},
                                       {"u64", 8, from_bits<std::uint64_t, std::uint64_t>}}};

void require_sound(bool condition) {
  if (!condition) throw Error("its NetCDF header is truncated or damaged");
}

/// a * b + c, of numbers from a header.
Index multiply_add(Index a, Index b, Index c = 0) {
  require_sound(!__builtin_mul_overflow(a, b, &a) && !__builtin_add_overflow(a, c, &a));
  return a;
}

Index padded(Index bytes) {
  return multiply_add(bytes, 1, 3) / 4 * 4;
}

class ClassicNetcdf : public ArrayFile {
 public:
  ClassicNetcdf(Index file_bytes, ReadAt read_at)
      : read_at_(std::move(read_at)), file_bytes_(file_bytes) {
    version_ = next_bytes(4)[3];
    require_sound(version_ == 1 || version_ == 2 || version_ == 5);
    records_ = next_count();
    for (Index left = next_list(); left > 0; --left) {
      const std::string name = next_name();
      dimensions_.push_back({.size = next_count(), .name = name, .identity = name});
    }
    next_attributes();
    for (Index left = next_list(); left > 0; --left) {
      const std::string name = next_name();
      entries_[name] = next_entry();
    }
    interleave_records();
  }

  std::vector<std::string> names() const override {
    std::vector<std::string> names;
    for (const auto& [name, entry] : entries_) names.push_back(name);
    return names;
  }

  bool has(const std::string& name) const override { return entries_.contains(name); }

  Variable describe(const std::string& name) const override {
    Variable variable = entries_.at(name).variable;
    for (Dimension& dimension : variable.dimensions) {
      if (!has(dimension.name)) continue;
      const std::vector<Dimension>& along = entries_.at(dimension.name).variable.dimensions;
      if (along.size() == 1 && along[0].name == dimension.name)
        dimension.coordinates = {dimension.name};
    }
    return variable;
  }

  void check_whole(const std::string& name) const override {
    std::vector<Index> last = entries_.at(name).variable.shape();
    for (Index& index : last) --index;
    if (std::ranges::count(last, -1) == 0) read(name, last, std::vector<Index>(last.size(), 1));
  }

  std::vector<Number> read(const std::string& name, const std::vector<Index>& first,
                           const std::vector<Index>& size) const override {
    const Entry& entry = entries_.at(name);
    Index cells = 1;
    for (const Index side : size) cells = multiply_add(cells, side);
    const Index run = !size.empty() && entry.strides.back() == entry.type.bytes ? size.back() : 1;
    std::vector<Number> numbers;
    while (std::ssize(numbers) < cells) {
      Index offset = entry.offset, rest = std::ssize(numbers);
      for (std::size_t d = size.size(); d-- > 0; rest /= size[d])
        offset = multiply_add(first[d] + rest % size[d], entry.strides[d], offset);
      entry.type.append(bytes_at(offset, multiply_add(run, entry.type.bytes)), numbers);
    }
    return numbers;
  }

 private:
  struct Entry {
    Variable variable;
    Type type{};
    Index offset = 0;
    std::vector<Index> strides;  ///< In bytes.
    bool has_records = false;    ///< Its first dimension is the unlimited one.
  };

  std::string bytes_at(Index offset, Index count) const {
    if (count > file_bytes_ - offset) throw Error("the file is truncated");
    std::string bytes(count, '\0');
    if (!read_at_(offset, bytes)) throw Error("the file cannot be read");
    return bytes;
  }

  std::string next_bytes(Index count) {
    std::string bytes = bytes_at(cursor_, count);
    cursor_ += padded(count);
    return bytes;
  }

  Index next_integer(Index bytes) {
    const auto value = static_cast<Index>(big_endian(next_bytes(bytes)));
    require_sound(value >= 0);
    return value;
  }

  Index next_count() { return next_integer(version_ == 5 ? 8 : 4); }

  std::string next_name() {
    std::string name = next_bytes(next_count());
    require_sound(std::ranges::none_of(name, [](unsigned char letter) { return letter < ' '; }));
    return name;
  }

  /// Passes a list's tag, and returns its length.
  Index next_list() {
    next_integer(4);
    return next_count();
  }

  Type next_type() {
    const Index code = next_integer(4);
    require_sound(code >= 1 && code <= std::ssize(kTypes));
    return kTypes[code - 1];
  }

  std::map<std::string, Attribute> next_attributes() {
    std::map<std::string, Attribute> attributes;
    for (Index left = next_list(); left > 0; --left) {
      Attribute& attribute = attributes[next_name()];
      const Type type = next_type();
      const std::string stored = next_bytes(multiply_add(next_count(), type.bytes));
      attribute.type = type.name;
      if (type.name.empty()) {
        attribute.text = stored;
      } else {
        type.append(stored, attribute.numbers);
      }
    }
    return attributes;
  }

  Entry next_entry() {
    std::vector<Dimension> dimensions;
    for (Index left = next_count(); left > 0; --left) {
      const Index id = next_count();
      require_sound(id < std::ssize(dimensions_));
      dimensions.push_back(dimensions_[id]);
    }
    Entry entry{.strides = std::vector<Index>(dimensions.size()),
                .has_records = !dimensions.empty() && dimensions[0].size == 0};
    if (entry.has_records) dimensions[0].size = records_;
    const auto attributes = next_attributes();
    entry.type = next_type();
    next_count();  // Its size, which is wrong for one of over 4 GiB.
    entry.offset = next_integer(version_ == 1 ? 4 : 8);
    Index stride = entry.type.bytes;
    for (std::size_t d = dimensions.size(); d-- > 0;)
      entry.strides[d] = std::exchange(stride, multiply_add(stride, dimensions[d].size));
    entry.variable = {std::string(entry.type.name), dimensions, attributes, true};
    return entry;
  }

  /// A record has a slice of each variable that has records. Slices are padded if there are
  /// several.
  void interleave_records() {
    std::vector<Index*> strides;
    Index record_bytes = 0;
    for (auto& [name, entry] : entries_) {
      if (!entry.has_records) continue;
      strides.push_back(entry.strides.data());
      record_bytes = multiply_add(padded(entry.strides[0]), 1, record_bytes);
    }
    if (strides.size() == 1) return;
    for (Index* stride : strides) *stride = record_bytes;
  }

  const ReadAt read_at_;
  Index file_bytes_;
  Index cursor_ = 0;  ///< In the header.
  char version_ = 0;
  Index records_ = 0;
  std::vector<Dimension> dimensions_;
  std::map<std::string, Entry> entries_;
};

}  // namespace

bool is_classic_netcdf(const std::string& path) {
  std::string magic(3, '\0');
  std::ifstream(path, std::ios::binary).read(magic.data(), std::ssize(magic));
  return magic == "CDF";
}

std::unique_ptr<ArrayFile> open_classic_netcdf(const std::string& path) {
  std::FILE* const opened = std::fopen(path.c_str(), "re");
  if (opened == nullptr) throw Error("the file cannot be read");
  const std::shared_ptr<std::FILE> file(opened, [](std::FILE* one) { std::fclose(one); });
  struct stat status{};
  if (fstat(fileno(opened), &status) != 0) throw Error("the file cannot be read");
  return open_classic_netcdf(status.st_size, [file](Index offset, std::span<char> bytes) {
    while (!bytes.empty()) {
      const ssize_t got = pread(fileno(file.get()), bytes.data(), bytes.size(), offset);
      if (got <= 0) return false;
      offset += got;
      bytes = bytes.subspan(got);
    }
    return true;
  });
}

std::unique_ptr<ArrayFile> open_classic_netcdf(Index file_bytes, ReadAt read_at) {
  return std::make_unique<ClassicNetcdf>(file_bytes, std::move(read_at));
}

}  // namespace bellows::hdf5
