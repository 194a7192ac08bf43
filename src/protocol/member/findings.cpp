#include "protocol/member/findings.hpp"

#include "grid/slip.hpp"
#include "protocol/core/deposits.hpp"
#include "store/disk/files.hpp"

namespace bellows::protocol {

void Findings::advance() {
  const Bytes bytes = finding();
  if (bytes == on_disk_ || !context_.due(next_try_)) return;
  next_try_ = kNever;
  const auto work = [disk = context_.config().job_disk, path = finding_path(context_.config()),
                     bytes] {
    if (bytes.empty()) return disk->remove(path);
    store::write_verified(*disk, path, "new", store::with_checksum(bytes, path));
  };
  tasks_.run(Pool::kCheckpoint, "deposit finding", {}, work, [this, bytes](auto result) {
    if (result.value) on_disk_ = bytes;
    next_try_ = context_.after(result.value ? 0 : tuning::kRetry);
  });
}

/// Empty if there is none.
Bytes Findings::finding() const {
  const auto& report = context_.report();
  const bool has_slip = report.has_fault() && grid::is_slip(report.fault().kind());
  if (!has_slip && !report.has_difference()) return {};
  wire::Finding finding;
  finding.set_node(context_.self());
  finding.set_name(context_.config().info.name());
  if (has_slip) *finding.mutable_slip() = report.fault();
  if (report.has_difference()) *finding.mutable_difference() = report.difference();
  return finding.SerializeAsString();
}

}  // namespace bellows::protocol
