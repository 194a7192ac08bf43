! echoes.c, in Fortran.
module echoing
  use bellows
  implicit none
  integer, parameter :: frames = 6
  type(bellows_field) :: u, past, coarse
  type(bellows_phase) :: store, fold, average
contains
  subroutine begin(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: a(:)
    integer :: i
    call t%write(u, a)
    a(t%lo(1):t%hi(1)) = [(mod(i - 1, 7), i=t%lo(1), t%hi(1))]
  end subroutine

  subroutine shift(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: old(:), new(:), frame(:)
    call t%read(u, old)
    call t%write(u, new)
    call t%write(past, frame)
    frame = old(t%lo(1):t%hi(1))
    new(t%lo(1):t%hi(1)) = old(t%lo(1) - 1:t%hi(1) - 1)
  end subroutine

  subroutine add(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: a(:), frame(:)
    call t%write(u, a)
    call t%read(past, frame)
    a(t%lo(1):t%hi(1)) = 2*a(t%lo(1):t%hi(1)) + frame
  end subroutine

  subroutine halve(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: fine(:), sums(:)
    integer :: lo(3), hi(3), i
    call t%read(u, fine)
    call t%write(coarse, sums)
    call t%cells(coarse, lo, hi)
    do i = lo(1), hi(1)
      sums(i) = fine(2*i - 1) + fine(2*i)
    end do
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    real(8), pointer :: whole(:)
    integer :: n
    do n = 1, frames
      call loop%run(store, frame=n)
    end do
    do n = frames, 1, -1
      call loop%run(fold, frame=n)
    end do
    call loop%run(average)
    call c_f_pointer(loop%gather(coarse), whole, [48])
    whole = whole(48:1:-1)
    call loop%scatter(coarse, whole)
    call loop%snapshot([u, past, coarse])
    iterate = .false.
  end function
end module

program main
  use echoing
  implicit none
  type(bellows_program) :: p
  p = bellows_program([96], periodic=[.true.])
  u = p%field('u', 0d0, margin=bellows_halo(1))
  past = p%field('past', 0d0, frames=frames + 1)
  coarse = p%field('coarse', 0d0, coarsen=[2])
  call p%start(begin)
  store = p%phase('store', shift, reads=[u], halo=bellows_halo(1), overwrites=[u], stores=[past])
  fold = p%phase('fold', add, updates=[u], loads=[past])
  average = p%phase('average', halve, reads=[u], writes=[coarse])
  call p%run(iterate)
end program
