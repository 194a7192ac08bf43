#pragma once

#include <hdf5.h>

#include <map>
#include <optional>
#include <string>

namespace bellows::hdf5 {

/// The type in memory of the numbers that a schema calls `name`.
inline std::optional<hid_t> number_type(const std::string& name) {
  const std::map<std::string, hid_t> types{{"f32", H5T_NATIVE_FLOAT}, {"f64", H5T_NATIVE_DOUBLE},
                                           {"i8", H5T_NATIVE_INT8},   {"u8", H5T_NATIVE_UINT8},
                                           {"i16", H5T_NATIVE_INT16}, {"u16", H5T_NATIVE_UINT16},
                                           {"i32", H5T_NATIVE_INT32}, {"u32", H5T_NATIVE_UINT32},
                                           {"i64", H5T_NATIVE_INT64}, {"u64", H5T_NATIVE_UINT64}};
  const auto found = types.find(name);
  return found == types.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace bellows::hdf5
