#include "cli/show/values.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"
#include "cli/show/text.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::cli {

LatestValues latest_values(store::Disk& job) try {
  LatestValues values = store::summarise(job).values;
  std::ranges::sort(values, {}, &store::LatestValue::name);
  return values;
} catch (const Error&) {
  return {};
}

Json values_json(const LatestValues& values) {
  Json all = Json::object();
  for (const store::LatestValue& one : values)
    all[one.name] = {{"step", one.step}, {"value", Json::parse(store::json_number(one.value()))}};
  return all;
}

std::string values_table(const LatestValues& values) {
  std::string table;
  for (const store::LatestValue& one : values)
    table += fmt::format("{:>14.7g}  {:>10}  {}\n", one.value(), one.step, as_plain_text(one.name));
  return table.empty() ? "" : fmt::format("{:>14}  {:>10}  SERIES\n{}", "LATEST", "AT STEP", table);
}

}  // namespace bellows::cli
