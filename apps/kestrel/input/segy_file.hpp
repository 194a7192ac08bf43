#pragma once

#include <segyio/segy.h>

#include <array>
#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "options.hpp"

namespace kestrel {

/// A SEG-Y file of IBM or IEEE floats, for reading. Thread-safe. Errors name the file.
class SegyFile {
 public:
  struct Header {
    std::int32_t operator[](SEGY_FIELD field) const;
    /// SEG-Y keeps whole numbers, and beside them a multiplier, or a divisor written as a negative.
    double scaled(SEGY_FIELD field, SEGY_FIELD by) const;

    std::array<char, SEGY_TRACE_HEADER_SIZE> bytes;
  };

  explicit SegyFile(std::string path);

  Index traces() const { return traces_; }
  /// As the binary header has it: the whole file's count, a shot's, or zero.
  Index traces_in_ensemble() const { return in_ensemble_; }
  Index samples() const { return samples_; }
  double interval_s() const;

  /// Throws if it says that the samples are not to be taken as they stand.
  Header header(Index trace) const;

  /// A trace's samples from `first` up to but not including `last`.
  std::vector<float> read(Index trace, Index first, Index last) const;

 private:
  void require(bool condition, const char* complaint) const;
  void require_plain(const Header& header, Index trace) const;

  std::string path_;
  mutable std::mutex mutex_;  ///< segyio seeks and then reads.
  std::unique_ptr<segy_file, int (*)(segy_file*)> file_;
  int format_ = 0;
  int samples_ = 0;
  int traces_ = 0;
  std::int32_t in_ensemble_ = 0;
  std::int32_t interval_ = 0;
  long first_trace_offset_ = 0;
  int trace_bytes_ = 0;
};

}  // namespace kestrel
