! solver.c, in Fortran.
module solving
  use bellows
  use iso_c_binding, only: c_f_pointer
  use iso_fortran_env, only: error_unit
  implicit none
  integer(8) :: steps, length
  logical :: tells
  type(bellows_field) :: u
  type(bellows_reduction) :: total
  type(bellows_phase) :: relax
contains
  subroutine relax_tile(t)
    type(bellows_tile), intent(in) :: t
    real(8), pointer :: old(:), new(:), source
    integer :: i
    call c_f_pointer(t%globals, source)
    call t%read(u, old)
    call t%write(u, new)
    do i = t%lo(1), t%hi(1)
      new(i) = (old(i - 1) + old(i + 1))/2 + source
    end do
    call t%reduce(total, new(t%lo(1)))
  end subroutine

  subroutine tell(what)
    character(*), intent(in) :: what
    if (.not. tells) return
    write (error_unit, '(a)') what
    flush (error_unit)
  end subroutine

  logical function iterate(loop)
    type(bellows_loop), intent(in) :: loop
    real(8), pointer :: source
    integer(8) :: n
    call c_f_pointer(loop%globals, source)
    call tell('body begins')
    do n = 1, length
      call loop%run(relax)
      source = 1/(1 + loop%result(total))
    end do
    call tell('body ends')
    iterate = loop%step() < steps
  end function
end module

program main
  use solving
  implicit none
  type(bellows_program) :: p
  real(8), pointer :: source
  character(32) :: word
  call get_command_argument(1, word)
  read (word, *) steps
  call get_command_argument(2, word)
  read (word, *) length
  tells = command_argument_count() > 2
  p = bellows_program([1024])
  call c_f_pointer(p%globals(0d0), source)
  u = p%field('u', 0d0, margin=bellows_halo(1))
  total = p%sum()
  relax = p%phase('relax', relax_tile, reads=[u], halo=bellows_halo(1), overwrites=[u], reduces=[total])
  call p%run(iterate)
end program
