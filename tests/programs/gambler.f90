! In one superstep of many, the kernel adds a random number, which no kernel may.
module gambling
  use bellows
  implicit none
  type(bellows_field) :: u
  type(bellows_phase) :: spread
contains
  subroutine begin(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: a(:)
    call t%write(u, a)
    a(t%lo(1):t%hi(1)) = 1
  end subroutine

  subroutine sweep(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: old(:), new(:)
    real(8) :: noise
    noise = 0
    if (t%step == 107) call random_number(noise)
    call t%read(u, old)
    call t%write(u, new)
    new(t%lo(1):t%hi(1)) = old(t%lo(1) - 1:t%hi(1) - 1)/2 + noise
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    call loop%run(spread)
    iterate = .true.
  end function
end module

program main
  use gambling
  implicit none
  type(bellows_program) :: p
  p = bellows_program([64])
  u = p%field('u', 0d0, margin=bellows_halo(1))
  call p%start(begin)
  spread = p%phase('spread', sweep, reads=[u], halo=bellows_halo(1), overwrites=[u])
  call p%stop_after(120)
  call p%run(iterate)
end program
