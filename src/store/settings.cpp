#include "store/settings.hpp"

#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "grid/schema.hpp"
#include "store/disk/files.hpp"

namespace bellows::store {
namespace {

namespace json = google::protobuf::util;

void require(bool holds, std::string_view what) {
  if (!holds) throw Error("{}", what);
}

/// It comes first, since a newer format may have fields that are unknown here.
void check_not_newer(const std::string& text) {
  wire::Settings settings;
  json::JsonParseOptions lenient;
  lenient.ignore_unknown_fields = true;
  if (json::JsonStringToMessage(text, &settings, lenient).ok() && settings.format() > kFormat) {
    throw Error("the job is of format {}, and this Bellows knows only up to {}; use a newer one",
                settings.format(), kFormat);
  }
}

/// Keys that older formats had, and that nothing reads any more.
constexpr std::array kRetiredKeys{"/computation/probe/reduced", "/computation/outputs",
                                  "/computation/is_wrapped"};
constexpr std::array kRetiredIngredientKeys{"first_hash", "writable", "is_private"};

std::string without_retired_keys(const std::string& text) {
  using Json = nlohmann::ordered_json;
  Json settings = Json::parse(text, nullptr, false);
  bool has_changed = false;
  for (const char* const retired : kRetiredKeys) {
    const Json::json_pointer key(retired);
    if (!settings.contains(key)) continue;
    settings[key.parent_pointer()].erase(key.back());
    has_changed = true;
  }
  for (const char* const name : {"/computation/ingredients", "/computation/probe/results"}) {
    const Json::json_pointer list(name);
    if (!settings.contains(list)) continue;
    for (Json& ingredient : settings[list]) {
      for (const char* const retired : kRetiredIngredientKeys)
        has_changed |= ingredient.is_object() && ingredient.erase(retired) > 0;
    }
  }
  return has_changed ? settings.dump() : text;
}

wire::Settings parse_strictly(const std::string& text) try {
  wire::Settings settings;
  const auto status = json::JsonStringToMessage(without_retired_keys(text), &settings);
  if (!status.ok()) {
    const std::string why(status.message());
    throw Error("{}", why.substr(0, why.find('\n')));
  }
  check_settings(settings);
  return settings;
} catch (const Error& error) {
  throw Error("the job's {} is not valid: {}", kSettingsFile, error.what());
}

/// A resume writes the file again, for a copy of the program that may be older than this code, and
/// refuses a key that it does not know. The probe has only what that program gave.
std::string without_empty_lists_in_probe(const std::string& text) {
  using Json = nlohmann::ordered_json;
  Json settings = Json::parse(text);
  const Json::json_pointer probe("/computation/probe");
  if (!settings.contains(probe)) return text;
  const Json printed = settings[probe];
  for (const auto& [key, value] : printed.items()) {
    if (value.empty()) settings[probe].erase(key);
  }
  return settings.dump(1) + '\n';
}

/// The checksum has the file's second line, and is of all the others.
std::string with_checksum_line(std::string text) {
  const std::string line = fmt::format(" \"checksum\": \"{:016x}\",\n", hash_bytes(text));
  return text.insert(text.find('\n') + 1, line);
}

/// Older formats have none. Damage to its key leaves one that is unknown, and so is refused too.
std::string without_checksum_line(const std::string& text) {
  if (!nlohmann::json::parse(text, nullptr, false).contains("checksum")) return text;
  const std::size_t begin = text.find('\n') + 1;
  std::string rest = text.substr(0, begin) + text.substr(text.find('\n', begin) + 1);
  if (with_checksum_line(rest) == text) return rest;
  throw Error(
      "the job's {} has been damaged or edited; put it back as it was, or if you are sure of every "
      "value in it, delete its line \"checksum\"",
      kSettingsFile);
}

/// A job's copy of its program may be older than the checksum, and would then refuse that key.
bool stays_without_checksum(Disk& job, const wire::Settings& settings) try {
  const auto text = read_file(job, kSettingsFile);
  return text && without_checksum_line(*text) == *text &&
         parse_strictly(*text).computation().folder() == settings.computation().folder();
} catch (const Error&) {
  return false;
}

}  // namespace

wire::Settings parse_settings(const std::string& text) {
  check_not_newer(text);
  return parse_strictly(without_checksum_line(text));
}

void check_settings(const wire::Settings& settings) {
  require(!settings.job_id().empty(), "job_id is missing");
  require(!settings.command().empty() && !settings.command(0).empty(), "the program is missing");
  require(settings.nodes() >= 1, "a job needs at least one node");
  require(std::isfinite(settings.checkpoint_every_s()) && settings.checkpoint_every_s() >= 0,
          "the time between checkpoints must be zero or more seconds");
  require(std::isfinite(settings.failure_timeout_s()) && settings.failure_timeout_s() > 0,
          "the failure timeout must be more than zero seconds");
  require(std::isfinite(settings.stall_budget_s()) && settings.stall_budget_s() >= 0 &&
              std::isfinite(settings.release_within_s()) && settings.release_within_s() >= 0,
          "the stall budget and the release deadline must be more than zero seconds");
  require(settings.lowest_port() <= settings.highest_port() && settings.highest_port() <= 65535 &&
              (settings.lowest_port() > 0 || settings.highest_port() == 0),
          "the ports must be LOW-HIGH, in that order, from 1 to 65535");
  grid::tiling_of(settings.schema());
  require(std::ranges::all_of(settings.schema().fields(),
                              [](auto& f) { return !f.name().empty() && f.element_bytes() > 0; }),
          "every field must have a name and a size");
}

std::optional<wire::Settings> read_settings(Disk& job) {
  const auto text = read_file(job, kSettingsFile);
  if (!text) return std::nullopt;
  return parse_settings(*text);
}

void write_settings(Disk& job, const wire::Settings& settings) {
  check_settings(settings);
  json::JsonPrintOptions options;
  options.add_whitespace = true;
  options.always_print_primitive_fields = true;
  options.preserve_proto_field_names = true;
  std::string text;
  // The printer drops bytes that are not UTF-8, and the job would then run another command.
  require(json::MessageToJsonString(settings, &text, options).ok() &&
              std::ranges::equal(parse_settings(text).command(), settings.command()),
          "the program's path and arguments must be valid UTF-8");
  text = without_empty_lists_in_probe(text);
  if (!stays_without_checksum(job, settings)) text = with_checksum_line(text);
  // A writer that was taken for dead must not meet its successor's draft.
  write_verified(job, kSettingsFile, std::to_string(hash_bytes(text)), text);
}

}  // namespace bellows::store
