#pragma once

#include <array>
#include <cstdio>
#include <memory>
#include <string>
#include <vector>

#include "input/segy_bytes.hpp"
#include "options.hpp"

namespace kestrel {

/// A SEG-Y file of revision 0, 1 or 2, whose traces are all of one length. Thread-safe. Errors name
/// the file. For why segyio does not read it, see journal/input-labels.md.
class SegyFile {
 public:
  using Point = std::array<double, 2>;

  /// Lengths are in metres. Zero stands for a field that was left unset.
  struct Header {
    Index trace;
    std::array<Index, 2> lines;      ///< The crossline and the inline.
    std::array<Index, 2> old_lines;  ///< Where programs put those before revision 1, and still do.
    Point source, group, midpoint;
    double rounding_m;  ///< Those three are stored as multiples of this.
    bool has_angles;    ///< They are no lengths, but degrees or the like.
    double source_depth_m, group_depth_m;
    double delay;  ///< Before the first sample: in milliseconds, or in the file's unit of length.
    Index kind;    ///< The trace identification code.
    bool is_in_metres_per_second;
    double weight;  ///< Of the stored samples.
  };

  /// What the binary header says to the number of traces that are there.
  enum class Count { kConfirmed, kUnstated, kContradicted };

  explicit SegyFile(std::string path);

  Index traces() const { return traces_; }
  Index samples() const { return samples_; }

  /// Between samples. In microseconds for shots; the standard is vague about models.
  double interval() const { return interval_; }

  bool is_in_feet() const;
  double unit_m() const;

  /// It still has the text header that segyio gives a new file.
  bool is_from_segyio() const;

  /// `is_one_ensemble` says that the traces all belong to one shot.
  Count count(bool is_one_ensemble) const;

  /// Throws that it lacks traces. `cure` is how a user says that it is whole all the same.
  [[noreturn]] void refuse_count(const std::string& cure) const;

  /// Throws if its length or interval is not the file's.
  Header header(Index trace) const;

  /// A trace's samples from `first` up to but not including `last`, with their weight.
  std::vector<double> read(const Header& header, Index first, Index last) const;

 private:
  SegyBytes bytes_at(Index offset, Index count) const;
  std::uint64_t since_revision_2(std::size_t position, int width) const;
  Index declared_traces() const;
  Index trace_bytes() const { return header_bytes_ + samples_ * sample_bytes(format_); }
  void find_format();
  Index end_of_texts() const;
  bool find_traces(Index offset);
  [[noreturn]] void refuse(const std::string& complaint) const;

  std::string path_;
  /// Read only by pread, since a stream's position would be state that kernels change.
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  Index file_bytes_ = 0;
  SegyBytes head_;  ///< The text header and the binary one.
  int format_ = 0;
  int revision_ = 0;
  Index first_trace_offset_ = 0;
  Index header_bytes_ = 0;  ///< Of a trace.
  Index samples_ = 0;
  Index traces_ = 0;
  double interval_ = 0;
};

}  // namespace kestrel
