! Elastic waves on Bellows. mpi.f90 is the same program on MPI, and gives the same bits.
! Usage: elastic NX NY NZ STEPS OUTPUT_EVERY
module elastic
  use bellows
  use elastic_kernels
  implicit none
  real(wp), parameter :: zero = 0
  type(bellows_field) :: mu, v(3), s(6)  ! The stresses are xx, yy, zz, xy, xz and yz.
  type(bellows_phase) :: stress, velocity, measure
  type(bellows_reduction) :: peak

contains

  subroutine start_tile(t)
    type(bellows_tile), intent(in) :: t
    call initialise(t%lo, t%hi, t%output(mu, zero), t%output(s(3), zero))
  end subroutine

  subroutine surface_tile(t, lo, hi)
    type(bellows_tile), intent(in) :: t
    integer, intent(in) :: lo(3), hi(3)
    call lift_surface(t%whole_lo, t%whole_hi, lo, hi, &
                      t%input(v(1), zero), t%input(v(2), zero), t%output(v(3), zero))
  end subroutine

  subroutine stress_tile(t)
    type(bellows_tile), intent(in) :: t
    real(wp), pointer :: source
    call c_f_pointer(t%globals, source)
    call update_stress(t%whole_lo, t%whole_hi, t%lo, t%hi, t%staggered_hi, &
                       source, t%input(mu, zero), &
                       t%input(v(1), zero), t%input(v(2), zero), t%input(v(3), zero), &
                       t%output(s(1), zero), t%output(s(2), zero), t%output(s(3), zero), &
                       t%output(s(4), zero), t%output(s(5), zero), t%output(s(6), zero))
  end subroutine

  subroutine velocity_tile(t)
    type(bellows_tile), intent(in) :: t
    call update_velocity(t%whole_lo, t%whole_hi, t%lo, t%hi, t%staggered_hi, &
                         t%output(v(1), zero), t%output(v(2), zero), t%output(v(3), zero), &
                         t%input(s(1), zero), t%input(s(2), zero), t%input(s(3), zero), &
                         t%input(s(4), zero), t%input(s(5), zero), t%input(s(6), zero))
  end subroutine

  subroutine measure_tile(t)
    type(bellows_tile), intent(in) :: t
    call t%reduce(peak, shaking(t%lo, t%hi, t%input(v(3), zero)))
  end subroutine

  logical function time_step(loop) result(goes_on)
    type(bellows_loop), intent(in) :: loop
    real(wp), pointer :: source
    character(80) :: line
    integer :: step
    step = loop%iteration + 1
    call c_f_pointer(loop%globals, source)
    source = pulse(step)
    call loop%run(stress)
    call loop%run(velocity)
    goes_on = step < steps
    if (mod(step, output_every) /= 0) return
    call loop%run(measure)
    write (line, '(a, i0, a, es16.9)') 'step ', step, ': shaking', real(loop%result(peak), wp)
    call loop%emit(line)
    call loop%snapshot([v(3)], time=dble(step*dt))
  end function

end module

program main
  use elastic
  implicit none
  character(3), parameter :: names(9) = ['vx ', 'vy ', 'vz ', 'sxx', 'syy', 'szz', &
                                         'sxy', 'sxz', 'syz']
  type(bellows_program) :: p
  type(bellows_field) :: f(9)
  real(wp), pointer :: source
  integer :: a

  call set_up()
  p = bellows_program(n)
  ! Ten fields with two ghost cells each make small tiles dear, but skewing wants short rows.
  if (all(n >= 192)) call p%tiles(least=[128, 24, 48])
  call c_f_pointer(p%globals(zero), source)
  mu = p%field('mu', 1._wp, margin=bellows_halo(2))
  do a = 1, 9
    f(a) = p%field(names(a), zero, margin=bellows_halo(2), staggered=shift(:, a) == 1)
  end do
  v = f(1:3); s = f(4:9)

  call p%mirror(v(1:2), bellows_low_z)
  call p%edge(v(3), bellows_low_z, surface_tile)
  call p%mirror([s(3), s(5), s(6)], bellows_low_z, -1)

  peak = p%max(name='peak')
  call p%start(start_tile)
  stress = p%phase('stress', stress_tile, [mu], bellows_halo(1, corners=.true.), updates=s, &
                   any_box=.true.)
  velocity = p%phase('velocity', velocity_tile, updates=v, any_box=.true.)
  measure = p%phase('measure', measure_tile, reads=[v(3)], reduces=[peak])
  do a = 1, 9
    call p%reads(merge(stress, velocity, a <= 3), [f(a)], &
                 bellows_halo(below=reach(:, a), above=reach(:, a)))
  end do
  call p%run(time_step)
end program
