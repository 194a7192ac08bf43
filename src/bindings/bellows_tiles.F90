! What a Fortran kernel is given. Programs get it through the module `bellows`.
module bellows_tiles
  use bellows_c
  implicit none
  private
  public :: bellows_tile, tile_of

  type :: bellows_tile
    integer :: lo(3), hi(3)  ! The first cell and the last, by global index from 1.
    ! With any_box those are of a part of the tile, and these of all of it, which arrays are sized by.
    integer :: whole_lo(3), whole_hi(3)
    ! The last point to compute along a dimension in which a field is staggered.
    integer :: staggered_hi(3)
    integer :: member  ! Which copy of the grid it belongs to, from 1.
    integer(c_int64_t) :: step
    type(c_ptr) :: globals
    type(c_ptr), private :: handle
  contains
    ! Point an array at a field. Its bounds are global indices, and include the margin.
    generic :: read => read1d_r4, read2d_r4, read3d_r4, read4d_r4
    generic :: read => read1d_r8, read2d_r8, read3d_r8, read4d_r8
    generic :: read => read1d_i4, read2d_i4, read3d_i4, read4d_i4
    generic :: read => read1d_i8, read2d_i8, read3d_i8, read4d_i8
    generic :: write => write1d_r4, write2d_r4, write3d_r4, write4d_r4
    generic :: write => write1d_r8, write2d_r8, write3d_r8, write4d_r8
    generic :: write => write1d_i4, write2d_i4, write3d_i4, write4d_i4
    generic :: write => write1d_i8, write2d_i8, write3d_i8, write4d_i8
    ! The same memory in one dimension, to pass to a routine that declares the bounds itself.
    generic :: input => input_r4, input_r8, input_i4, input_i8
    generic :: output => output_r4, output_r8, output_i4, output_i8
    ! Point an array at zeros, with the bounds lo and hi, which last until the kernel returns.
    generic :: scratch => scratch1d_r4, scratch2d_r4, scratch3d_r4, scratch4d_r4
    generic :: scratch => scratch1d_r8, scratch2d_r8, scratch3d_r8, scratch4d_r8
    generic :: scratch => scratch1d_i4, scratch2d_i4, scratch3d_i4, scratch4d_i4
    generic :: scratch => scratch1d_i8, scratch2d_i8, scratch3d_i8, scratch4d_i8
    procedure :: cells, list_size, read_list, write_list, append, send, reduce, emit
    procedure :: append_file, replace_file
    procedure, private :: read1d_r4, read2d_r4, read3d_r4, read4d_r4
    procedure, private :: read1d_r8, read2d_r8, read3d_r8, read4d_r8
    procedure, private :: read1d_i4, read2d_i4, read3d_i4, read4d_i4
    procedure, private :: read1d_i8, read2d_i8, read3d_i8, read4d_i8
    procedure, private :: write1d_r4, write2d_r4, write3d_r4, write4d_r4
    procedure, private :: write1d_r8, write2d_r8, write3d_r8, write4d_r8
    procedure, private :: write1d_i4, write2d_i4, write3d_i4, write4d_i4
    procedure, private :: write1d_i8, write2d_i8, write3d_i8, write4d_i8
    procedure, private :: scratch1d_r4, scratch2d_r4, scratch3d_r4, scratch4d_r4
    procedure, private :: scratch1d_r8, scratch2d_r8, scratch3d_r8, scratch4d_r8
    procedure, private :: scratch1d_i4, scratch2d_i4, scratch3d_i4, scratch4d_i4
    procedure, private :: scratch1d_i8, scratch2d_i8, scratch3d_i8, scratch4d_i8
    procedure, private :: input_r4, input_r8, input_i4, input_i8
    procedure, private :: output_r4, output_r8, output_i4, output_i8
  end type

contains

  type(bellows_tile) function tile_of(handle) result(tile)
    type(c_ptr), intent(in) :: handle
    type(c_tile), pointer :: lent
    call c_f_pointer(handle, lent)
    if (any(lent%whole%upper > huge(0) - 2048)) then
      call fail('the grid is too long for default integers')
    end if
    tile%lo = int(lent%box%lower) + 1
    tile%hi = int(lent%box%upper)
    tile%whole_lo = int(lent%whole%lower) + 1
    tile%whole_hi = int(lent%whole%upper)
    tile%staggered_hi = tile%hi + merge(1, 0, tile%hi == tile%whole_hi)
    tile%member = int(lent%member) + 1
    tile%step = lent%step
    tile%globals = lent%globals
    tile%handle = handle
  end function

  integer(c_int64_t) function value_count(view)
    type(c_view), intent(in) :: view
    value_count = product(view%bounds%upper - view%bounds%lower)*view%width
  end function

  ! An array has an index for each of the grid's dimensions, and one more for a cell's values. That
  ! one may be left out if the cell has only one.
  subroutine find_bounds(view, array_rank, lo, hi)
    type(c_view), intent(in) :: view
    integer, intent(in) :: array_rank
    integer, intent(out) :: lo(4), hi(4)
    integer :: n, shift
    n = view%dimensions
    if (array_rank /= n + 1 .and. (array_rank /= n .or. view%width > 1)) then
      call fail('an array''s rank is not the grid''s, plus one if the field has a width')
    end if
    shift = merge(1, 0, array_rank > n .and. .not. view%width_last)
    lo = 1
    hi = int(view%width)
    lo(1 + shift:n + shift) = int(view%bounds%lower(:n)) + 1
    hi(1 + shift:n + shift) = int(view%bounds%upper(:n))
  end subroutine

