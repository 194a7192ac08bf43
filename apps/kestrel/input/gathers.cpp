#include "input/gathers.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace kestrel {
namespace {

// A shot has its whole say from this share of the best shot's strength on.
constexpr double kWellHeard = 0.25;
// It has none if it has faded to this share of the best, as the model's wave may then never arrive.
constexpr double kHardlyHeard = 1e-3;
constexpr std::size_t kMostShotsNamed = 10;

/// Roughly the share of a direct wave's energy that its image in a free surface does not cancel.
double uncancelled(const Place& source, const Place& receiver, const Scheme& scheme) {
  if (!scheme.has_free_surface()) return 1;
  Place image = source;
  image.cell[2] = -source.cell[2];
  image.offset[2] = -source.offset[2];
  const double cells =
      std::sqrt(squared_distance(image, receiver)) - std::sqrt(squared_distance(source, receiver));
  const double radians = cells * scheme.radians_per_step(1) / scheme.typical_courant();
  return radians * radians / (1 + radians * radians);
}

}  // namespace

void Gathers::begin_shot(const Place& source) {
  gathers_.push_back({.source = source,
                      .strength = std::vector<double>(bands_.size()),
                      .observed = std::vector<Powers>(bands_.size()),
                      .cut = std::vector<Powers>(bands_.size())});
}

void Gathers::add(const Place& receiver, const Record::Reading& reading) {
  Gather& gather = gathers_.back();
  const double emphasis = bands_.front().emphasis(squared_distance(receiver, gather.source));
  if (emphasis == 0) return;
  ++gather.far_traces;
  if (reading.energy == 0) return;
  gather.has_two_places |= gather.traces > 0 && squared_distance(receiver, gather.receiver) > 0;
  gather.receiver = receiver;
  ++gather.traces;
  gather.energy += emphasis * reading.energy;
  gather.faded += emphasis * reading.faded_energy;
  gather.tapered += emphasis * reading.tapered_energy;
  for (std::size_t band = 0; band < bands_.size(); ++band) {
    gather.strength[band] +=
        emphasis * reading.faded_energy * uncancelled(gather.source, receiver, bands_[band]);
    for (int f = 0; f < kFrequencies; ++f) {
      gather.observed[band][f] += emphasis * std::norm(reading.spectra[band][f]);
      gather.cut[band][f] += emphasis * std::norm(reading.cuts[band][f]);
    }
  }
}

double Gathers::most_faded_share() const {
  double most = 0;
  for (const Gather& gather : gathers_) most = std::max(most, gather.share(gather.faded));
  return most;
}

// Each shot is scaled to the same energy, and with it its noise, the edges' echoes, and what its
// record lacks. So one that is heard only faintly must count for less.
void Gathers::weigh() {
  const double least = kHardlyHeard * most_faded_share();
  for (std::size_t band = 0; band < bands_.size(); ++band) {
    std::vector<double>& says = says_.emplace_back();
    for (const Gather& gather : gathers_)
      says.push_back(gather.share(gather.faded) >= least ? gather.share(gather.strength[band]) : 0);
    const double enough = kWellHeard * std::ranges::max(says);
    if (enough == 0) continue;
    for (double& say : says) say = std::min(1.0, say / enough);
    const double total = std::accumulate(says.begin(), says.end(), 0.0);
    for (double& say : says) say *= static_cast<double>(says.size()) / total;
  }
}

// With the weights of Misfit::fit().
double Gathers::misfit_of_taper(int band) const {
  double sum = 0;
  for (std::size_t shot = 0; shot < gathers_.size(); ++shot) {
    const Gather& gather = gathers_[shot];
    for (int f = 0; f < kFrequencies; ++f) {
      if (const double observed = gather.observed[band][f]; observed > 0)
        sum += says_[band][shot] * bands_[band].trust()[f] * gather.cut[band][f] / observed;
    }
  }
  return sum / static_cast<double>(kFrequencies * gathers_.size());
}

// By steps, since the C library's logarithm differs between processors.
std::optional<double> Gathers::arrival_time() const {
  const double most = most_faded_share();
  if (most == 0) return std::nullopt;
  const double kept = portable_exp(-2 * bands_.front().fading_per_step()).real();
  Index time = 0;
  for (double share = kept; share > most; ++time) share *= kept;
  return static_cast<double>(time);
}

double Gathers::tapered_share() const {
  double tapered = 0, faded = 0;
  for (const Gather& gather : gathers_) {
    tapered += gather.share(gather.tapered);
    faded += gather.share(gather.faded);
  }
  return faded > 0 ? tapered / faded : 1;
}

std::string Gathers::complaint() const {
  const auto best = std::ranges::max_element(gathers_, {}, &Gather::far_traces);
  if (best->far_traces == 0) return "has no receiver farther from its source than --min-offset";
  const auto shot = best - gathers_.begin();
  if (best->traces == best->far_traces) {
    return fmt::format(
        "has shots that are heard at one place only, such as shot {}, and those fit any model; "
        "give "
        "all traces of a shot the same source, or in a receiver's gather swap sources and "
        "receivers",
        shot);
  }
  return fmt::format(
      "has no shot with two traces of use: shot {} has {} of {}, and the others are dead, or "
      "noise, "
      "or end amid their main arrivals; give longer records, or only to model shots, --traces with "
      "--iterations 0",
      shot, best->traces, best->far_traces);
}

std::string Gathers::omissions() const {
  Index traces = 0, all = 0;
  std::vector<std::size_t> shots;
  for (std::size_t shot = 0; shot < gathers_.size(); ++shot) {
    const bool has_say = says_.front()[shot] > 0;
    all += gathers_[shot].far_traces;
    traces += gathers_[shot].far_traces - (has_say ? gathers_[shot].traces : 0);
    if (!has_say) shots.push_back(shot);
  }
  if (traces == 0 && shots.empty()) return {};
  std::string line = fmt::format("left out: {} of {} traces", traces, all);
  if (shots.empty()) return line;
  const char* const more = shots.size() > kMostShotsNamed ? ",..." : "";
  shots.resize(std::min(shots.size(), kMostShotsNamed));
  return line + fmt::format(", with all of shot {}{}", fmt::join(shots, ","), more);
}

}  // namespace kestrel
