#include "input/segy_file.hpp"

#include <fmt/core.h>

#include <stdexcept>
#include <utility>

namespace kestrel {
namespace {

constexpr std::int32_t kFeet = 2;

}  // namespace

std::int32_t SegyFile::Header::operator[](SEGY_FIELD field) const {
  std::int32_t value = 0;
  segy_get_field(bytes.data(), field, &value);
  return value;
}

double SegyFile::Header::scaled(SEGY_FIELD field, SEGY_FIELD by) const {
  const double value = (*this)[field];
  const std::int32_t scalar = (*this)[by];
  return scalar > 0 ? value * scalar : scalar < 0 ? value / -scalar : value;
}

SegyFile::SegyFile(std::string path)
    : path_(std::move(path)), file_(segy_open(path_.c_str(), "rb"), segy_close) {
  require(file_ != nullptr, "is missing or cannot be read; check the path on every node");
  std::array<char, SEGY_BINARY_HEADER_SIZE> binary{};
  require(segy_binheader(file_.get(), binary.data()) == SEGY_OK,
          "is truncated, or is neither HDF5 nor SEG-Y");
  format_ = segy_format(binary.data());
  samples_ = segy_samples(binary.data());
  first_trace_offset_ = segy_trace0(binary.data());
  require((format_ == SEGY_IBM_FLOAT_4_BYTE || format_ == SEGY_IEEE_FLOAT_4_BYTE) && samples_ > 0,
          "is neither HDF5 nor big-endian SEG-Y with floating-point samples");
  trace_bytes_ = segy_trsize(format_, samples_);
  require(segy_traces(file_.get(), &traces_, first_trace_offset_, trace_bytes_) == SEGY_OK &&
              traces_ > 0,
          "is truncated: it does not end with a whole trace");
  segy_get_bfield(binary.data(), SEGY_BIN_TRACES, &in_ensemble_);
  require(traces_ >= in_ensemble_,
          "is truncated: it has fewer traces than its binary header gives for one ensemble");
  segy_get_bfield(binary.data(), SEGY_BIN_INTERVAL, &interval_);
  if (interval_ == 0) interval_ = header(0)[SEGY_TR_SAMPLE_INTER];
  std::int32_t system = 0;
  segy_get_bfield(binary.data(), SEGY_BIN_MEASUREMENT_SYSTEM, &system);
  require(system != kFeet, "is in feet, says its binary header; convert it to metres");
}

double SegyFile::interval_s() const {
  const std::lock_guard lock(mutex_);
  float microseconds = 0;
  require(segy_sample_interval(file_.get(), 0, &microseconds) == SEGY_OK, "cannot be read");
  return microseconds * 1e-6;
}

SegyFile::Header SegyFile::header(Index trace) const {
  const std::lock_guard lock(mutex_);
  Header result{};
  require(segy_traceheader(file_.get(), static_cast<int>(trace), result.bytes.data(),
                           first_trace_offset_, trace_bytes_) == SEGY_OK,
          "cannot be read");
  require_plain(result, trace);
  return result;
}

/// Each of these would change the meaning of the samples.
void SegyFile::require_plain(const Header& header, Index trace) const {
  const auto refuse = [&](const char* what, std::int32_t value, const char* cure) {
    throw std::runtime_error(
        fmt::format("trace {} of {} has {} of {}; {}", trace, path_, what, value, cure));
  };
  if (const auto delay = header[SEGY_TR_DELAY_REC_TIME]; delay != 0) {
    refuse("a delay recording time", delay,
           "make shots begin at time zero, and models at the depth of --origin, and clear it");
  }
  if (const auto weight = header[SEGY_TR_WEIGHTING_FAC]; weight != 0)
    refuse("a weighting factor", weight, "apply it to the samples, and clear it");
  if (const auto count = header[SEGY_TR_SAMPLE_COUNT]; count != 0 && count != samples_)
    refuse("a sample count", count, "give all traces that of the binary header");
  if (const auto own = header[SEGY_TR_SAMPLE_INTER]; own != 0 && interval_ != 0 && own != interval_)
    refuse("a sample interval", own, "resample all traces to that of the binary header");
}

std::vector<float> SegyFile::read(Index trace, Index first, Index last) const {
  const std::lock_guard lock(mutex_);
  std::vector<float> values(last - first);
  require(segy_readsubtr(file_.get(), static_cast<int>(trace), static_cast<int>(first),
                         static_cast<int>(last), 1, values.data(), nullptr, first_trace_offset_,
                         trace_bytes_) == SEGY_OK,
          "cannot be read");
  segy_to_native(format_, last - first, values.data());
  return values;
}

void SegyFile::require(bool condition, const char* complaint) const {
  if (!condition) throw std::runtime_error(path_ + " " + complaint);
}

}  // namespace kestrel
