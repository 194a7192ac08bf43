#include "hdf5/sparse_image.hpp"

#include <algorithm>
#include <limits>
#include <new>

namespace bellows::hdf5 {
namespace {

constexpr std::uint64_t kPageBytes = 4096;

/// Calls `visit(page, first byte in it, bytes so far, bytes in it)`.
void for_each_page(std::uint64_t offset, std::uint64_t size, const auto& visit) {
  for (std::uint64_t done = 0; done < size;) {
    const std::uint64_t first = (offset + done) % kPageBytes;
    const std::uint64_t count = std::min(size - done, kPageBytes - first);
    visit((offset + done) / kPageBytes, first, done, count);
    done += count;
  }
}

struct OpenImage : H5FD_t {
  SparseImage* image = nullptr;
  haddr_t allocated = 0;
};

/// What a list of access properties holds for the driver.
struct DriverInfo {
  SparseImage* image = nullptr;
};

H5FD_class_t make_driver() {
  H5FD_class_t driver{};
#ifdef H5FD_CLASS_VERSION
  driver.version = H5FD_CLASS_VERSION;
  driver.value = H5_VFD_RESERVED;
#endif
  driver.name = "bellows-image";
  driver.maxaddr = std::numeric_limits<std::int64_t>::max();
  driver.fc_degree = H5F_CLOSE_WEAK;
  driver.fapl_size = sizeof(DriverInfo);
  const H5FD_mem_t free_lists[] = H5FD_FLMAP_DICHOTOMY;
  std::ranges::copy(free_lists, driver.fl_map);
  driver.open = [](const char*, unsigned, hid_t access, haddr_t) -> H5FD_t* {
    const auto* info = static_cast<const DriverInfo*>(H5Pget_driver_info(access));
    return new (std::nothrow) OpenImage{{}, info->image};
  };
  driver.close = [](H5FD_t* file) {
    delete static_cast<OpenImage*>(file);
    return herr_t{0};
  };
  // Those of HDF5's usual driver that decide where things lie.
  driver.query = [](const H5FD_t*, unsigned long* features) {
    *features = H5FD_FEAT_AGGREGATE_METADATA | H5FD_FEAT_AGGREGATE_SMALLDATA;
    return herr_t{0};
  };
  driver.get_eoa = [](const H5FD_t* file, H5FD_mem_t) {
    return static_cast<const OpenImage*>(file)->allocated;
  };
  driver.set_eoa = [](H5FD_t* file, H5FD_mem_t, haddr_t end) {
    static_cast<OpenImage*>(file)->allocated = end;
    return herr_t{0};
  };
  driver.get_eof = [](const H5FD_t* file, H5FD_mem_t) -> haddr_t {
    return static_cast<const OpenImage*>(file)->image->size();
  };
  driver.truncate = [](H5FD_t* file, hid_t, hbool_t) {
    static_cast<OpenImage*>(file)->image->resize(static_cast<OpenImage*>(file)->allocated);
    return herr_t{0};
  };
  driver.read = [](H5FD_t* file, H5FD_mem_t, hid_t, haddr_t at, std::size_t size, void* to) {
    static_cast<OpenImage*>(file)->image->read(at, {static_cast<char*>(to), size});
    return herr_t{0};
  };
  driver.write = [](H5FD_t* file, H5FD_mem_t, hid_t, haddr_t at, std::size_t size,
                    const void* from) {
    try {
      static_cast<OpenImage*>(file)->image->write(at, {static_cast<const char*>(from), size});
      return herr_t{0};
    } catch (const std::bad_alloc&) {
      return herr_t{-1};
    }
  };
  return driver;
}

}  // namespace

// The driver is registered for each file, since the program may have called H5close() meanwhile.
Handle SparseImage::create_file(hid_t creation, hid_t access) {
  const H5FD_class_t driver = make_driver();
  const DriverInfo info{this};
  checked(H5Pset_driver(access, *Handle(H5FDregister(&driver)), &info));
  return Handle(H5Fcreate(driver.name, H5F_ACC_EXCL, creation, access));
}

void SparseImage::read(std::uint64_t offset, std::span<char> bytes) const {
  std::ranges::fill(bytes, '\0');
  for_each_page(offset, bytes.size(), [&](auto number, auto first, auto done, auto count) {
    if (const auto page = pages_.find(number); page != pages_.end())
      page->second.copy(bytes.data() + done, count, first);
  });
}

void SparseImage::write(std::uint64_t offset, std::span<const char> bytes) {
  for_each_page(offset, bytes.size(), [&](auto number, auto first, auto done, auto count) {
    Bytes& page = pages_.try_emplace(number, kPageBytes, '\0').first->second;
    std::ranges::copy(bytes.subspan(done, count), page.data() + first);
  });
  size_ = std::max(size_, offset + bytes.size());
}

}  // namespace bellows::hdf5
