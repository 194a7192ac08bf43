#include "hdf5/sources.hpp"

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>
#include <string>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "base/environment.hpp"
#include "bellows/hdf5.hpp"
#include "hdf5/handle.hpp"

namespace bellows::hdf5 {
namespace {

namespace fs = std::filesystem;
using Corner = std::array<hsize_t, H5S_MAX_RANK>;

constexpr int kMaxDepth = 16;

void check_external(hid_t dataset, hid_t creation) {
  hsize_t left = H5Sget_simple_extent_npoints(*Handle(H5Dget_space(dataset))) *
                 H5Tget_size(*Handle(H5Dget_type(dataset)));
  for (int nth = 0; left > 0 && nth < checked(H5Pget_external_count(creation)); ++nth) {
    off_t offset = 0;
    hsize_t bytes = 0;
    const Handle access(H5Dget_access_plist(dataset));
    const fs::path folder = text_from(
        [&](char* to, std::size_t size) { return H5Pget_efile_prefix(*access, to, size); });
    const fs::path path = folder / text_from([&](char* to, std::size_t size) {
                            return H5Pget_external(creation, nth, size, to, &offset, &bytes);
                          });
    bytes = std::min(bytes, left);
    left -= bytes;
    std::ifstream file(path, std::ios::binary | std::ios::ate);
    if (!file) throw Error("its cells lie in {}, which cannot be opened", path.string());
    if (static_cast<hsize_t>(file.tellg()) < offset + bytes)
      throw Error("its cells lie in {}, which is truncated", path.string());
  }
}

/// Where HDF5 looks for a source of a dataset in the file `top`, in its order.
std::vector<fs::path> places_of(fs::path name, hid_t dataset) {
  const fs::path top =
      text_from([&](char* to, std::size_t size) { return H5Fget_name(dataset, to, size); });
  std::vector<fs::path> places;
  if (name.is_absolute()) places.push_back(std::exchange(name, name.filename()));
  std::istringstream prefixes(variable("HDF5_VDS_PREFIX"));
  for (std::string prefix; std::getline(prefixes, prefix, ':');) places.push_back(prefix / name);
  const Handle access(H5Dget_access_plist(dataset));
  const std::string prefix = text_from(
      [&](char* to, std::size_t size) { return H5Pget_virtual_prefix(*access, to, size); });
  if (!prefix.empty()) places.push_back(prefix / name);
  std::error_code unknown;
  places.insert(places.end(),
                {top.parent_path() / name, name, fs::canonical(top, unknown).parent_path() / name});
  return places;
}

/// With the very settings that HDF5 will use, so that this fails if that would.
Handle open_source(const std::string& name, hid_t dataset) {
  Handle top(H5Iget_file_id(dataset));
  if (name == ".") return top;
  const Handle access(H5Fget_access_plist(*top));
  const std::vector<fs::path> places = places_of(name, dataset);
  const auto found = std::ranges::find_if(places, [](const fs::path& place) {
    std::error_code unknown;
    return fs::exists(place, unknown);
  });
  try {
    const fs::path& place = found != places.end() ? *found : places.back();
    return Handle(H5Fopen(place.c_str(), H5F_ACC_RDONLY, *access));
  } catch (const Error& error) {
    throw Error("it cannot be opened: {}", error.what());
  }
}

bool is_unlimited(hid_t selection) {
  if (H5Sget_select_type(selection) != H5S_SEL_HYPERSLABS ||
      H5Sis_regular_hyperslab(selection) <= 0)
    return false;
  Corner start{}, stride{}, count{}, block{};
  checked(
      H5Sget_regular_hyperslab(selection, start.data(), stride.data(), count.data(), block.data()));
  return std::ranges::count(count, H5S_UNLIMITED) + std::ranges::count(block, H5S_UNLIMITED) > 0;
}

bool may_overlap(hid_t selection, hid_t wanted) {
  if (wanted == H5S_ALL) return true;
  Corner first{}, last{};
  checked(H5Sget_select_bounds(wanted, first.data(), last.data()));
  return checked(H5Sselect_intersect_block(selection, first.data(), last.data())) > 0;
}

/// Whether the dataspace `source` has what is `taken` from it, which comes to so many cells.
bool has_cells(hid_t source, hid_t taken, hssize_t cells) {
  if (H5Sget_select_type(taken) == H5S_SEL_ALL)
    return H5Sget_simple_extent_npoints(source) == cells;
  Corner extent{}, first{}, last{};
  const int rank = checked(H5Sget_simple_extent_dims(source, extent.data(), nullptr));
  checked(H5Sget_select_bounds(taken, first.data(), last.data()));
  return rank == H5Sget_simple_extent_ndims(taken) &&
         std::equal(last.begin(), last.begin() + rank, extent.begin(), std::less());
}

/// Moves on to the next chunk of a box. False after the last.
bool next_chunk(Corner& at, const Corner& first, const Corner& last, const Corner& chunk,
                int rank) {
  for (int d = rank - 1; d >= 0; --d) {
    at[d] += chunk[d];
    if (at[d] <= last[d]) return true;
    at[d] = first[d];
  }
  return false;
}

bool has_chunks(hid_t dataset, hid_t creation, hid_t selection) {
  Corner chunk{}, first{}, last{};
  const int rank = checked(H5Pget_chunk(creation, H5S_MAX_RANK, chunk.data()));
  checked(H5Sget_select_bounds(selection, first.data(), last.data()));
  for (int d = 0; d < rank; ++d) first[d] -= first[d] % chunk[d];
  Corner at = first;
  do {
    hsize_t bytes = 0;
    if (H5Dget_chunk_storage_size(dataset, at.data(), &bytes) >= 0 && bytes > 0) continue;
    Corner end{};
    for (int d = 0; d < rank; ++d) end[d] = at[d] + chunk[d] - 1;
    if (checked(H5Sselect_intersect_block(selection, at.data(), end.data())) > 0) return false;
  } while (next_chunk(at, first, last, chunk, rank));
  return true;
}

/// HDF5 knows only which chunks have storage, so one that was written in part passes.
bool is_written(hid_t dataset, hid_t selection) {
  const Handle creation(H5Dget_create_plist(dataset));
  const H5D_layout_t layout = H5Pget_layout(*creation);
  if (layout == H5D_CHUNKED) return has_chunks(dataset, *creation, selection);
  return layout != H5D_CONTIGUOUS || checked(H5Pget_external_count(*creation)) > 0 ||
         H5Dget_storage_size(dataset) > 0;
}

/// HDF5 sets a flag in the superblock for as long as a file is open for writing, but heeds it only
/// in its newest format. Version 1.6 left the next bit set as well, in every file.
void check_closed(hid_t dataset) {
  const Handle file(H5Iget_file_id(dataset));
  unsigned intent = 0;
  checked(H5Fget_intent(*file, &intent));
  if ((intent & H5F_ACC_RDWR) != 0) return;  // The caller is that writer.
  hsize_t start = 0;
  checked(H5Pget_userblock(*Handle(H5Fget_create_plist(*file)), &start));
  std::ifstream stream(
      text_from([&](char* to, std::size_t size) { return H5Fget_name(dataset, to, size); }),
      std::ios::binary);
  constexpr std::size_t kVersion = 8, kFlags = 11, kOldFlags = 20;
  std::array<char, kOldFlags + 1> block{};
  if (!stream.seekg(static_cast<std::streamoff>(start)).read(block.data(), block.size()) ||
      block[block[kVersion] < 2 ? kOldFlags : kFlags] != 1)
    return;
  throw Error(
      "its writer has not closed the file, so cells may be missing; write it again, or if it is "
      "whole, open it for writing and close it");
}

void check_written(hid_t dataset, hid_t wanted) {
  const Handle space(H5Dget_space(dataset));
  const bool is_all = wanted == H5S_ALL || H5Sget_select_type(wanted) == H5S_SEL_ALL;
  const hid_t selection = is_all ? *space : wanted;
  if (checked(H5Sget_select_npoints(selection)) > 0 && !is_written(dataset, selection))
    throw Error(
        "some of its cells were never written; write them all, even those that hold its fill "
        "value");
}

/// A name as a virtual dataset stores it has each % twice.
std::string unescaped(std::string name) {
  for (auto at = name.find("%%"); at != std::string::npos; at = name.find("%%", at + 1))
    name.erase(at, 1);
  return name;
}

/// Its file, and its name there.
std::pair<std::string, std::string> source_of(hid_t creation, std::size_t nth) {
  const std::string path = unescaped(text_from([&](char* to, std::size_t size) {
    return H5Pget_virtual_filename(creation, nth, to, size);
  }));
  const std::string name = unescaped(text_from([&](char* to, std::size_t size) {
    return H5Pget_virtual_dsetname(creation, nth, to, size);
  }));
  return {path, name};
}

/// Adds the cells of `selection` to those of `covered`. Sources may overlap, so counts do not add
/// up.
void cover(hid_t covered, hid_t selection) {
  if (checked(H5Sget_select_npoints(selection)) == 0) return;
  if (H5Sget_select_type(selection) == H5S_SEL_ALL) {
    checked(H5Sselect_all(covered));
    return;
  }
  Corner start{}, stride{}, count{}, block{};
  if (checked(H5Sis_regular_hyperslab(selection)) > 0) {
    checked(H5Sget_regular_hyperslab(selection, start.data(), stride.data(), count.data(),
                                     block.data()));
    checked(H5Sselect_hyperslab(covered, H5S_SELECT_OR, start.data(), stride.data(), count.data(),
                                block.data()));
    return;
  }
  const std::size_t rank = checked(H5Sget_simple_extent_ndims(selection));
  const hsize_t blocks = checked(H5Sget_select_hyper_nblocks(selection));
  std::vector<hsize_t> corners(2 * rank * blocks);
  checked(H5Sget_select_hyper_blocklist(selection, 0, blocks, corners.data()));
  for (std::size_t at = 0; at < corners.size(); at += 2 * rank) {
    for (std::size_t d = 0; d < rank; ++d) count[d] = corners[at + rank + d] - corners[at + d] + 1;
    checked(
        H5Sselect_hyperslab(covered, H5S_SELECT_OR, &corners[at], nullptr, count.data(), nullptr));
  }
}

void check(hid_t dataset, hid_t wanted, int depth) {
  const Handle creation(H5Dget_create_plist(dataset));
  if (H5Pget_layout(*creation) != H5D_VIRTUAL) return check_external(dataset, *creation);
  if (depth > kMaxDepth) throw Error("it is among its own sources");
  std::size_t count = 0;
  checked(H5Pget_virtual_count(*creation, &count));
  const Handle covered(H5Dget_space(dataset));
  checked(H5Sselect_none(*covered));
  for (std::size_t nth = 0; nth < count; ++nth) {
    const Handle given(H5Pget_virtual_vspace(*creation, nth));
    if (is_unlimited(*given))
      throw Error(
          "it is virtual and may grow, so a missing part cannot be told; make a plain copy");
    const hssize_t cells = checked(H5Sget_select_npoints(*given));
    if (wanted == H5S_ALL) cover(*covered, *given);
    if (cells == 0 || !may_overlap(*given, wanted)) continue;
    const auto [path, name] = source_of(*creation, nth);
    try {
      const Handle file = open_source(path, dataset);
      const Handle source(H5Dopen2(*file, name.c_str(), H5P_DEFAULT));
      const Handle taken(H5Pget_virtual_srcspace(*creation, nth));
      if (!has_cells(*Handle(H5Dget_space(*source)), *taken, cells))
        throw Error("it is smaller than it should be, or has another shape");
      // Only once, and not for each part that is read.
      if (wanted == H5S_ALL) {
        check_closed(*source);
        check_written(*source, *taken);
      }
      check(*source, H5S_ALL, depth + 1);
    } catch (const Error& error) {
      throw Error("its source '{}' in {}: {}", name, path, error.what());
    }
  }
  const hssize_t unmapped =
      H5Sget_simple_extent_npoints(*covered) - checked(H5Sget_select_npoints(*covered));
  if (wanted == H5S_ALL && unmapped > 0)
    throw Error(
        "it is virtual, and {} of its cells have no source; give them one, or make a plain copy",
        unmapped);
}

}  // namespace

void check_sources(hid_t dataset, hid_t wanted) {
  const LibraryLock lock;
  if (wanted == H5S_ALL) check_closed(dataset);
  check_written(dataset, wanted);
  check(dataset, wanted, 0);
}

void for_each_store(hid_t dataset, const std::function<void(hid_t)>& visit, int depth) {
  const Handle creation(H5Dget_create_plist(dataset));
  if (H5Pget_layout(*creation) != H5D_VIRTUAL) return visit(dataset);
  if (depth > kMaxDepth) throw Error("it is among its own sources");
  std::size_t count = 0;
  checked(H5Pget_virtual_count(*creation, &count));
  std::set<std::pair<std::string, std::string>> sources;
  for (std::size_t nth = 0; nth < count; ++nth) {
    if (checked(H5Sget_select_npoints(*Handle(H5Pget_virtual_vspace(*creation, nth)))) > 0)
      sources.insert(source_of(*creation, nth));
  }
  for (const auto& [path, name] : sources) {
    try {
      const Handle file = open_source(path, dataset);
      for_each_store(*Handle(H5Dopen2(*file, name.c_str(), H5P_DEFAULT)), visit, depth + 1);
    } catch (const Error& error) {
      throw Error("its source '{}' in {}: {}", name, path, error.what());
    }
  }
}

}  // namespace bellows::hdf5
