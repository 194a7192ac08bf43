#include "cli/slurm/request.hpp"

#include <algorithm>
#include <initializer_list>
#include <iterator>
#include <limits>
#include <sstream>
#include <string_view>
#include <vector>

namespace bellows::cli::slurm {
namespace {

bool is_among(const std::string& word, std::initializer_list<std::string_view> words) {
  return std::ranges::count(words, word) > 0;
}

bool mentions(const std::string& text, std::initializer_list<std::string_view> words) {
  return std::ranges::any_of(words, [&](auto word) { return text.find(word) != text.npos; });
}

/// From "DAYS-HOURS:MINUTES:SECONDS", of which the first two may be missing.
std::optional<Seconds> parse_time(std::string text) {
  if (text.empty() || text.find_first_not_of("0123456789-:") != text.npos) return std::nullopt;
  std::ranges::replace_if(text, [](char letter) { return letter == '-' || letter == ':'; }, ' ');
  std::istringstream stream(text);
  std::vector<double> parts(std::istream_iterator<double>(stream), {});
  Seconds total = 0;
  for (const Seconds unit : {1, 60, 3600, 86400}) {
    if (parts.empty()) break;
    total += unit * parts.back();
    parts.pop_back();
  }
  return total;
}

/// A state that is not known here counts as alive, so that nothing is left in the queue unseen.
Request::Life life_in(const std::string& state) {
  using enum Request::Life;
  if (is_among(state, {"CG", "SO"})) return kEnding;
  if (is_among(state, {"F", "BF", "NF", "OOM"})) return kFailed;
  return is_among(state, {"CA", "CD", "DL", "PR", "RV", "TO"}) ? kEnded : kAlive;
}

Request::Need need_of(const std::string& state, const std::string& reason) {
  using enum Request::Need;
  if (reason == "JobHeldAdmin") return kPerson;
  if (is_among(state, {"RD", "RH", "SE"}) || mentions(reason, {"requeued", "JobHoldMaxRequeue"}))
    return kReplacement;
  // Limits on what all of a group's jobs use together pass as those jobs end.
  const bool is_barred =
      mentions(reason, {"Held", "Invalid", "NotAllowed", "Max", "QOSMin", "BadConstraints",
                        "ReservationDeleted", "JobArrayTaskLimit", "PartitionConfig",
                        "PartitionNodeLimit", "PartitionTimeLimit", "DependencyNeverSatisfied"});
  return is_barred ? kPerson : kTime;
}

}  // namespace

bool Request::awaits(const Request& other) const {
  const std::string named = "afterany:" + other.array_id();
  const std::string alone = "afterany:" + other.allocation;  // As a script names itself.
  return is_pending && mentions(dependency, {named + "_*", named + "(", alone + "("});
}

std::string node_name(const std::string& machine, const std::string& allocation) {
  return machine + "-" + allocation;
}

std::optional<Request> parse_request(const std::string& line) {
  std::istringstream fields(line);
  Request request;
  std::string state;
  std::string preempted_at;
  std::string machines;
  std::string limit;
  std::string used;
  fields >> request.id >> state >> preempted_at >> machines >> request.machine >> limit >> used;
  fields >> request.allocation >> std::ws;
  std::getline(fields, request.dependency, '|');
  std::getline(fields, request.reason, '|');
  if (!std::getline(fields, request.directory)) return std::nullopt;
  request.node = node_name(request.machine, request.allocation);
  request.life = life_in(state);
  request.is_pending = is_among(state, {"PD", "RD", "RF", "RH", "RQ", "SE"});
  if (request.is_pending) request.need = need_of(state, request.reason);
  request.is_preempted = !is_among(preempted_at, {"N/A", "None"});
  request.machines =
      std::max(1U, static_cast<std::uint32_t>(std::strtoul(machines.c_str(), nullptr, 10)));
  request.time_limit = parse_time(limit).value_or(std::numeric_limits<Seconds>::max());
  request.time_used = parse_time(used).value_or(0);
  return request;
}

}  // namespace bellows::cli::slurm
