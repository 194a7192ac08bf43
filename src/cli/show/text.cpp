#include "cli/show/text.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <tuple>
#include <vector>

#include "base/check.hpp"
#include "cli/show/speeds.hpp"

namespace bellows::cli {
namespace {

constexpr std::size_t kBarCells = 16;

std::string bar(double fraction) {
  const auto filled = static_cast<std::size_t>(std::clamp(fraction, 0.0, 1.0) * kBarCells);
  return fmt::format("[{:<{}}]", std::string(filled, '#'), kBarCells);
}

std::string steps_text(const wire::JobStatus& status) {
  if (status.expected_steps() == 0) return fmt::format("step {}", status.step());
  return fmt::format("step {}/{}", status.step(), status.expected_steps());
}

std::optional<Seconds> time_left(const wire::JobStatus& status) {
  const bool known = status.state() == wire::RUNNING && status.step_s() > 0 &&
                     status.expected_steps() > status.step();
  if (!known) return std::nullopt;
  return static_cast<double>(status.expected_steps() - status.step()) * status.step_s();
}

std::string summary_lines(const wire::JobStatus& status, const wire::Speeds& speeds) {
  std::string page = fmt::format("state        {}\n", state_name(status.state()));
  const auto row = [&page](std::string_view label, const std::string& text) {
    page += fmt::format("{:<12} {}\n", label, text);
  };
  if (!status.outcome().empty()) {
    row(status.state() == wire::FINISHED ? "digest" : "why", status.outcome());
  }
  std::string progress = steps_text(status);
  if (status.step_s() > 0) progress += fmt::format(", {} each", duration_text(status.step_s()));
  if (const auto left = time_left(status)) progress += ", " + duration_text(*left) + " left";
  row("progress", progress);
  if (speeds.has_now()) row("efficiency", efficiency_text(speeds.now()));
  if (speeds.has_last_grow()) row("last grow", grow_text(speeds.last_grow()));
  row("saved",
      fmt::format("step {}{}{}", status.saved_step(),
                  status.has_save_age_s() ? ", " + duration_text(status.save_age_s()) + " old" : "",
                  status.exposed() ? ", EXPOSED: one loss could take the save" : ""));
  const Seconds took = status.checkpoint_s();
  row("checkpoint", fmt::format("step {}{}", status.checkpoint_step(),
                                took > 0 ? ", which took " + duration_text(took) : ""));
  for (const std::string& sentence : status.late()) row("LATE", sentence);
  if (status.has_bottleneck()) row("BOUND", status.bottleneck().why());
  row("layout", std::to_string(status.layout()));
  if (!status.coordinator().empty()) row("coordinator", status.coordinator());
  if (status.ledger_away() && status.state() != wire::STARTING) {
    row("ledger", "away: resizes and recoveries wait for it");
  }
  for (const wire::ResizeStatus& resize : status.resizes()) {
    row(fmt::format("resize {}", resize.id()), resize_text(resize));
  }
  return page;
}

// The costliest first, and only so many that the nodes still fit on a screen.
std::string phase_table(const wire::JobStatus& status) {
  constexpr std::size_t kMostRows = 8;
  std::vector<wire::PhaseStatus> phases(status.phases().begin(), status.phases().end());
  std::ranges::stable_sort(phases, std::greater(), &wire::PhaseStatus::seconds);
  const std::size_t hidden = phases.size() - std::min(phases.size(), kMostRows);
  phases.resize(phases.size() - hidden);
  std::size_t width = 5;
  for (const auto& phase : phases) width = std::max(width, phase.name().size());

  constexpr std::string_view kRow = "{:<{}}  {:>8} {:>8} {:>8} {:>10} {:>8}\n";
  std::string table =
      fmt::format(kRow, "PHASE", width, "STEPS", "EACH", "IN ALL", "COMPUTING", "WAITING");
  for (const wire::PhaseStatus& phase : phases) {
    table += fmt::format(kRow, phase.name(), width, phase.steps(),
                         duration_text(phase.seconds() / static_cast<double>(phase.steps())),
                         duration_text(phase.seconds()), duration_text(phase.computing_s()),
                         duration_text(phase.seconds() - phase.computing_s()));
  }
  return hidden == 0 ? table : table + fmt::format("and {} more, which --json lists\n", hidden);
}

// Leavers first, then the slowest: these are the nodes that an operator looks for.
std::string node_table(const wire::JobStatus& status, std::size_t max_nodes) {
  std::vector<wire::NodeStatus> nodes(status.nodes().begin(), status.nodes().end());
  std::ranges::stable_sort(nodes, std::less(), [](const wire::NodeStatus& node) {
    return std::tuple(!node.has_deadline(), node.deadline(), -node.busy_s());
  });
  const std::size_t hidden = nodes.size() - std::min(nodes.size(), max_nodes);
  nodes.resize(nodes.size() - hidden);
  std::size_t width = 4;
  for (const auto& node : nodes) width = std::max(width, node.info().name().size());

  constexpr std::string_view kRow = "{:<{}}  {:<8} {:>6} {:>8} {:>10} {:>9} {:>8}  {}{}\n";
  std::string table = fmt::format(kRow, "NODE", width, "STATE", "TILES", "BUSY", "MEMORY",
                                  "DEADLINE", "PID", "HOST", "");
  for (const wire::NodeStatus& node : nodes) {
    const Seconds left = std::max(0.0, node.deadline() - status.now());
    table += fmt::format(kRow, node.info().name(), width, node.state(), node.tiles(),
                         node.busy_s() > 0 ? duration_text(node.busy_s()) : "-",
                         node.memory_bytes() > 0 ? bytes_text(node.memory_bytes()) : "-",
                         node.has_deadline() ? duration_text(left) : "-", node.info().pid(),
                         node.info().host(), node.info().preemptible() ? "  (extra)" : "");
  }
  return hidden == 0 ? table : table + fmt::format("and {} more\n", hidden);
}

}  // namespace

std::string duration_text(Seconds duration) {
  if (duration < 0.01) return fmt::format("{:.1f} ms", duration * 1000);
  if (duration < 1) return fmt::format("{:.0f} ms", duration * 1000);
  if (duration < 60) return fmt::format("{:.1f} s", duration);
  const long seconds = std::lround(duration);
  if (seconds < 3600) return fmt::format("{}m {:02}s", seconds / 60, seconds % 60);
  return fmt::format("{}h {:02}m", seconds / 3600, seconds / 60 % 60);
}

std::string bytes_text(std::uint64_t bytes) {
  if (bytes < 1024) return fmt::format("{} B", bytes);
  double size = static_cast<double>(bytes) / 1024;
  const char* prefix = "KMGTPE";
  for (; size >= 1024; size /= 1024) ++prefix;
  return fmt::format("{:.1f} {}iB", size, *prefix);
}

std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string state_name(wire::JobState state) {
  std::string name = wire::JobState_Name(state);
  for (char& letter : name) letter = static_cast<char>(std::tolower(letter));
  return name;
}

std::string as_plain_text(std::string_view text) {
  std::string escaped = fmt::format("{:?}", text);
  return escaped.size() == text.size() + 2 ? std::string(text) : escaped;
}

std::string resize_text(const wire::ResizeStatus& resize) {
  std::string text = fmt::format("{} to {}, ", resize.from(), counted(resize.to(), "node"));
  if (resize.bytes_done() >= resize.bytes()) return text + resize.phase();
  text += fmt::format("{}% of {}", resize.bytes_done() * 100 / resize.bytes(),
                      bytes_text(resize.bytes()));
  if (resize.seconds_left() > 0) text += ", " + duration_text(resize.seconds_left()) + " left";
  return text;
}

std::string progress_line(const wire::JobStatus& status, bool with_bar) {
  std::vector<std::string> parts{steps_text(status)};
  if (with_bar && status.expected_steps() > 0) {
    const auto done = static_cast<double>(status.step());
    parts[0] = bar(done / static_cast<double>(status.expected_steps())) + " " + parts[0];
  }
  if (status.state() != wire::RUNNING) parts.push_back(state_name(status.state()));
  const auto owners = std::ranges::count_if(status.nodes(), &wire::NodeStatus::tiles);
  parts.push_back(counted(owners > 0 ? owners : status.nodes_size(), "node"));
  parts.push_back(fmt::format("saved {}", status.saved_step()));
  if (const auto left = time_left(status)) parts.push_back(duration_text(*left) + " left");
  if (status.exposed()) parts.emplace_back("exposed");
  if (status.ledger_away()) parts.emplace_back("ledger away");
  if (!status.resizes().empty()) parts.push_back("resizing " + resize_text(status.resizes(0)));
  return fmt::format("{}", fmt::join(parts, " | "));
}

std::string status_page(const wire::JobStatus& status, std::size_t max_nodes,
                        const wire::Speeds& speeds, const std::string& values_table) {
  std::string page = summary_lines(status, speeds);
  if (!values_table.empty()) page += "\n" + values_table;
  if (!status.phases().empty()) page += "\n" + phase_table(status);
  if (!status.nodes().empty()) page += "\n" + node_table(status, max_nodes);
  return page;
}

std::optional<std::string> event_line(const wire::Event& event) {
  const std::string& kind = event.event();
  if (kind == "output") return event.text();
  if (kind == "superseded") {
    return fmt::format(
        "warning: the output after step {} came out differently when it was computed again, and "
        "what follows takes its place",
        event.step());
  }
  if (kind == "warning" || kind == "last_copy") return "warning: " + event.why();
  if (kind == "released") return event.node() + " is released";
  if (kind == "sick")
    return fmt::format("{} is sick, and is retired: {}", event.node(), event.why());
  if (kind == "refused") return fmt::format("{} was refused: {}", event.node(), event.why());
  if (kind == "fault") return fmt::format("on {}, {}", event.node(), event.why());
  if (kind == "set_aside")
    return event.node() + " is set aside while another node tries its kernel";
  if (kind == "lost") return event.node() + " is lost";
  if (kind == "exposed")
    return "warning: some tiles have only one copy until the job saves on two nodes";
  if (kind == "resize_begin") {
    return fmt::format("resize {} begins: {} to {}, moving {}", event.resize(), event.from(),
                       counted(event.to(), "node"), bytes_text(event.bytes()));
  }
  if (kind == "resize_commit") {
    return fmt::format("resize {} committed at step {}", event.resize(), event.step());
  }
  if (kind == "resize_abort") {
    return fmt::format("resize {} aborted: {}", event.resize(), event.why());
  }
  if (kind == "rollback") {
    return fmt::format("going on from step {} ({})", event.step(), event.source());
  }
  return std::nullopt;
}

bool or_warn(const std::function<void()>& action) try {
  action();
  return true;
} catch (const std::exception& error) {
  // Most actions are tried again several times a second, and a few of them in turn.
  constexpr std::size_t kRemembered = 4;
  static std::deque<std::string> told;
  if (std::ranges::count(told, error.what()) > 0) return false;
  if (told.size() == kRemembered) told.pop_front();
  print_line("warning: " + told.emplace_back(error.what()));
  return false;
}

}  // namespace bellows::cli
