#include "cli/show/json.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "cli/show/text.hpp"

namespace bellows::cli {
namespace {

Json resize_json(const wire::ResizeStatus& resize) {
  return {{"id", resize.id()},
          {"from", resize.from()},
          {"to", resize.to()},
          {"phase", resize.phase()},
          {"bytes", resize.bytes()},
          {"bytes_done", resize.bytes_done()},
          {"seconds_left", resize.seconds_left()}};
}

Json node_json(const wire::NodeStatus& node, Seconds now) {
  return {{"name", node.info().name()},
          {"state", node.state()},
          {"extra", node.info().preemptible()},
          {"pid", node.info().pid()},
          {"host", node.info().host()},
          {"tiles", node.tiles()},
          {"rack", node.info().rack()},
          {"address", node.info().address()},
          {"threads", node.info().threads()},
          {"busy_s", node.busy_s()},
          {"memory_bytes", node.memory_bytes()},
          {"deadline_in_s", node.has_deadline() ? Json(node.deadline() - now) : Json()}};
}

Json phase_json(const wire::PhaseStatus& phase) {
  return {{"name", phase.name()},
          {"steps", phase.steps()},
          {"seconds", phase.seconds()},
          {"computing_s", phase.computing_s()},
          {"waiting_s", phase.seconds() - phase.computing_s()}};
}

Json names_of(const google::protobuf::RepeatedField<std::uint32_t>& indices,
              const wire::JobStatus& status) {
  Json names = Json::array();
  for (const std::uint32_t index : indices) {
    if (index >= static_cast<std::uint32_t>(status.nodes_size())) {
      throw Error("layout {} names a node that the job does not list", status.layout());
    }
    names.push_back(status.nodes(static_cast<int>(index)).info().name());
  }
  return names;
}

}  // namespace

Json text_or_null(const std::string& text) {
  return text.empty() ? Json() : Json(text);
}

Json status_json(const wire::JobStatus& status) {
  Json resizes = Json::array();
  for (const wire::ResizeStatus& resize : status.resizes()) resizes.push_back(resize_json(resize));
  Json nodes = Json::array();
  for (const auto& node : status.nodes()) nodes.push_back(node_json(node, status.now()));
  Json phases = Json::array();
  for (const auto& phase : status.phases()) phases.push_back(phase_json(phase));
  return {{"state", state_name(status.state())},
          {"step", status.step()},
          {"saved_step", status.saved_step()},
          {"save_age_s", status.has_save_age_s() ? Json(status.save_age_s()) : Json()},
          {"checkpoint_step", status.checkpoint_step()},
          {"checkpoint_s", status.checkpoint_s()},
          {"late", std::vector<std::string>(status.late().begin(), status.late().end())},
          {"bottleneck", status.has_bottleneck()
                             ? Json{{"tile", status.bottleneck().tile()},
                                    {"seconds", status.bottleneck().seconds()},
                                    {"useful_threads", status.bottleneck().useful_threads()}}
                             : Json()},
          {"layout", status.layout()},
          {"coordinator", text_or_null(status.coordinator())},
          {"resize", resizes.empty() ? Json() : resizes.front()},
          {"resizes", resizes},
          {"nodes", nodes},
          {"phases", phases},
          {"term", status.term()},
          {"step_s", status.step_s()},
          {"expected_steps", status.expected_steps()},
          {"exposed", status.exposed()},
          {"ledger_away", status.ledger_away()},
          {"outcome", text_or_null(status.outcome())}};
}

Json layout_json(const wire::JobStatus& status) {
  Json holders = Json::array();
  for (const auto& tile : status.holders()) holders.push_back(names_of(tile.nodes(), status));
  // Before the first save nobody holds one.
  while (std::ssize(holders) < status.owners_size()) holders.push_back(Json::array());
  // Nor does anybody once a job that failed has put it on disk.
  const bool is_held =
      std::ranges::any_of(status.holders(), [](const auto& tile) { return tile.nodes_size() > 0; });
  const bool is_given_up = status.state() == wire::FAILED && !is_held;
  return {{"layout", status.layout()},
          {"owners", names_of(status.owners(), status)},
          {"saved_step", is_given_up ? 0 : status.saved_step()},
          {"holders", holders}};
}

void print_json(const Json& json) {
  print_line(json.dump(-1, ' ', false, Json::error_handler_t::replace));
}

}  // namespace bellows::cli
