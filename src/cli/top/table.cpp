#include "cli/top/table.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "cli/show/speeds.hpp"
#include "cli/show/text.hpp"
#include "wire/speeds.hpp"

namespace bellows::cli::top {
namespace {

constexpr std::string_view kRow = "{:<{}}  {:<10} {:>5} {:>6} {:>6} {:>10} {:>9} {:>7} {:>8}  {}\n";

std::string row_of(const Listing& listing, std::size_t width) {
  const wire::JobSummary summary = listing.summary.value_or(wire::JobSummary());
  const wire::Speeds& speeds = summary.speeds();
  const auto count = [](bool is_known, std::uint32_t nodes) {
    return is_known ? std::to_string(nodes) : "-";
  };
  return fmt::format(
      kRow, listing.owner.empty() ? "-" : as_plain_text(listing.owner), width, listing.state,
      count(listing.summary.has_value(), summary.nodes()),
      count(listing.summary.has_value(), summary.extras()),
      count(summary.has_returnable(), summary.returnable().fewest()),
      speeds.has_now() ? percent_text(wire::efficiency_of(speeds.now())) : "-",
      speeds.has_last_grow() ? fmt::format("{:.3g}x", wire::speedup_of(speeds.last_grow())) : "-",
      count(summary.has_returnable(), summary.returnable().within_30_s()),
      count(summary.has_returnable(), summary.returnable().within_120_s()),
      as_plain_text(listing.job));
}

std::string total_of(const std::vector<Listing>& listings) {
  std::uint64_t nodes = 0;
  std::uint64_t within_30_s = 0;
  std::uint64_t within_120_s = 0;
  for (const Listing& listing : listings) {
    if (!listing.summary) continue;
    nodes += listing.summary->nodes();
    within_30_s += listing.summary->returnable().within_30_s();
    within_120_s += listing.summary->returnable().within_120_s();
  }
  return fmt::format("{} on {}; {} could be returned in 30 s, and {} in 120 s",
                     counted(listings.size(), "job"), counted(nodes, "node"), within_30_s,
                     within_120_s);
}

}  // namespace

std::string table_of(const std::vector<Listing>& listings) {
  if (listings.empty()) return "no job is to be seen; `bellows top --help` says where it looks";
  std::size_t width = std::string_view("OWNER").size();
  for (const Listing& listing : listings) width = std::max(width, listing.owner.size());
  std::string table = fmt::format(kRow, "OWNER", width, "STATE", "NODES", "EXTRAS", "FEWEST",
                                  "EFFICIENCY", "LAST GROW", "IN 30 S", "IN 120 S", "JOB");
  for (const Listing& listing : listings) table += row_of(listing, width);
  return table + "\n" + total_of(listings);
}

Json json_of(const Listing& listing) {
  const wire::JobSummary summary = listing.summary.value_or(wire::JobSummary());
  const auto figure = [](bool is_known, auto value) { return is_known ? Json(value) : Json(); };
  const bool is_live = listing.summary.has_value();
  Json json{
      {"job", listing.job},
      {"owner", text_or_null(listing.owner)},
      {"state", listing.state},
      {"age_s", figure(listing.age_s.has_value(), listing.age_s.value_or(0))},
      {"step", figure(is_live, summary.step())},
      {"nodes", figure(is_live, summary.nodes())},
      {"extras", figure(is_live, summary.extras())},
      {"leaving", figure(is_live, summary.leaving())},
      {"fewest", figure(summary.has_returnable(), summary.returnable().fewest())},
      {"within_30_s", figure(summary.has_returnable(), summary.returnable().within_30_s())},
      {"within_120_s", figure(summary.has_returnable(), summary.returnable().within_120_s())}};
  json.update(speeds_json(summary.speeds()));
  return json;
}

}  // namespace bellows::cli::top
