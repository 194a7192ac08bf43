#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "bellows/geometry.hpp"

namespace bellows {

/// One field on one tile, by global index. It owns nothing, and is valid until the kernel returns.
/// Indices do not wrap: across a periodic edge, the cell before 0 is -1.
template <class T>
class View {
 public:
  constexpr View(T* first, const Triple& lower, Index stride_j, Index stride_k)
      : first_(first),
        origin_(lower[0] + lower[1] * stride_j + lower[2] * stride_k),
        stride_j_(stride_j),
        stride_k_(stride_k) {}

  constexpr T& operator()(Index i, Index j = 0, Index k = 0) const { return *at(i, j, k); }

  /// The address of a cell. The rest of its row follows it.
  constexpr T* at(Index i, Index j = 0, Index k = 0) const {
    return first_ + (i + j * stride_j_ + k * stride_k_ - origin_);
  }

  /// For C and Fortran: the tile's first own cell, and the distance in elements between neighbours
  /// along a dimension. Strides differ from field to field, as their halos do.
  constexpr T* data() const { return first_; }
  constexpr Index stride(int dimension) const {
    return dimension == 0 ? 1 : dimension == 1 ? stride_j_ : stride_k_;
  }

  constexpr operator View<const T>() const {
    return {first_, {origin_, 0, 0}, stride_j_, stride_k_};
  }

 private:
  T* first_;
  Index origin_;
  Index stride_j_;
  Index stride_k_;
};

/// One tile's list, for changing. Growing it invalidates references to its items.
template <class T>
class ListView {
 public:
  explicit ListView(std::vector<std::byte>& bytes) : bytes_(&bytes) {}

  std::size_t size() const { return bytes_->size() / sizeof(T); }
  bool empty() const { return bytes_->empty(); }
  T* data() const { return reinterpret_cast<T*>(bytes_->data()); }
  T* begin() const { return data(); }
  T* end() const { return data() + size(); }
  T& operator[](std::size_t index) const { return data()[index]; }

  /// New items are all zero bytes.
  void resize(std::size_t count) const { bytes_->resize(count * sizeof(T)); }
  void clear() const { bytes_->clear(); }
  void push_back(T item) const {
    resize(size() + 1);
    data()[size() - 1] = item;
  }

 private:
  std::vector<std::byte>* bytes_;
};

}  // namespace bellows
