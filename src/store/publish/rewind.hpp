#pragma once

#include "store/publish/file_records.hpp"
#include "store/publish/notes.hpp"
#include "store/publish/output_folder.hpp"
#include "store/publish/progress.hpp"
#include "store/publish/stock.hpp"

namespace bellows::store {

/// Carries out the rewinds that `progress` does not count, and gives the progress afterwards. What
/// they take back moves to superseded-files/N. In a job that `is_restored`, so do the files of
/// earlier rewinds that have come back.
///
/// `records` are of the whole history. It can be done again until its result has been noted. It may
/// block, and throws Error when the disk fails.
Progress rewind(const FileRecords& records, const Progress& progress, bool is_restored,
                OutputFolder& folder, Stock& stock, Notes& notes);

}  // namespace bellows::store
