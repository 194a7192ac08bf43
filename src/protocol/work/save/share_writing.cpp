#include "protocol/work/save/share_writing.hpp"

#include <set>

#include "protocol/core/disk_patience.hpp"
#include "protocol/core/writings.hpp"
#include "protocol/work/save/part_writing.hpp"

namespace bellows::protocol {

using Report = wire::PartReport;

void ShareWriting::follow(const wire::CheckpointOrder& order) {
  const auto& assembly = order.assembly();
  std::set<std::uint64_t> mine;
  for (int index = 0; index < assembly.shares_size(); ++index) {
    if (assembly.shares(index).node() != context_.self()) continue;
    const auto id = *mine.insert(share_id(assembly, index)).first;
    const auto [entry, is_new] = shares_.try_emplace(id, context_.world());
    if (!is_new) continue;
    file_ = assembly.file();
    const store::Assembler::Share which{static_cast<std::uint64_t>(index),
                                        static_cast<std::uint64_t>(assembly.shares_size())};
    entry->second.report.set_part(id);
    entry->second.tools =
        std::make_shared<Tools>(Tools{parts_of(context_, order),
                                      {context_.config().job_disk,
                                       file_,
                                       {context_.settings().schema(), order.snapshot()},
                                       {assembly.offsets().begin(), assembly.offsets().end()},
                                       which}});
    write_piece(entry->second);
  }
  if (std::erase_if(shares_, [&](const auto& entry) { return !mine.contains(entry.first); }) > 0)
    report();
}

void ShareWriting::advance() {
  for (auto& [id, share] : shares_) {
    if (!disk_hangs(context_, share.busy_since)) continue;
    set_state(share, Report::SLOW,
              fmt::format("the disk has not answered for {:.0f} s", hang_time(context_)));
  }
}

void ShareWriting::write_piece(Share& share) {
  share.busy_since = context_.now();
  const auto work = [tools = share.tools] {
    if (!tools->cells) tools->cells = store::cells_in(tools->parts.open());
    tools->assembler.write(tools->cells);
    return tools->assembler.is_done();
  };
  use_disk(context_, share.tasks, "assemble", work, [this, &share](Result<bool> is_done) {
    share.busy_since = kNever;
    if (!is_done.value)
      return set_state(share, is_done.is_damage ? Report::SPOILT : Report::FAILED, is_done.error);
    set_state(share, *is_done.value ? Report::WRITTEN : Report::BUSY, "");
    if (!*is_done.value) write_piece(share);
  });
}

void ShareWriting::set_state(Share& share, Report::State state, const std::string& trouble) {
  if (share.report.state() == state) return;
  share.report.set_state(state);
  share.report.set_trouble(trouble);
  report();
}

void ShareWriting::report() {
  std::vector<Report> reports;
  reports.reserve(shares_.size());
  for (const auto& [id, share] : shares_) reports.push_back(share.report);
  report_parts(context_, file_, std::move(reports));
}

}  // namespace bellows::protocol
