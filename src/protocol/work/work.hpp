#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/bulk/receiver.hpp"
#include "protocol/bulk/sender.hpp"
#include "protocol/core/gauges.hpp"
#include "protocol/work/agenda.hpp"
#include "protocol/work/allowance.hpp"
#include "protocol/work/audit/audit_samples.hpp"
#include "protocol/work/audit/fingerprints.hpp"
#include "protocol/work/audit/judge.hpp"
#include "protocol/work/audit/rechecks.hpp"
#include "protocol/work/move/feeds.hpp"
#include "protocol/work/move/shadows.hpp"
#include "protocol/work/save/copies.hpp"
#include "protocol/work/save/disk_witness.hpp"
#include "protocol/work/save/link_test.hpp"
#include "protocol/work/save/restore.hpp"
#include "protocol/work/save/saves.hpp"
#include "protocol/work/save/scrubber.hpp"
#include "protocol/work/tiles/inbox.hpp"
#include "protocol/work/tiles/outbox.hpp"
#include "protocol/work/tiles/replicas.hpp"
#include "protocol/work/tiles/share.hpp"

namespace bellows::protocol {

/// All that a node does with tiles in one era. A recovery keeps only what this is given.
class Work : private Replicas::Rules {
 public:
  Work(Context& context, Copies& copies, DiskWork::Checkpoint& checkpoint,
       AuditSamples::Kept& audit_sample, Fingerprints::Kept& fingerprints);

  std::uint64_t era() const { return era_; }

  void receive(const wire::Peer& from, wire::Message message);

  void chunks_lost(NodeId to) { sender_.chunks_lost(to); }

  /// Returns this node's tally, if it has changed.
  std::optional<wire::Tally> advance();

  void fill(NodeGauges& gauges) const;
  bool awaits_copies(Cut cut) const { return saves_.awaits_copies(cut); }

 private:
  std::optional<Run> next_run(const Replica& replica) const override;
  Seconds earliest_start(const Replica& replica, const Run& run) const override {
    return agenda_.earliest_start(replica, run);
  }
  void computed(const Replica& replica, Computed computed) override;
  void threw(TileId tile, const Run& run, const grid::Thrown& error) override;
  std::optional<Seconds> taken_s() const override { return allowance_.taken_if_bounded(); }
  void reached_horizon(const Replica& replica) override { saves_.pin_if_wanted(replica); }
  void gave(std::vector<grid::Face> faces) override { route(std::move(faces), true); }
  void hashed(const Dataflow::Hashed& hashed) override;
  void sent(std::uint64_t bytes) override;
  void ended(OpenStretch::Outcome outcome) override;
  void summed(Step step, const Sums& sums) override { share_.add(step, sums); }
  void failed(TileId tile, Step step, const grid::Thrown& error) override;

  void follow_record_and_order();
  void follow_cursor(bool new_view);
  void follow_brake();
  void forget_cursors_from(Step step);
  void follow_plan();
  bool is_at_rest() const;
  void lend_tiles();
  std::vector<Probe> probes() const;
  void follow_loop();
  void begin_open_stretch();
  void take_stock();
  void restore();
  void start_step();
  void set_layout(std::shared_ptr<const wire::Layout> layout);
  void reserve_memory();
  void make_room(const std::function<void()>& then = nullptr);
  void make_room_for_seeds();
  void make_room_to_judge();
  bool is_computing() const;
  void move_bytes();

  void count(TileId tile, const Computed& computed);
  void receive(NodeId from, wire::Inputs& inputs);
  void learn(const wire::Cursor& cursor);
  void route(std::vector<grid::Face> faces, bool as_owner);
  void send_halos(std::vector<grid::Face> faces);
  void follow_channels();
  void deliver(const grid::Face& face);

  void weigh_lists();
  void report_reach();
  void report_costs();
  void report_idleness();
  std::optional<wire::Tally> tally();

  Context& context_;
  Copies& copies_;
  const std::uint64_t era_;
  Inbox inbox_;
  Outbox outbox_;
  Replicas replicas_;
  Receiver receiver_;
  Feeds feeds_;
  Shadows shadows_;
  Saves saves_;
  Scrubber scrubber_;
  DiskWitness witness_{context_};
  Restore restore_{context_, copies_, receiver_};
  AuditSamples audit_samples_;
  Fingerprints fingerprints_;
  Judge judge_{context_, receiver_};
  Rechecks rechecks_{context_, receiver_, copies_, audit_samples_,
                     [this] { return is_computing(); }};
  LinkTest link_test_{context_, receiver_};
  Sender sender_;
  Share share_;
  ComputeState compute_;
  std::shared_ptr<const Routes> routes_;  ///< Under its layout, if this node owns any tile there.
  Agenda agenda_{context_, compute_, replicas_, feeds_, shadows_, share_};
  Allowance allowance_{context_, replicas_};
  Tasks tasks_;

  std::shared_ptr<const View> seen_view_;
  std::pair<std::uint64_t, std::uint64_t> seen_order_;
  std::uint64_t reserved_bytes_ = 0;
  Seconds make_room_at_ = 0;  ///< Never, while it is being made.
  std::string spill_error_;
  bool is_view_put_off_ = false;  ///< It has a resize, which must wait until tiles can be recalled.
  bool owes_inventory_ = false;
  std::size_t totals_to_follow_ = 0;
  std::uint64_t census_ = 0;
  Seconds costs_reported_at_ = 0;
  std::uint64_t list_bytes_ = 0;  ///< Of owned tiles, unless it is trivial.
  std::uint64_t reported_list_bytes_ = 0;
  Seconds lists_weighed_at_ = -kNever;
  std::optional<wire::Tally> told_;
};

}  // namespace bellows::protocol
