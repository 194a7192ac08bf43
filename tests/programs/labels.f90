! Each cell takes the least label around it, with the greatest integer as the wall. The weights come
! from MATMUL, which the Fortran library computes in a way that suits the processor.
module labels
  use bellows
  implicit none
  type(bellows_field) :: label
  type(bellows_phase) :: spread
  type(bellows_reduction) :: least
  real(8), allocatable :: weights(:, :)
contains
  subroutine number(t)
    type(bellows_tile), intent(in) :: t
    integer(8), pointer :: a(:)
    integer :: i
    call t%write(label, a)
    a(t%lo(1):t%hi(1)) = [(nint(i*weights(1, 1)), i=t%lo(1), t%hi(1))]
  end subroutine

  subroutine sweep(t)
    type(bellows_tile), intent(in) :: t
    integer(8), pointer :: old(:), new(:)
    integer :: i
    call t%read(label, old)
    call t%write(label, new)
    do i = t%lo(1), t%hi(1)
      new(i) = minval(old(i - 1:i + 1))
      call t%reduce(least, new(i))
    end do
    if (t%lo(1) == 1 .and. old(0) /= huge(0_8)) call bellows_fail('the wall has another value')
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    character(40) :: line
    call loop%run(spread)
    write (line, '(i0)') loop%integer_result(least)
    call loop%emit(trim(line))
    iterate = .false.
  end function
end module

program main
  use labels
  implicit none
  type(bellows_program) :: p
  allocate (weights(64 + command_argument_count(), 64 + command_argument_count()), source=0.125d0)
  weights = matmul(weights, weights)
  p = bellows_program([64])
  label = p%field('label', huge(0_8), margin=bellows_halo(1))
  least = p%min(integers=.true.)
  call p%start(number)
  spread = p%phase('spread', sweep, reads=[label], halo=bellows_halo(1), overwrites=[label], &
                   reduces=[least])
  call p%run(iterate)
end program
