#pragma once

#include <memory>

#include "grid/engine.hpp"
#include "protocol/carrier.hpp"
#include "protocol/channels.hpp"
#include "protocol/core/news_reader.hpp"
#include "store/disk/disk.hpp"
#include "store/shelf/shelf.hpp"
#include "store/snapshot/assembler.hpp"
#include "wire/job.pb.h"

namespace bellows::protocol {

/// Whether supersteps are skewed, where the program allows it. No result depends on that.
enum class Skew : std::uint8_t {
  kIfFaster,
  kNever,
  kAlways,  ///< For tests: in small boxes, and differently in each stretch.
};

struct NodeConfig {
  wire::Settings settings;
  wire::NodeInfo info;
  std::shared_ptr<const grid::Engine> engine;
  std::shared_ptr<store::Disk> job_disk;
  std::shared_ptr<store::Shelf> shelf;
  std::shared_ptr<Carrier> carrier;
  std::shared_ptr<NewsReader> news_reader = std::make_shared<NewsReader>();
  store::Format snapshot_format;
  /// The term whose final status its process found when it was started, or zero. If a user or a
  /// fault stops the job in a later one, this node must not undo that.
  std::uint64_t resumes_term = 0;
  /// Nor may it if a user has suspended the stopped job more often than that status told.
  std::uint64_t resumes_holds = 0;
  /// An earlier incarnation of its process was counted as lost.
  bool is_rejoining = false;
  /// As in that incarnation's Outcome.
  bool may_be_missed = false;
  /// How long its process had run before this incarnation, loading the program included.
  Seconds age_s = 0;
  Skew skew = Skew::kIfFaster;
  /// For the simulator, whose supersteps are seldom short enough: orders are open whenever they may
  /// be. That can be slower. See journal/open-orders.md.
  bool opens_regardless = false;
  std::shared_ptr<Channels> channels;  ///< If null, all faces go as messages.
};

}  // namespace bellows::protocol