! Joins two pieces of a name, as Fortran's preprocessors have no ##.
#define SAME(text) text

#define ELEMENT real(c_float)
#define CODE type_float
#define TYPED(name) SAME(name)_r4
#include "typed.inc"

#define ELEMENT real(c_double)
#define CODE type_double
#define TYPED(name) SAME(name)_r8
#include "typed.inc"

#define ELEMENT integer(c_int32_t)
#define CODE type_int32
#define TYPED(name) SAME(name)_i4
#include "typed.inc"

#define ELEMENT integer(c_int64_t)
#define CODE type_int64
#define TYPED(name) SAME(name)_i8
#include "typed.inc"

  ! The first cell of a field that the kernel computes and the last, by the field's own indices.
  subroutine cells(tile, field, lo, hi)
    class(bellows_tile), intent(in) :: tile
    type(bellows_field), intent(in) :: field
    integer, intent(out) :: lo(3), hi(3)
    type(c_box) :: box
    box = bellows_box_of(tile%handle, field)
    lo = int(box%lower) + 1
    hi = int(box%upper)
  end subroutine

  integer function list_size(tile, list)
    class(bellows_tile), intent(in) :: tile
    type(bellows_field), intent(in) :: list
    integer(c_int64_t) :: items
    type(c_ptr) :: first
    first = bellows_read_list(tile%handle, list, items)
    list_size = int(items)
  end function

  ! The first item, for c_f_pointer.
  type(c_ptr) function read_list(tile, list)
    class(bellows_tile), intent(in) :: tile
    type(bellows_field), intent(in) :: list
    integer(c_int64_t) :: items
    read_list = bellows_read_list(tile%handle, list, items)
  end function

  ! Gives the list that many items.
  type(c_ptr) function write_list(tile, list, count)
    class(bellows_tile), intent(in) :: tile
    type(bellows_field), intent(in) :: list
    integer, intent(in) :: count
    write_list = bellows_write_list(tile%handle, list, int(count, c_int64_t))
  end function

  ! `item` is one variable, of the list's type.
  subroutine append(tile, list, item, order)
    class(bellows_tile), intent(in) :: tile
    type(bellows_field), intent(in) :: list
    type(*), intent(in) :: item
    integer, intent(in), optional :: order
    call bellows_append(tile%handle, list, item, int(or_else(order, 0), c_int64_t))
  end subroutine

  ! `cell` has an index, from 1, for each of the grid's dimensions.
  subroutine send(tile, list, cell, item)
    class(bellows_tile), intent(in) :: tile
    type(bellows_field), intent(in) :: list
    integer, intent(in) :: cell(:)
    type(*), intent(in) :: item
    integer(c_int64_t) :: at(3)
    at = three(cell, 1) - 1
    call bellows_send(tile%handle, list, at(1), at(2), at(3), item)
  end subroutine

  subroutine reduce(tile, reduction, number, element)
    class(bellows_tile), intent(in) :: tile
    type(bellows_reduction), intent(in) :: reduction
    class(*), intent(in) :: number
    integer, intent(in), optional :: element
    integer(c_int64_t) :: at
    at = or_else(element, 1) - 1
    select type (number)
    type is (real(c_float))
      call bellows_reduce(tile%handle, reduction, at, real(number, c_double))
    type is (real(c_double))
      call bellows_reduce(tile%handle, reduction, at, number)
    type is (integer(c_int32_t))
      call bellows_reduce_integer(tile%handle, reduction, at, int(number, c_int64_t))
    type is (integer(c_int64_t))
      call bellows_reduce_integer(tile%handle, reduction, at, number)
    class default
      call fail('only reals and integers of 32 or 64 bits can be reduced')
    end select
  end subroutine

  function append_file(tile, name) result(path)
    class(bellows_tile), intent(in) :: tile
    character(*), intent(in) :: name
    character(path_length) :: path
    path = path_at(bellows_tile_append_file(tile%handle, c_text(name)))
  end function

  function replace_file(tile, name) result(path)
    class(bellows_tile), intent(in) :: tile
    character(*), intent(in) :: name
    character(path_length) :: path
    path = path_at(bellows_tile_replace_file(tile%handle, c_text(name)))
  end function

  subroutine emit(tile, line)
    class(bellows_tile), intent(in) :: tile
    character(*), intent(in) :: line
    call bellows_tile_emit(tile%handle, c_text(line))
  end subroutine

end module
