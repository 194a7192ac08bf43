#include "store/publish/replacements.hpp"

#include "base/hash.hpp"

namespace bellows::store {

bool put_in_place(const wire::Event& record, const Sight& file, OutputFolder& folder, Stock& stock,
                  const std::function<void()>& before) {
  const Version version = version_of(record);
  const auto copy = version.source.empty() ? std::nullopt : stock.find(version);
  if (!copy && !version.source.empty()) return false;
  before();
  copy ? folder.replace_by(file, *copy, version.date) : folder.replace(file, record.data());
  return true;
}

void Replacements::follow(const wire::Event& record, bool is_new, Round& round) {
  const std::string& name = record.file();
  const bool is_last = --round.to_come[hash_bytes(name)] == 0;
  std::optional<Version> earlier;
  if (const auto known = last_.find(name); known != last_.end()) earlier = known->second.version;
  last_[name] = {version_of(record), !earlier};
  const bool was_staged = earlier && !earlier->source.empty();
  if (was_staged) stock_.note_end(*earlier, record.step());
  if (!round.due.contains(name)) return;

  if (!found_.contains(name)) found_.emplace(name, Found{folder_.look_at(name)});
  Found& found = found_.at(name);
  const bool is_in_place = earlier && found.file.is(*earlier);
  found.is_own |= is_in_place;
  if (was_staged && (is_new || is_in_place))
    stock_.put_away(*earlier, record.step(), found.file, folder_);
  if (!is_last) return;
  settle(record, found, round);
  found_.erase(name);
}

void Replacements::settle(const wire::Event& record, const Found& found, Round& round) {
  const std::string& name = record.file();
  const Version& version = last_.at(name).version;
  const Sight& file = found.file;
  const auto set_aside = [&] {
    if (file.exists() && !found.is_own)
      notes_.add_foreign(file.path(), folder_.keep_aside(file, 0, foreign_place(name, 0)));
  };
  if (file.is(version)) {
    folder_.adopt(file);
  } else if (!put_in_place(record, file, folder_, stock_, set_aside)) {
    if (given_up_.contains({name, version.step})) {
      round.owed.erase(name);
    } else {
      round.owed.insert(name);
    }
    return;
  }
  round.owed.erase(name);
  if (!version.source.empty()) round.sources.push_back(version.source);
}

Replacements::Differing Replacements::find_differing() const {
  Differing found;
  for (const auto& [name, last] : last_) {
    if (given_up_.contains({name, last.version.step})) continue;
    const Sight file = folder_.look_at(name);
    if (!file.exists()) {
      found.absent.insert(name);
    } else if (!(last.is_only && file.seems_to_be(last.version)) && !file.is(last.version)) {
      found.changed.insert(name);
    }
  }
  return found;
}

}  // namespace bellows::store
