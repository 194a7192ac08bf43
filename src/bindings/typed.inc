! What a tile does with arrays of one type. bellows_tiles.F90 includes this once for each, having
! defined ELEMENT, CODE and the names of the procedures.

  subroutine POINT(view, array)
    type(c_view), intent(in) :: view
    ELEMENT, pointer, intent(out) :: array(..)
    ELEMENT, pointer :: flat(:)
    integer :: lo(4), hi(4)
    call find_bounds(view, rank(array), lo, hi)
    call c_f_pointer(view%array, flat, [value_count(view)])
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

  subroutine READ_ARRAY(tile, field, array)
    class(bellows_tile), intent(in) :: tile
    type(bellows_field), intent(in) :: field
    ELEMENT, pointer, intent(out) :: array(..)
    call POINT(bellows_read(tile%handle, field, CODE), array)
  end subroutine

  subroutine WRITE_ARRAY(tile, field, array)
    class(bellows_tile), intent(in) :: tile
    type(bellows_field), intent(in) :: field
    ELEMENT, pointer, intent(out) :: array(..)
    call POINT(bellows_write(tile%handle, field, CODE), array)
  end subroutine

  function INPUT_ARRAY(tile, field, mold) result(flat)
    class(bellows_tile), intent(in) :: tile
    type(bellows_field), intent(in) :: field
    ELEMENT, intent(in) :: mold
    ELEMENT, pointer, contiguous :: flat(:)
    type(c_view) :: view
    view = bellows_read(tile%handle, field, CODE)
    call c_f_pointer(view%array, flat, [value_count(view)])
  end function

  function OUTPUT_ARRAY(tile, field, mold) result(flat)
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
#undef POINT
#undef READ_ARRAY
#undef WRITE_ARRAY
#undef INPUT_ARRAY
#undef OUTPUT_ARRAY
