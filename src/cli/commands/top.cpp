#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/commands/commands.hpp"
#include "cli/show/screen.hpp"
#include "cli/show/text.hpp"
#include "cli/top/search.hpp"
#include "cli/top/table.hpp"

namespace bellows::cli {
namespace {

constexpr Seconds kWatchGap = 2;

void print_jobs_json(const top::Search::Result& result) {
  Json jobs = Json::array();
  for (const top::Listing& listing : result.listings) jobs.push_back(top::json_of(listing));
  const Json all{{"jobs", jobs}, {"warnings", result.warnings}};
  // In ASCII, since some terminals also obey control characters beyond it.
  print_line(all.dump(-1, ' ', true, Json::error_handler_t::replace));
}

void print_jobs(const top::Search::Result& result, bool redraws) {
  print_page(top::table_of(result.listings), redraws);
  for (const std::string& warning : result.warnings) complain("warning: " + as_plain_text(warning));
}

}  // namespace

void show_top(const std::vector<std::string>& folders, bool json, bool watch) {
  top::Search search(folders);
  while (true) {
    const Seconds began = steady_seconds();
    const top::Search::Result result = search.run();
    json ? print_jobs_json(result) : print_jobs(result, watch);
    check_printed();
    if (!watch && result.has_missed_a_given_folder) throw Error("not every folder could be listed");
    if (!watch) return;
    sleep_for(std::max(0.0, began + kWatchGap - steady_seconds()));
  }
}

}  // namespace bellows::cli
