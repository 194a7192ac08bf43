! Receivers in Fortran. Every third cell of a row appends its step and its place, last place first.
! A later phase fails the job unless each tile's list has them all, in that order.
module listener
  use bellows
  implicit none
  type :: sample
    integer :: step, i
  end type
  integer, parameter :: steps = 40, row = 5
  type(bellows_field) :: u, samples
  type(bellows_phase) :: listen, review

contains

  subroutine listen_box(t)
    type(bellows_tile), intent(in) :: t
    integer, pointer :: count(:, :)
    integer :: i
    call t%write(u, count)
    count(t%lo(1):t%staggered_hi(1), t%lo(2):t%hi(2)) = &
      count(t%lo(1):t%staggered_hi(1), t%lo(2):t%hi(2)) + 1
    if (t%lo(2) > row .or. t%hi(2) < row) return
    do i = t%lo(1), t%hi(1)
      if (mod(i, 3) == 0) call t%append(samples, sample(count(i, row), i), order=-i)
    end do
  end subroutine

  subroutine review_tile(t)
    type(bellows_tile), intent(in) :: t
    type(sample), pointer :: heard(:)
    integer :: step, i, n
    if (t%lo(2) > row .or. t%hi(2) < row) return
    if (t%list_size(samples) /= steps*(t%hi(1)/3 - (t%lo(1) - 1)/3)) call bellows_fail('too few')
    call c_f_pointer(t%read_list(samples), heard, [t%list_size(samples)])
    n = 0
    do step = 1, steps
      do i = t%hi(1)/3*3, t%lo(1), -3
        n = n + 1
        if (heard(n)%step /= step .or. heard(n)%i /= i) call bellows_fail('out of order')
      end do
    end do
    call t%emit('heard')
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    iterate = loop%step() < steps
    call loop%run(merge(listen, review, iterate))
  end function

end module

program main
  use listener
  implicit none
  type(bellows_program) :: p
  p = bellows_program([40, 24])
  u = p%field('u', 0, staggered=[.true., .false.])
  samples = p%list('samples', sample(0, 0))
  listen = p%phase('listen', listen_box, updates=[u], any_box=.true., appends=[samples])
  review = p%phase('review', review_tile, reads=[samples])
  call p%run(iterate)
end program
