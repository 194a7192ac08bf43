#include "cli/report/report.hpp"

#include <cmath>

#include "cli/client/sighting.hpp"
#include "cli/client/summaries.hpp"
#include "cli/report/accounts.hpp"
#include "cli/report/layouts.hpp"
#include "cli/report/page.hpp"
#include "cli/report/series.hpp"
#include "cli/report/timeline.hpp"
#include "cli/show/json.hpp"
#include "cli/show/speeds.hpp"
#include "cli/show/text.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::cli::report {
namespace {

constexpr std::string_view kDataPlace = "DATA_GOES_HERE";

Seconds to_microseconds(Seconds time) {
  return std::round(time * 1e6) / 1e6;
}

/// Rows, since names would be most of the page. page/data.js gives the columns their names back.
Json stretches_json(const Timeline& timeline) {
  Json rows = Json::array();
  for (const Stretch& s : timeline.stretches()) {
    rows.push_back({to_microseconds(s.end - timeline.began()), s.last_step, s.supersteps,
                    to_microseconds(s.total_s), to_microseconds(s.longest_s), s.nodes, s.nodes_held,
                    s.bytes});
  }
  return rows;
}

Json events_json(const std::deque<wire::Event>& events) {
  Json list = Json::array();
  for (const wire::Event& event : events) list.push_back(Json::parse(store::event_json(event)));
  return list;
}

Json balance_json(const Balance& balance) {
  return {{"held", balance.held},
          {"added", balance.added},
          {"gained", balance.gained},
          {"givenBack", balance.given_back},
          {"computing", balance.computing},
          {"lostToResizes", balance.lost_to_resizes},
          {"lostToFaults", balance.lost_to_faults},
          {"overhead", balance.overhead}};
}

Json job_json(const Job& job) {
  CoordinatorClient coordinator(job);
  const Sighting sighting = look_at(job, coordinator);
  const Json status = status_json(sighting.status);
  const wire::Speeds speeds = last_summary(job).speeds();
  return {{"name", job.path.filename()},
          {"command", job.settings.command()},
          {"extent", job.settings.schema().extent()},
          {"tiles", job.settings.schema().tiles()},
          {"members", job.settings.schema().members()},
          {"state", state_name(sighting.status.state())},
          {"step", sighting.status.step()},
          {"phases", status["phases"]},
          {"efficiency", speeds.has_now() ? efficiency_text(speeds.now()) : ""},
          {"lastGrow", speeds.has_last_grow() ? grow_text(speeds.last_grow()) : ""},
          {"nodes", status["nodes"]},
          {"saveAge", status["save_age_s"]},
          {"outcome", sighting.note.empty() ? sighting.status.outcome() : sighting.note}};
}

Json gather(const Job& job, std::vector<std::string>& unread) {
  Json described = job_json(job);
  Accounts accounts;
  Timeline timeline;
  RecordedSeries series;
  store::HistoryReader(*job.disk).read_new_events([&](const wire::Event& event) {
    accounts.add(event);
    series.add(event);
    timeline.add(event, accounts.nodes_held());
  });
  return {{"job", std::move(described)},
          {"began", timeline.began()},
          {"duration", timeline.ended() - timeline.began()},
          {"balance", balance_json(accounts.balance())},
          {"stretches", stretches_json(timeline)},
          {"marks", events_json(timeline.marks())},
          {"marksDropped", timeline.marks_dropped()},
          {"output", events_json(timeline.output())},
          {"series", series.json()},
          {"layouts", layouts_json(*job.disk, unread)}};
}

/// Only a '<' can end a script element, and JSON has one only inside a string.
std::string fit_for_script(const Json& json) {
  std::string text;
  for (const char letter : json.dump(-1, ' ', false, Json::error_handler_t::replace)) {
    text += letter == '<' ? std::string_view("\\u003c") : std::string_view(&letter, 1);
  }
  return text;
}

}  // namespace

std::string page(const Job& job, std::vector<std::string>& unread) {
  std::string html(kPage);
  return html.replace(html.find(kDataPlace), kDataPlace.size(),
                      fit_for_script(gather(job, unread)));
}

}  // namespace bellows::cli::report
