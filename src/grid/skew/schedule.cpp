#include "grid/skew/schedule.hpp"

#include <algorithm>
#include <exception>
#include <map>
#include <utility>

#include "base/check.hpp"

namespace bellows::grid {
namespace {

constexpr std::size_t kMostTasks = 1 << 16;
/// To place or find one box, in comparisons of two.
constexpr std::uint64_t kWorkForABox = 16;

struct TooLarge : std::exception {};

Index floor_of(Index value, Index divisor) {
  return value / divisor - (value % divisor < 0 ? 1 : 0);
}

/// Calls `visit(n, part)` for each part of a box along one dimension, where part n lies between
/// `lower(n)` and `upper(n)`. Those are near `origin + n * pitch`, within `slack`.
template <class Lower, class Upper, class Visit>
void for_each_part(const Box& box, int d, Index origin, Index pitch, Index slack, Lower lower,
                   Upper upper, Visit visit) {
  const Index last = floor_of(box.upper[d] - origin + slack, pitch);
  for (Index n = floor_of(box.lower[d] - origin - slack, pitch); n <= last; ++n) {
    if (const Box part = slice(box, d, lower(n), upper(n)); !is_empty(part)) visit(n, part);
  }
}

}  // namespace

std::shared_ptr<const Schedule> Schedule::plan(const Skewing& skewing,
                                               std::span<const TileId> tiles,
                                               const Pattern& pattern,
                                               std::uint64_t most_work) try {
  return std::make_shared<const Schedule>(Schedule(skewing, tiles, pattern, most_work));
} catch (const TooLarge&) {
  return nullptr;
}

void Schedule::spend(std::uint64_t work) {
  if (work > work_left_ || tasks_.size() > kMostTasks) throw TooLarge();
  work_left_ -= work;
}

Schedule::Schedule(const Skewing& skewing, std::span<const TileId> tiles, const Pattern& pattern,
                   std::uint64_t most_work)
    : skewing_(skewing),
      tiling_(skewing.blueprint->tiling),
      tiles_(tiles.begin(), tiles.end()),
      pattern_(pattern),
      bounds_(box_of(tiles_.at(0))),
      work_left_(most_work) {
  BELLOWS_CHECK(pattern.band > 0 && pattern.planes > 0 && pattern.fronts > 0 && pattern.lanes > 0);
  pattern_.waist = std::max({pattern.waist, skewing.reach[1], Index{1}});
  // In its own planes a lane needs what its neighbours did a whole lag ago. Oblique reads come
  // nearer to their fronts.
  const Index nearer = skewing.is_oblique ? skewing.reach[2] : 0;
  lag_ = std::max(skewing.reach[2], nearer + pattern.planes);
  lead_ = (lag_ - nearer) / pattern.planes;

  spend(kWorkForABox * tiles_.size() * period());
  std::map<Index, std::uint32_t> columns;
  for (const TileId tile : tiles_) {
    columns[tiling_.position(tile)[0]];
    for (int d = 0; d < 3; ++d) {
      bounds_.lower[d] = std::min(bounds_.lower[d], tiling_.lower(tile)[d]);
      bounds_.upper[d] = std::max(bounds_.upper[d], tiling_.upper(tile)[d]);
    }
  }
  pattern_.lanes = std::min<std::uint32_t>(pattern.lanes, columns.size());
  for (std::size_t nth = 0; auto& [x, lane] : columns)
    lane = nth++ * pattern_.lanes / columns.size();
  std::vector<Insides> insides;
  for (const TileId tile : tiles_) {
    lane_of_.push_back(columns.at(tiling_.position(tile)[0]));
    insides.push_back(insides_of(tile));
  }
  for (const int level : {0, pattern.band}) {
    add_seams(level, insides);
    add_waves(level, true, insides);
    add_waves(level, false, insides);
  }
  connect();
}

Box Schedule::part_of(const Task& task, const Piece& piece, Index front) const {
  const Index from = task.z + front * pattern_.planes - piece.level * lag_;
  return slice(piece.box, 2, skewing_.snapped(2, from),
               skewing_.snapped(2, from + pattern_.planes));
}

template <class Visit>
void Schedule::for_each_around(TileId tile, const Triple& range, Visit visit) {
  const Triple at = tiling_.position(tile);
  widened({at, {at[0] + 1, at[1] + 1, at[2] + 1}}, range).for_each([&](Index i, Index j, Index k) {
    spend(kWorkForABox);
    Triple position{i, j, k};
    Triple shift{};
    for (int d = 0; d < 3; ++d) {
      const Index turns = floor_of(position[d], tiling_.counts()[d]);
      if (turns != 0 && !tiling_.periodic()[d]) return;
      position[d] -= turns * tiling_.counts()[d];
      shift[d] = turns * tiling_.extent()[d];
    }
    visit(tiling_.tile_at(position, tiling_.member(tile)), shift);
  });
}

std::optional<std::uint32_t> Schedule::place_of(TileId tile) const {
  const auto found = std::ranges::lower_bound(tiles_, tile);
  if (found == tiles_.end() || *found != tile) return std::nullopt;
  return found - tiles_.begin();
}

Schedule::Insides Schedule::insides_of(TileId tile) {
  const Box own = box_of(tile);
  Triple range{};
  for (int d = 0; d < 3; ++d) {
    const Index depth = (period() + 1) * skewing_.reach[d];
    range[d] = (depth + tiling_.thinnest(d) - 1) / tiling_.thinnest(d);
  }
  Region beyond;
  for_each_around(tile, range, [&](TileId other, const Triple& shift) {
    if (shift[1] != 0 || shift[2] != 0 || !place_of(other))
      beyond.push_back(moved(box_of(other), shift));
  });
  Insides insides;
  for (int reaches = 0; reaches <= period(); ++reaches) {
    Region near;
    for (const Box& box : beyond) {
      Box zone = widened(box, skewing_.reach, reaches);
      for (int d = 0; d < 3; ++d) {
        zone.lower[d] = skewing_.snapped(d, zone.lower[d]);
        zone.upper[d] = skewing_.snapped(d, zone.upper[d]);
      }
      if (!is_empty(zone = overlap(zone, own))) near.push_back(zone);
    }
    // The largest first, since they leave the fewest boxes.
    std::ranges::stable_sort(near, std::greater{}, &Box::cells);
    insides.push_back(without({own}, near));
    spend(kWorkForABox * (beyond.size() + near.size() * insides.back().size()));
  }
  return insides;
}

bool Schedule::has_foreign_neighbour(TileId tile) const {
  return std::ranges::any_of(skewing_.blueprint->sides, [&](const Offset& offset) {
    const auto other = tiling_.neighbour(tile, offset);
    return other && !place_of(*other);
  });
}

/// A tile that has faces for other nodes has a seam at every level, even one with no cells.
void Schedule::add_seams(int level, std::span<const Insides> insides) {
  for (int within = 0; within < pattern_.band; ++within) {
    for (std::uint32_t tile = 0; tile < tiles_.size(); ++tile) {
      std::vector<Piece> pieces;
      for (const Box& box : without({box_of(tiles_[tile])}, insides[tile][within + 1]))
        pieces.push_back({tile, 0, box});
      if (!pieces.empty() || has_foreign_neighbour(tiles_[tile]))
        tasks_.push_back({.level = level + within, .seam_of = tile, .lanes = {std::move(pieces)}});
    }
  }
}

/// A shell lies where a diamond that began a band earlier was narrowing.
void Schedule::add_waves(int level, bool are_shells, std::span<const Insides> insides) {
  const int band = pattern_.band;
  const int levels = are_shells ? band : 2 * band;
  const Index slope = skewing_.reach[1];
  const Index widest = pattern_.waist + 2 * slope * (band - 1);
  const Index pitch = widest + pattern_.waist;
  const Index depth = pattern_.fronts * pattern_.planes;
  const Index y = bounds_.lower[1] - widest / 2 + ((level > 0) + !are_shells) * (pitch / 2);
  std::map<Triple, std::vector<std::vector<Piece>>> found;  // By member, strip and chunk.
  for (int nth = 0; nth < levels; ++nth) {
    const Index inset = slope * (are_shells ? nth : nth < band ? band - 1 - nth : nth - band);
    const auto from = [&](Index n) { return skewing_.snapped(1, y + n * pitch + inset); };
    const auto to = [&](Index n) { return skewing_.snapped(1, y + n * pitch + widest - inset); };
    const Index z = bounds_.lower[2] - nth * lag_;
    const auto plane = [&](Index n) { return skewing_.snapped(2, z + n * depth); };
    const auto next_plane = [&](Index n) { return plane(n + 1); };
    for (std::uint32_t tile = 0; tile < tiles_.size(); ++tile) {
      const Region& inside = insides[tile][nth + 1];
      for (const Box& box : are_shells ? without(inside, insides[tile][band + nth + 1]) : inside) {
        for_each_part(box, 1, y, pitch, pitch, from, to, [&](Index strip, const Box& part) {
          for_each_part(part, 2, z, depth, skewing_.reach[2], plane, next_plane,
                        [&](Index chunk, const Box& piece) {
                          spend(2 * kWorkForABox);
                          if (found.size() > kMostTasks) throw TooLarge();
                          auto& lanes = found[{tiling_.member(tiles_[tile]), strip, chunk}];
                          lanes.resize(pattern_.lanes);
                          lanes[lane_of_[tile]].push_back({tile, nth, piece});
                        });
        });
      }
    }
  }
  for (auto& [place, lanes] : found) {
    const auto [member, strip, chunk] = place;
    tasks_.push_back({.level = level,
                      .levels = levels,
                      .z = bounds_.lower[2] + chunk * depth,
                      .continues = found.contains({member, strip, chunk - 1}),
                      .lanes = std::move(lanes)});
  }
}

/// A piece follows all within its reach at the level before. Those have computed what it reads, and
/// have read what it overwrites.
void Schedule::connect() {
  struct Placed {
    std::uint32_t task = 0;
    int level = 0;  ///< Within the task's period, or beyond it.
    Box box;
  };
  std::vector<std::vector<Placed>> at(tiles_.size() * period());  // By tile, and then by level.
  for (std::uint32_t task = 0; task < tasks_.size(); ++task) {
    for (const auto& lane : tasks_[task].lanes) {
      for (const Piece& piece : lane) {
        const int level = tasks_[task].level + piece.level;
        at[piece.tile * period() + level % period()].push_back({task, level, piece.box});
      }
    }
  }
  const auto link = [&](std::uint32_t early, int its_level, std::uint32_t late, int level) {
    BELLOWS_CHECK(its_level + 1 >= level);
    const Successor next{late, static_cast<std::uint32_t>((its_level + 1 - level) / period())};
    auto& successors = tasks_[early].successors;
    spend(1 + successors.size() / 8);
    if (next != Successor{early, 0} && std::ranges::find(successors, next) == successors.end())
      successors.push_back(next);
  };
  for (std::uint32_t tile = 0; tile < tiles_.size(); ++tile) {
    for_each_around(tiles_[tile], {1, 1, 1}, [&](TileId other, const Triple& shift) {
      const auto place = place_of(other);
      for (int level = 0; place && level < period(); ++level) {
        for (const Placed& early : at[*place * period() + level]) {
          const Box felt = widened(moved(early.box, shift), skewing_.reach);
          const auto& later = at[tile * period() + (level + 1) % period()];
          spend(1 + later.size());
          for (const Placed& late : later) {
            if (!is_empty(overlap(felt, late.box)))
              link(early.task, early.level, late.task, late.level);
          }
        }
      }
    });
  }
  std::map<std::uint32_t, std::vector<std::uint32_t>> seams;
  for (std::uint32_t task = 0; task < tasks_.size(); ++task) {
    if (tasks_[task].seam_of) seams[*tasks_[task].seam_of].push_back(task);
  }
  for (const auto& [tile, own] : seams) {
    for (std::size_t nth = 0; std::cmp_equal(own.size(), period()) && nth < own.size(); ++nth) {
      const std::uint32_t next = own[(nth + 1) % own.size()];
      link(own[nth], tasks_[own[nth]].level, next, tasks_[next].level);
    }
  }
}

}  // namespace bellows::grid
