#include "store/job_summary.hpp"

#include <google/protobuf/util/json_util.h>

#include <cmath>

#include "base/check.hpp"

namespace bellows::store {

namespace json = google::protobuf::util;

std::string encode_summary(const wire::JobSummary& summary) {
  json::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  std::string text;
  if (!json::MessageToJsonString(summary, &text, options).ok())
    throw Error("the job's summary cannot be written as JSON");
  return text + "\n";
}

std::optional<wire::JobSummary> decode_summary(std::string_view text) {
  json::JsonParseOptions options;
  options.ignore_unknown_fields = true;  // The job may run a later Bellows.
  wire::JobSummary summary;
  const bool is_sound = text.size() <= kMostSummaryBytes &&
                        json::JsonStringToMessage(std::string(text), &summary, options).ok() &&
                        wire::JobState_IsValid(summary.state()) && std::isfinite(summary.t()) &&
                        summary.t() > 0;
  return is_sound ? std::optional(summary) : std::nullopt;
}

}  // namespace bellows::store
