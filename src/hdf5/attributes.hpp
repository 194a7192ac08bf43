#pragma once

#include <hdf5.h>

#include <map>
#include <string>
#include <vector>

#include "hdf5/array_file.hpp"

// The attributes of HDF5's objects. The caller holds a LibraryLock.

namespace bellows::hdf5 {

/// The name of the type of number that is most like `stored`, or nothing.
std::string name_of_type(hid_t stored);

std::size_t count_of(hid_t attribute);
std::vector<std::string> texts_of(hid_t attribute);

bool has_attribute(hid_t object, const char* name);

/// An empty one if it is absent.
Attribute attribute_of(hid_t object, const char* name);
std::map<std::string, Attribute> attributes_of(hid_t data);

/// For HDF5's iterations, over a vector of strings.
template <class Info>
herr_t collect_name(hid_t /*parent*/, const char* name, const Info* /*info*/, void* names) {
  static_cast<std::vector<std::string>*>(names)->emplace_back(name);
  return 0;
}

}  // namespace bellows::hdf5
