#include "input/segy_file.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <stdexcept>
#include <utility>

namespace kestrel {
namespace {

constexpr Index kTextBytes = 3200, kHeadBytes = 3600, kTraceHeaderBytes = 240;

/// The first bytes of the fields of the binary header.
namespace binary {
constexpr int kTracesInEnsemble = 3213, kAuxiliaryInEnsemble = 3215, kInterval = 3217,
              kSamples = 3221, kFormat = 3225, kMeasurementSystem = 3255, kWideSamples = 3269,
              kWideInterval = 3273, kByteOrder = 3297, kRevision = 3501, kMinorRevision = 3502,
              kExtendedTexts = 3505, kFurtherTraceHeaders = 3507, kTraces = 3513,
              kFirstTraceOffset = 3521, kTrailers = 3529;
}

/// Those of a trace's header. Revision 2 may repeat a length as a double, in a second header.
namespace trace_field {
struct Length {
  int integer, real;
};
constexpr Length kGroupElevation{41, 273}, kSourceElevation{45, 289}, kSourceDepth{49, 297},
    kSourceX{73, 337}, kGroupX{81, 353}, kMidpointX{181, 401};
constexpr int kFieldRecord = 9, kEnsemble = 21, kKind = 29, kElevationScalar = 69,
              kCoordinateScalar = 71, kCoordinateUnits = 89, kDelay = 109, kSamples = 115,
              kInterval = 117, kWeighting = 169, kInline = 189, kCrossline = 193, kValueUnit = 203,
              kTimeScalar = 215, kGroupDepth = 281, kSecondHeaderName = 473;
}  // namespace trace_field

/// SEG-Y keeps whole numbers, and beside them a multiplier, or a divisor written as a negative.
double scaled(double value, std::int64_t scalar) {
  return scalar > 0 ? value * scalar : scalar < 0 ? value / -scalar : value;
}

SegyFile::Header decode_header(Index trace, const SegyBytes& bytes, double unit_m, int revision) {
  using namespace trace_field;
  constexpr int kMetresPerSecond = 6;
  const bool has_reals = bytes.bytes.find("SEG00001", kTraceHeaderBytes) == kSecondHeaderName - 1;
  const auto length = [&](Length field, int scalar) {
    return unit_m * first_set({has_reals ? bytes.real(field.real) : 0,
                               scaled(bytes.integer(field.integer, 4), bytes.integer(scalar, 2))});
  };
  const auto point = [&](Length x) {
    return SegyFile::Point{length(x, kCoordinateScalar),
                           length({x.integer + 4, x.real + 8}, kCoordinateScalar)};
  };
  const auto height = [&](Length field) { return length(field, kElevationScalar); };
  const auto lines = [&](int crossline, int in_line) {
    return std::array<Index, 2>{bytes.integer(crossline, 4), bytes.integer(in_line, 4)};
  };
  const std::int64_t units = bytes.integer(kCoordinateUnits, 2);
  return {
      .trace = trace,
      .lines = lines(kCrossline, kInline),
      .old_lines = lines(kEnsemble, kFieldRecord),
      .source = point(kSourceX),
      .group = point(kGroupX),
      .midpoint = point(kMidpointX),
      .rounding_m = scaled(unit_m, bytes.integer(kCoordinateScalar, 2)),
      .has_angles = units >= 2 && units <= 4,
      .source_depth_m = height(kSourceDepth) - height(kSourceElevation),
      .group_depth_m = (has_reals ? unit_m * bytes.real(kGroupDepth) : 0) - height(kGroupElevation),
      .delay = scaled(bytes.integer(kDelay, 2), revision > 0 ? bytes.integer(kTimeScalar, 2) : 0),
      .kind = bytes.integer(kKind, 2),
      .is_in_metres_per_second = bytes.integer(kValueUnit, 2) == kMetresPerSecond,
      .weight = std::ldexp(1, -bytes.integer(kWeighting, 2))};
}

}  // namespace

SegyFile::SegyFile(std::string path)
    : path_(std::move(path)), file_(std::fopen(path_.c_str(), "rbe"), std::fclose) {
  if (!file_) refuse("is missing or cannot be read; check the path on every node");
  file_bytes_ = lseek(fileno(file_.get()), 0, SEEK_END);
  if (file_bytes_ < kHeadBytes) refuse("is truncated, or is none of HDF5, NetCDF and SEG-Y");
  head_ = bytes_at(0, kHeadBytes);
  find_format();
  // segyio counts extended text headers in a file of revision 0, where others leave rubbish.
  if (!find_traces(end_of_texts()) && !(revision_ == 0 && find_traces(kHeadBytes))) {
    for (Index trace = 0; trace < traces_; ++trace) header(trace);  // Their lengths may differ.
    refuse("is truncated: it does not end with a whole trace");
  }
}

void SegyFile::find_format() {
  constexpr std::uint64_t kLastFormat = 16, kPairsSwapped = 0x02010403;
  if (head_.natural(binary::kByteOrder, 4) == kPairsSwapped)
    refuse("has its bytes swapped in pairs; make it big-endian or little-endian");
  head_.is_little_endian = head_.natural(binary::kFormat, 2) > kLastFormat;
  format_ = static_cast<int>(head_.natural(binary::kFormat, 2));
  if (sample_bytes(format_) == 0) {
    refuse(fmt::format(
        "is not HDF5 or NetCDF, and as SEG-Y it has the sample format {}, which is obsolete or "
        "unknown",
        format_));
  }
  // Revision 1 had one number of two bytes here, and a little-endian file may have swapped them.
  revision_ = static_cast<int>(
      first_set({head_.natural(binary::kRevision, 1), head_.natural(binary::kMinorRevision, 1)}));
  if (revision_ > 2) revision_ = 0;
}

std::uint64_t SegyFile::since_revision_2(std::size_t position, int width) const {
  return revision_ == 2 ? head_.natural(position, width) : 0;
}

Index SegyFile::end_of_texts() const {
  if (const auto offset = since_revision_2(binary::kFirstTraceOffset, 8); offset != 0)
    return static_cast<Index>(offset);
  const Index count = head_.integer(binary::kExtendedTexts, 2);
  if (count >= 0) return kHeadBytes + count * kTextBytes;
  // There are any number of them, and the last says that it is.
  constexpr Index kMostTexts = 32767;
  const Index limit = std::min(file_bytes_, kHeadBytes + kMostTexts * kTextBytes);
  for (Index end = kHeadBytes + kTextBytes; count == -1 && end <= limit; end += kTextBytes) {
    const std::string letters = letters_of(bytes_at(end - kTextBytes, kTextBytes).bytes);
    if (letters.find("ENDTEXT") != std::string::npos) return end;
  }
  if (revision_ > 0) refuse("has extended text headers with no count, and none says EndText");
  return kHeadBytes;
}

/// Returns whether whole traces fill the file from there on.
bool SegyFile::find_traces(Index offset) {
  if (offset < kHeadBytes || offset > file_bytes_ - kTraceHeaderBytes) return false;
  first_trace_offset_ = offset;
  const SegyBytes first = bytes_at(offset, kTraceHeaderBytes);
  samples_ = static_cast<Index>(
      first_set({since_revision_2(binary::kWideSamples, 4), head_.natural(binary::kSamples, 2),
                 first.natural(trace_field::kSamples, 2)}));
  if (samples_ == 0) refuse("does not say how many samples a trace has");
  interval_ = first_set<double>({std::bit_cast<double>(since_revision_2(binary::kWideInterval, 8)),
                                 static_cast<double>(head_.natural(binary::kInterval, 2)),
                                 static_cast<double>(first.natural(trace_field::kInterval, 2))});
  // This count has four bytes in revision 2.0, and two since.
  const int width = head_.natural(binary::kMinorRevision, 1) == 0 ? 4 : 2;
  const auto further = first_set({since_revision_2(binary::kFurtherTraceHeaders, 2),
                                  since_revision_2(binary::kFurtherTraceHeaders, width)});
  header_bytes_ = kTraceHeaderBytes * static_cast<Index>(1 + further);

  const auto trailers = static_cast<std::int32_t>(since_revision_2(binary::kTrailers, 4));
  const Index bytes = file_bytes_ - offset - std::max(trailers, 0) * kTextBytes;
  traces_ = bytes / trace_bytes();
  if (trailers >= 0) return traces_ > 0 && bytes % trace_bytes() == 0;
  const auto declared = static_cast<Index>(since_revision_2(binary::kTraces, 8));
  if (declared <= 0) refuse("counts neither its traces nor the trailers that follow them");
  traces_ = std::min(traces_, declared);
  return traces_ == declared;
}

bool SegyFile::is_in_feet() const {
  return head_.natural(binary::kMeasurementSystem, 2) == 2;
}

double SegyFile::unit_m() const {
  constexpr double kFootM = 0.3048;
  return is_in_feet() ? kFootM : 1;
}

bool SegyFile::is_from_segyio() const {
  return letters_of(head_.bytes.substr(0, kTextBytes)).find("LIBSEGYIO") != std::string::npos;
}

Index SegyFile::declared_traces() const {
  return static_cast<Index>(first_set(
      {since_revision_2(binary::kTraces, 8), head_.natural(binary::kTracesInEnsemble, 2)}));
}

SegyFile::Count SegyFile::count(bool is_one_ensemble) const {
  const Index declared = declared_traces();
  if (traces_ < declared) return Count::kContradicted;
  if (since_revision_2(binary::kTraces, 8) != 0)
    return traces_ == declared ? Count::kConfirmed : Count::kContradicted;
  // Before revision 2 only the traces of one ensemble are counted, but writers put the file's count
  // there. segyio puts its low 16 bits there, and in the count of auxiliary traces too.
  if (declared > 1 && std::cmp_equal(declared, head_.natural(binary::kAuxiliaryInEnsemble, 2)))
    return traces_ % 65536 == declared ? Count::kConfirmed : Count::kContradicted;
  return traces_ == declared && !is_one_ensemble ? Count::kConfirmed : Count::kUnstated;
}

void SegyFile::refuse_count(const std::string& cure) const {
  refuse(
      fmt::format("has {} traces where its binary header gives {}, so it is truncated, or that "
                  "header is another "
                  "file's; if it is whole, give {}",
                  traces_, declared_traces(), cure));
}

SegyFile::Header SegyFile::header(Index trace) const {
  const SegyBytes bytes = bytes_at(first_trace_offset_ + trace * trace_bytes(), header_bytes_);
  const auto require_same = [&](int field, const char* what, double usual) {
    const auto own = static_cast<double>(bytes.natural(field, 2));
    if (own == 0 || usual > 65535 || std::abs(own - usual) < 1) return;
    refuse(fmt::format("has a {} of {:g}, but of {:g} in trace {}; give all traces the same", what,
                       usual, own, trace));
  };
  require_same(trace_field::kSamples, "sample count", static_cast<double>(samples_));
  require_same(trace_field::kInterval, "sample interval", interval_);
  return decode_header(trace, bytes, unit_m(), revision_);
}

std::vector<double> SegyFile::read(const Header& header, Index first, Index last) const {
  const int width = sample_bytes(format_);
  const SegyBytes bytes =
      bytes_at(first_trace_offset_ + header.trace * trace_bytes() + header_bytes_ + first * width,
               (last - first) * width);
  std::vector<double> values(last - first);
  for (std::size_t n = 0; n < values.size(); ++n)
    values[n] = bytes.sample(1 + n * width, format_) * header.weight;
  return values;
}

SegyBytes SegyFile::bytes_at(Index offset, Index count) const {
  SegyBytes result{std::string(count, '\0'), head_.is_little_endian};
  if (pread(fileno(file_.get()), result.bytes.data(), count, offset) != count)
    refuse("cannot be read");
  return result;
}

void SegyFile::refuse(const std::string& complaint) const {
  throw std::runtime_error(path_ + " " + complaint);
}

}  // namespace kestrel
