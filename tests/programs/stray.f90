! A kernel changes an array that Fortran's library has allocated, and to which only a frame points.
subroutine simulate()
  use bellows
  implicit none
  type(bellows_program) :: p
  type(bellows_field) :: u
  type(bellows_phase) :: add
  real(8), allocatable :: profile(:), snow(:, :)
  integer :: i
  allocate (profile(32))
  profile = [(0.1d0*i, i=1, 32)]
  snow = spread(profile, 2, 32)
  p = bellows_program([32, 32])
  u = p%field('u', 0d0)
  add = p%phase('add', step, updates=[u])
  call p%run(iterate)
contains
  subroutine step(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: v(:, :)
    call t%write(u, v)
    if (t%step == 20) snow(1, 1) = 5
    v(t%lo(1), t%lo(2)) = v(t%lo(1), t%lo(2)) + snow(1, 1)
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    call loop%run(add)
    iterate = loop%step() < 30
  end function
end subroutine

program stray
  call simulate()
end program
