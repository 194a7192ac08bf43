! What a tile does with arrays of one type. bellows_tiles.F90 includes this once for each, having
! defined ELEMENT, CODE and TYPED, which names a procedure.

  subroutine TYPED(point)(view, array)
    type(c_view), intent(in) :: view
    ELEMENT, pointer, intent(out) :: array(..)
    integer :: lo(4), hi(4)
    call find_bounds(view, rank(array), lo, hi)
    call TYPED(shape)(view%array, value_count(view), lo, hi, array)
  end subroutine

  subroutine TYPED(lend)(tile, lo, hi, array)
    class(bellows_tile), intent(in) :: tile
    integer, intent(in) :: lo(:), hi(:)
    ELEMENT, pointer, intent(out) :: array(..)
    integer(c_int64_t) :: count
    integer(c_size_t) :: bytes
    if (min(size(lo), size(hi)) < rank(array)) call fail('scratch needs bounds for each dimension')
    count = product(max(int(hi(:rank(array)), c_int64_t) - lo(:rank(array)) + 1, 0_c_int64_t))
    bytes = storage_size(array)/8
    call TYPED(shape)(bellows_scratch(tile%handle, count, bytes), count, lo, hi, array)
  end subroutine

  subroutine TYPED(shape)(first, count, lo, hi, array)
    type(c_ptr), intent(in) :: first
    integer(c_int64_t), intent(in) :: count
    integer, intent(in) :: lo(:), hi(:)
    ELEMENT, pointer, intent(out) :: array(..)
    ELEMENT, pointer :: flat(:)
    call c_f_pointer(first, flat, [count])
    select rank (array)
    rank (1)
      array(lo(1):hi(1)) => flat
    rank (2)
      array(lo(1):hi(1), lo(2):hi(2)) => flat
    rank (3)
      array(lo(1):hi(1), lo(2):hi(2), lo(3):hi(3)) => flat
    rank (4)
      array(lo(1):hi(1), lo(2):hi(2), lo(3):hi(3), lo(4):hi(4)) => flat
    end select
  end subroutine

#define RANKED(name) TYPED(SAME(name)1d)
#define SHAPE (:)
#include "ranked.inc"

#define RANKED(name) TYPED(SAME(name)2d)
#define SHAPE (:, :)
#include "ranked.inc"

#define RANKED(name) TYPED(SAME(name)3d)
#define SHAPE (:, :, :)
#include "ranked.inc"

#define RANKED(name) TYPED(SAME(name)4d)
#define SHAPE (:, :, :, :)
#include "ranked.inc"

  function TYPED(input)(tile, field, mold) result(flat)
    class(bellows_tile), intent(in) :: tile
    type(bellows_field), intent(in) :: field
    ELEMENT, intent(in) :: mold
    ELEMENT, pointer, contiguous :: flat(:)
    type(c_view) :: view
    view = bellows_read(tile%handle, field, CODE)
    call c_f_pointer(view%array, flat, [value_count(view)])
  end function

  function TYPED(output)(tile, field, mold) result(flat)
    class(bellows_tile), intent(in) :: tile
    type(bellows_field), intent(in) :: field
    ELEMENT, intent(in) :: mold
    ELEMENT, pointer, contiguous :: flat(:)
    type(c_view) :: view
    view = bellows_write(tile%handle, field, CODE)
    call c_f_pointer(view%array, flat, [value_count(view)])
  end function

#undef ELEMENT
#undef CODE
#undef TYPED
