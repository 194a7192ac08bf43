#include "store/publish/strays.hpp"

#include <algorithm>
#include <set>
#include <unordered_set>

#include "base/check.hpp"
#include "base/hash.hpp"
#include "store/disk/files.hpp"
#include "store/publish/publisher.hpp"

namespace bellows::store {
namespace {

/// With one zero for each run of digits.
std::string shape_of(const std::string& name) {
  std::string shape;
  for (const char letter : name) {
    const bool is_digit = letter >= '0' && letter <= '9';
    if (!is_digit || !shape.ends_with('0')) shape += is_digit ? '0' : letter;
  }
  return shape;
}

bool is_link(Disk& job, const std::string& path) try {
  job.refuse_link(path);
  return false;
} catch (const Error&) {
  return true;
}

}  // namespace

std::vector<std::string> find_strays(Disk& job, const FileRecords& records) {
  std::unordered_set<std::uint64_t> known;
  std::set<std::string> files;
  std::int64_t last_date = 0;
  records.for_each([&](const FileRecords::Entry& entry) {
    if (entry.rewind > 0) return;
    if (known.insert(hash_bytes(entry.record.file())).second)
      files.insert(shape_of(entry.record.file()));
    last_date = std::max(last_date, date_of(entry.record));
  });
  std::set<std::string> folders;
  for (std::string shape : files) {
    while (!(shape = folder_above(shape)).empty()) folders.insert(shape);
  }
  std::vector<std::string> strays;
  for (std::vector<std::string> to_list{""}; !files.empty() && !to_list.empty();) {
    const std::string above = std::move(to_list.back());
    to_list.pop_back();
    for (const std::string& entry : job.list(kFilesFolder + above)) {
      const std::string path = fmt::format("{}/{}", above, entry);
      const std::string name = path.substr(1);
      const std::string shape = shape_of(name);
      const bool is_alike = files.contains(shape) || folders.contains(shape);
      if (!is_alike || known.contains(hash_bytes(name)) || is_link(job, kFilesFolder + path))
        continue;
      const Sight file(job, kFilesFolder + path);
      if (!file.exists() && folders.contains(shape)) to_list.push_back(path);
      if (file.exists() && files.contains(shape) && !file.is_older_than(last_date))
        strays.push_back(name);
    }
  }
  return strays;
}

}  // namespace bellows::store
