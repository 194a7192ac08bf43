! sluice.c, in Fortran, for 20 supersteps.
module sluicing
  use bellows
  implicit none
  type(bellows_field) :: level, flux
  type(bellows_phase) :: flow, settle
contains
  subroutine begin(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: a(:)
    integer :: i
    call t%write(level, a)
    a(t%lo(1):t%hi(1)) = [(mod(i - 1, 701), i=t%lo(1), t%hi(1))]
  end subroutine

  subroutine add_flux(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: a(:), f(:)
    call t%read(level, a)
    call t%write(flux, f)
    f(t%lo(1):t%hi(1)) = f(t%lo(1):t%hi(1)) + a(t%lo(1):t%hi(1))/4
  end subroutine

  subroutine apply_flux(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: a(:), f(:)
    call t%write(level, a)
    call t%read(flux, f)
    a(t%lo(1):t%hi(1)) = a(t%lo(1):t%hi(1)) + (f(t%lo(1) - 1:t%hi(1) - 1) - f(t%lo(1):t%hi(1)))
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    call loop%run(flow)
    call loop%run(settle)
    iterate = .true.
  end function
end module

program main
  use sluicing
  implicit none
  type(bellows_program) :: p
  p = bellows_program([49152], periodic=[.true.])
  level = p%field('level', 0d0)
  flux = p%field('flux', 0d0, margin=bellows_halo(1))
  call p%start(begin)
  flow = p%phase('flow', add_flux, reads=[level], updates=[flux])
  settle = p%phase('settle', apply_flux, reads=[flux], halo=bellows_halo(1), updates=[level], &
                   discards=[flux])
  call p%stop_after(20)
  call p%run(iterate)
end program
