#include "cli/client/lost_end.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/clock.hpp"
#include "cli/client/mixture.hpp"
#include "store/checkpoint/checkpoints.hpp"
#include "store/history/history_reader.hpp"

namespace bellows::cli {
namespace {

wire::Event& add(std::vector<wire::Event>& events, const char* kind, Step step) {
  wire::Event& event = events.emplace_back();
  event.set_t(unix_seconds());
  event.set_event(kind);
  event.set_step(step);
  return event;
}

/// The last superstep whose output a checkpoint counts on.
Step last_step_owed(const Job& job) {
  const auto listing = store::Checkpoints(job.disk).list();
  if (!listing.failures.empty()) throw Error("{}", listing.failures.begin()->second);
  Step owed = 0;
  for (const wire::Manifest& manifest : listing.manifests) {
    if (manifest.cursor().amendments() == job.settings.amendments())
      owed = std::max(owed, manifest.told_step());
  }
  return owed;
}

}  // namespace

std::string give_up_lost_end(const Job& job) {
  if (!find_gap_in_history(job)) return "";
  std::vector<wire::Event> events;
  if (lacks_amendment(job)) {
    wire::Event& amended = add(events, "amended", job.settings.amended_step());
    amended.set_amendments(job.settings.amendments());
    amended.set_text(fmt::format("{}", fmt::join(job.settings.command(), " ")));
  }
  const Step owed = last_step_owed(job);
  std::string what = "the history has lost its end";
  if (owed > 0) what += fmt::format(", and may lack output up to step {}", owed);
  add(events, "events_lost", owed).set_why(what);
  skip_lost_terms(job);
  const auto history = job.open_history();
  // An earlier program's end must not come to stand after the amendment.
  if (const auto last = job.final_status()) history->write_final_status(*last);
  history->append(events, true);
  return what;
}

std::optional<wire::JobStatus> find_lost_verdict(const Job& job) {
  if (job.final_status()) return std::nullopt;
  auto end = store::end_in_history(*job.disk);
  if (!end || !is_over(*end)) return std::nullopt;
  // That may be an earlier program's end, and an older Bellows could not read our status.
  if (end->state() == wire::FINISHED &&
      (!job.is_of_this_format() || job.has_untold_amendment() || lacks_amendment(job)))
    return std::nullopt;
  end->set_term(job.last_term());
  return job.final_status() ? std::nullopt : end;  // It may have ended only now.
}

}  // namespace bellows::cli
