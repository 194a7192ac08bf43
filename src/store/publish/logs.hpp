#pragma once

#include <map>
#include <set>
#include <string>

#include "store/publish/notes.hpp"
#include "store/publish/output_folder.hpp"
#include "store/publish/progress.hpp"
#include "wire/record.pb.h"

namespace bellows::store {

/// Whether the file begins with those bytes. If their checksum is unknown, its length must do.
bool begins_with(const Sight& file, const LogMark& log);

/// One round's appends, gathered so that a log takes one write and one sync. No byte that is there
/// is changed: where the file has others than the history, they are set aside. Every call may
/// block, and throws Error when the disk fails.
class Appends {
 public:
  /// All must outlive it. Each file begins with what `logs` says of it, which this keeps true.
  Appends(OutputFolder& folder, std::map<std::string, LogMark>& logs, Notes& notes)
      : folder_(folder), logs_(logs), notes_(notes) {}

  void add(const wire::Event& record);
  /// Writes the rest, and sets aside what goes beyond those logs, or beyond all.
  void finish(bool looks_at_all);

 private:
  void write();
  void write(const std::string& name, const Bytes& bytes);
  void set_aside_end(const std::string& name, const Sight& file);

  OutputFolder& folder_;
  std::map<std::string, LogMark>& logs_;
  Notes& notes_;
  std::map<std::string, Bytes> waiting_;
  std::size_t bytes_ = 0;
  std::set<std::string> begun_;     ///< From their start. Such a file is set aside whole.
  std::set<std::string> too_long_;  ///< When they were last written.
};

}  // namespace bellows::store
