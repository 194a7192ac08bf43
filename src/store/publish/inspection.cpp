#include "store/publish/inspection.hpp"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "base/check.hpp"
#include "base/file_crc.hpp"
#include "store/publish/file_kinds.hpp"
#include "store/publish/file_records.hpp"
#include "store/publish/progress.hpp"
#include "store/publish/publisher.hpp"
#include "store/publish/stock.hpp"
#include "store/publish/strays.hpp"
#include "wire/output.hpp"

namespace bellows::store {
namespace {

using enum Flaw::Kind;

/// What the history says of a name, beside the file that has it.
struct Account {
  Sight file;
  bool is_log = false;
  bool is_published = false;   ///< Its last record.
  bool was_published = false;  ///< Any.
  Step step = 0;
  std::uint64_t length = 0;
  std::uint64_t published_length = 0;
  FileCrc crc{};  ///< Of as much of the log as the file has room for.
  std::optional<Version> version{};
  std::set<std::string> earlier_crcs{};  ///< Of the versions with the file's size.
  bool is_only = true;

  void add(const wire::Event& record, bool is_noted) {
    is_log = record.event() == wire::kAppend;
    is_published = is_noted;
    was_published |= is_noted;
    step = record.step();
    if (is_log) {
      if (length < file.size())
        crc.add(length, std::string_view(record.data()).substr(0, file.size() - length));
      length += record.data().size();
      if (is_noted) published_length = length;
      return;
    }
    if (version && version->size == file.size() && !is_noted) earlier_crcs.insert(version->crc);
    is_only = !version;
    version = version_of(record);
  }

  std::optional<Flaw::Kind> flaw_of_log() const {
    if (!file.exists()) return was_published ? kRemoved : kBehind;
    const std::uint64_t common = std::min(file.size(), length);
    if (file.size() < published_length || file.crc_of_first(common) != crc.text(common))
      return kChanged;
    if (file.size() == length) return std::nullopt;
    return file.size() < length ? kBehind : kLonger;
  }

  std::optional<Flaw::Kind> flaw_of_version(const Version& last, bool reads_all) const {
    if (!file.exists()) return is_published ? kRemoved : kBehind;
    if ((!reads_all && is_only && file.seems_to_be(last)) || file.is(last)) return std::nullopt;
    const bool is_earlier = !is_published && earlier_crcs.contains(file.crc_of_first(file.size()));
    return is_earlier ? kBehind : kChanged;
  }
};

class Inspector {
 public:
  Inspector(Disk& job, const InspectionTerms& terms)
      : job_(job),
        terms_(terms),
        progress_(read_progress(job).value_or(Progress())),
        records_(job, {}, progress_.place) {
    if (!fits(progress_, records_, job)) progress_ = {};
  }

  std::vector<Flaw> run() {
    records_.for_each([this](const FileRecords::Entry& entry) { see(entry); });
    std::vector<Flaw> flaws;
    for (const auto& [name, account] : accounts_) {
      terms_.on_headway();
      if (const std::optional<Flaw> flaw = flaw_of(name, account)) flaws.push_back(*flaw);
    }
    for (const auto& [name, step] : taken_back_) {
      if (!accounts_.contains(name) && look_at(name).exists())
        flaws.push_back({name, kBehind, step, true});
    }
    if (terms_.is_running) excuse_busy_files(flaws);
    if (!terms_.is_restored) return flaws;
    for (std::string& name : find_strays(job_, records_))
      flaws.push_back({std::move(name), kStray, 0, true});
    return flaws;
  }

 private:
  Sight look_at(const std::string& name) const {
    return {job_, fmt::format("{}/{}", kFilesFolder, name), terms_.on_headway};
  }

  void see(const FileRecords::Entry& entry) {
    terms_.on_headway();
    const std::string& name = entry.record.file();
    if (entry.rewind > progress_.rewinds && wire::flaw_of_file_name(name).empty())
      taken_back_[name] = entry.record.step();
    if (entry.rewind > 0 || !kinds_.admit(entry.record).empty()) return;
    if (!accounts_.contains(name)) accounts_.emplace(name, Account{look_at(name)});
    accounts_.at(name).add(entry.record, entry.place <= progress_.place);
  }

  std::optional<Flaw> flaw_of(const std::string& name, const Account& account) {
    const std::optional<Version>& version = account.version;
    if (version && records_.given_up().contains({name, version->step})) return std::nullopt;
    const bool is_due = !account.is_published || taken_back_.contains(name);
    if (version && is_due && terms_.is_running) return std::nullopt;
    std::optional<Flaw::Kind> kind =
        version ? account.flaw_of_version(*version, terms_.reads_all) : account.flaw_of_log();
    if (!kind) return std::nullopt;
    if (taken_back_.contains(name) && progress_.place != FileRecords::Bookmark()) kind = kBehind;
    const bool can_be_mended = !version || version->source.empty() || stock_.find(*version);
    if (progress_.owed.contains(name) && kind != kChanged) kind = kBehind;
    if (kind == kBehind && !can_be_mended) kind = kLacking;
    return Flaw{name, *kind, account.step, can_be_mended};
  }

  /// Those that the job has replaced or taken back while they were read.
  void excuse_busy_files(std::vector<Flaw>& flaws) const {
    if (flaws.empty()) return;
    const FileRecords later(job_, records_.end());
    std::set<std::string> busy;
    later.for_each([&](const FileRecords::Entry& entry) {
      if (entry.record.event() == wire::kReplace) busy.insert(entry.record.file());
    });
    std::erase_if(
        flaws, [&](const Flaw& flaw) { return later.rewinds() > 0 || busy.contains(flaw.name); });
  }

  Disk& job_;
  const InspectionTerms& terms_;
  Progress progress_;
  FileRecords records_;
  FileKinds kinds_;
  Stock stock_{job_};
  std::map<std::string, Account> accounts_;
  std::map<std::string, Step> taken_back_;  ///< By rewinds that have not been carried out.
};

}  // namespace

std::vector<Flaw> inspect_files(Disk& job, const InspectionTerms& terms) {
  return Inspector(job, terms).run();
}

}  // namespace bellows::store
