#include "protocol/coordinator/record/stage.hpp"

#include "base/check.hpp"
#include "protocol/core/view.hpp"

namespace bellows::protocol {

Stage stage_of(const wire::Record& record, const wire::Order& order) {
  if (has_ended(record)) return Stage::kEnded;
  if (!order.has_cursor() || order.era() != record.era())
    return record.has_restore() ? Stage::kRestoring : Stage::kTakingStock;
  BELLOWS_CHECK(record.has_restore());  // No era gets a cursor before it has a layout.
  return record.restore().write_only() ? Stage::kWritingSave : Stage::kRunning;
}

Stopping stopping_of(const wire::Record& record, const wire::Order& order) {
  if (order.cursor().finished()) return Stopping::kFinished;
  if (record.suspending()) return Stopping::kSuspending;
  return record.has_halt() ? Stopping::kHalting : Stopping::kNo;
}

}  // namespace bellows::protocol
