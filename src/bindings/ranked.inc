! Pointing an array of one rank at a field. typed.inc includes this once for each, having defined
! RANKED and SHAPE. One procedure of assumed rank could serve them all, but gfortran then warns
! its caller that the array is not initialised.

  subroutine RANKED(read)(tile, field, array)
    class(bellows_tile), intent(in) :: tile
    type(bellows_field), intent(in) :: field
    ELEMENT, pointer, intent(out) :: array SHAPE
    call TYPED(point)(bellows_read(tile%handle, field, CODE), array)
  end subroutine

  subroutine RANKED(write)(tile, field, array)
    class(bellows_tile), intent(in) :: tile
    type(bellows_field), intent(in) :: field
    ELEMENT, pointer, intent(out) :: array SHAPE
    call TYPED(point)(bellows_write(tile%handle, field, CODE), array)
  end subroutine

  subroutine RANKED(scratch)(tile, array, lo, hi)
    class(bellows_tile), intent(in) :: tile
    ELEMENT, pointer, intent(out) :: array SHAPE
    integer, intent(in) :: lo(:), hi(:)
    call TYPED(lend)(tile, lo, hi, array)
  end subroutine

#undef RANKED
#undef SHAPE
