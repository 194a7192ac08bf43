! Elastic waves in three dimensions: velocities and stresses on a staggered grid, to fourth order in
! space. The top (k = 1) is a free surface, and the other sides absorb. Cells and the density are 1.
!
! Both main.f90 and mpi.f90 call these routines, which know of neither. Each works on the cells lo
! to hi, and declares two ghost cells around them. A staggered array has one more point: point i is
! the lower face of cell i. The two updates do only the cells `from` to `to` of those, and staggered
! points up to `top`.
module elastic_kernels
  implicit none
  integer, parameter :: wp = kind(1.0)
  real(wp), parameter :: dt = 0.2_wp, c1 = 9/8._wp, c2 = -1/24._wp
  ! For vx, vy, vz, sxx, syy, szz, sxy, sxz and syz: along which dimensions it is staggered, and how
  ! many of its ghost cells are read.
  integer, parameter :: shift(3, 9) = reshape([1, 0, 0, 0, 1, 0, 0, 0, 1, &
                                               0, 0, 0, 0, 0, 0, 0, 0, 0, &
                                               1, 1, 0, 1, 0, 1, 0, 1, 1], [3, 9])
  integer, parameter :: reach(3, 9) = reshape([1, 2, 2, 2, 1, 2, 2, 2, 1, &
                                               2, 0, 0, 0, 2, 0, 0, 0, 2, &
                                               1, 1, 0, 1, 0, 1, 0, 1, 1], [3, 9])
  integer :: n(3), steps, output_every
  real(wp), allocatable :: damp_x(:), damp_y(:), damp_z(:)

contains

  ! Usage: PROGRAM NX NY NZ STEPS OUTPUT_EVERY
  subroutine set_up()
    integer :: values(5), a, status, i
    character(32) :: word
    do a = 1, 5
      call get_command_argument(a, word)
      read (word, *, iostat=status) values(a)
      if (status /= 0 .or. values(a) < 1) error stop 'give NX NY NZ STEPS OUTPUT_EVERY'
    end do
    n = values(1:3); steps = values(4); output_every = values(5)
    damp_x = [(sponge(min(i, n(1) + 2 - i)), i=1, n(1) + 1)]
    damp_y = [(sponge(min(i, n(2) + 2 - i)), i=1, n(2) + 1)]
    damp_z = [(sponge(n(3) + 2 - i), i=1, n(3) + 1)]
  end subroutine

  pure real(wp) function sponge(distance)
    integer, intent(in) :: distance
    sponge = 1 - 0.04_wp*(max(0, 13 - distance)/12._wp)**2
  end function

  ! A soft basin in stiffer rock, whose Lame constants are equal. The ground hums faintly.
  pure subroutine initialise(lo, hi, mu, szz)
    integer, intent(in) :: lo(3), hi(3)
    real(wp), intent(inout), dimension(lo(1) - 2:hi(1) + 2, lo(2) - 2:hi(2) + 2, &
                                       lo(3) - 2:hi(3) + 2) :: mu, szz
    integer :: i, j, k
    real(wp) :: at(3)
    do concurrent(k=lo(3) - 1:hi(3) + 1, j=lo(2) - 1:hi(2) + 1, i=lo(1) - 1:hi(1) + 1)
      at = real([i, j, k], wp)/n
      mu(i, j, k) = merge(0.4_wp, 1 + at(3)/2, sum((at - [0.65_wp, 0.5_wp, 0._wp])**2) < 0.04_wp)
      if (any([i, j, k] < 1 .or. [i, j, k] > n)) mu(i, j, k) = 1
    end do
    do concurrent(k=lo(3):hi(3), j=lo(2):hi(2), i=lo(1):hi(1))
      szz(i, j, k) = 1e-9_wp*(mod(i*37 + j*101 + k*53 + mod(i*j + k, 89)**2, 199) - 99)
    end do
  end subroutine

  ! The stress that an explosion adds in a step.
  pure real(wp) function pulse(step)
    integer, intent(in) :: step
    real(wp) :: t
    t = min(step/30._wp - 1, 1._wp)
    pulse = -t*(1 - t*t)**3
  end function

  ! A derivative, from the four values around it.
  pure elemental real(wp) function d(a, b, c, e)
    real(wp), intent(in) :: a, b, c, e
    d = c1*(c - b) + c2*(e - a)
  end function

  pure subroutine update_velocity(lo, hi, from, to, top, vx, vy, vz, sxx, syy, szz, sxy, sxz, syz)
    integer, intent(in), dimension(3) :: lo, hi, from, to, top
    real(wp), intent(inout) :: vx(lo(1) - 2:hi(1) + 3, lo(2) - 2:hi(2) + 2, lo(3) - 2:hi(3) + 2)
    real(wp), intent(inout) :: vy(lo(1) - 2:hi(1) + 2, lo(2) - 2:hi(2) + 3, lo(3) - 2:hi(3) + 2)
    real(wp), intent(inout) :: vz(lo(1) - 2:hi(1) + 2, lo(2) - 2:hi(2) + 2, lo(3) - 2:hi(3) + 3)
    real(wp), intent(in), dimension(lo(1) - 2:hi(1) + 2, lo(2) - 2:hi(2) + 2, &
                                    lo(3) - 2:hi(3) + 2) :: sxx, syy, szz
    real(wp), intent(in) :: sxy(lo(1) - 2:hi(1) + 3, lo(2) - 2:hi(2) + 3, lo(3) - 2:hi(3) + 2)
    real(wp), intent(in) :: sxz(lo(1) - 2:hi(1) + 3, lo(2) - 2:hi(2) + 2, lo(3) - 2:hi(3) + 3)
    real(wp), intent(in) :: syz(lo(1) - 2:hi(1) + 2, lo(2) - 2:hi(2) + 3, lo(3) - 2:hi(3) + 3)
    integer :: i, j, k
    real(wp) :: damp
    do k = from(3), top(3)
      do j = from(2), top(2)
        damp = damp_y(j)*damp_z(k)
        do i = from(1), merge(top(1), 0, j <= to(2) .and. k <= to(3))
          vx(i, j, k) = damp*damp_x(i)*(vx(i, j, k) + dt*( &
            d(sxx(i - 2, j, k), sxx(i - 1, j, k), sxx(i, j, k), sxx(i + 1, j, k)) + &
            d(sxy(i, j - 1, k), sxy(i, j, k), sxy(i, j + 1, k), sxy(i, j + 2, k)) + &
            d(sxz(i, j, k - 1), sxz(i, j, k), sxz(i, j, k + 1), sxz(i, j, k + 2))))
        end do
        do i = from(1), merge(to(1), 0, k <= to(3))
          vy(i, j, k) = damp*damp_x(i)*(vy(i, j, k) + dt*( &
            d(sxy(i - 1, j, k), sxy(i, j, k), sxy(i + 1, j, k), sxy(i + 2, j, k)) + &
            d(syy(i, j - 2, k), syy(i, j - 1, k), syy(i, j, k), syy(i, j + 1, k)) + &
            d(syz(i, j, k - 1), syz(i, j, k), syz(i, j, k + 1), syz(i, j, k + 2))))
        end do
        do i = from(1), merge(to(1), 0, j <= to(2))
          vz(i, j, k) = damp*damp_x(i)*(vz(i, j, k) + dt*( &
            d(sxz(i - 1, j, k), sxz(i, j, k), sxz(i + 1, j, k), sxz(i + 2, j, k)) + &
            d(syz(i, j - 1, k), syz(i, j, k), syz(i, j + 1, k), syz(i, j + 2, k)) + &
            d(szz(i, j, k - 2), szz(i, j, k - 1), szz(i, j, k), szz(i, j, k + 1))))
        end do
      end do
    end do
  end subroutine

  ! The shear stresses on the surface are never updated, and so stay zero.
  pure subroutine update_stress(lo, hi, from, to, top, source, mu, &
                                vx, vy, vz, sxx, syy, szz, sxy, sxz, syz)
    integer, intent(in), dimension(3) :: lo, hi, from, to, top
    real(wp), intent(in) :: source
    real(wp), intent(in) :: mu(lo(1) - 2:hi(1) + 2, lo(2) - 2:hi(2) + 2, lo(3) - 2:hi(3) + 2)
    real(wp), intent(in) :: vx(lo(1) - 2:hi(1) + 3, lo(2) - 2:hi(2) + 2, lo(3) - 2:hi(3) + 2)
    real(wp), intent(in) :: vy(lo(1) - 2:hi(1) + 2, lo(2) - 2:hi(2) + 3, lo(3) - 2:hi(3) + 2)
    real(wp), intent(in) :: vz(lo(1) - 2:hi(1) + 2, lo(2) - 2:hi(2) + 2, lo(3) - 2:hi(3) + 3)
    real(wp), intent(inout), dimension(lo(1) - 2:hi(1) + 2, lo(2) - 2:hi(2) + 2, &
                                       lo(3) - 2:hi(3) + 2) :: sxx, syy, szz
    real(wp), intent(inout) :: sxy(lo(1) - 2:hi(1) + 3, lo(2) - 2:hi(2) + 3, lo(3) - 2:hi(3) + 2)
    real(wp), intent(inout) :: sxz(lo(1) - 2:hi(1) + 3, lo(2) - 2:hi(2) + 2, lo(3) - 2:hi(3) + 3)
    real(wp), intent(inout) :: syz(lo(1) - 2:hi(1) + 2, lo(2) - 2:hi(2) + 3, lo(3) - 2:hi(3) + 3)
    integer :: i, j, k, s(3)
    real(wp) :: exx, eyy, ezz, m
    do k = from(3), top(3)
      do j = from(2), top(2)
        do i = from(1), merge(to(1), 0, j <= to(2) .and. k <= to(3))
          exx = d(vx(i - 1, j, k), vx(i, j, k), vx(i + 1, j, k), vx(i + 2, j, k))
          eyy = d(vy(i, j - 1, k), vy(i, j, k), vy(i, j + 1, k), vy(i, j + 2, k))
          ezz = d(vz(i, j, k - 1), vz(i, j, k), vz(i, j, k + 1), vz(i, j, k + 2))
          m = dt*mu(i, j, k)
          sxx(i, j, k) = sxx(i, j, k) + m*(3*exx + eyy + ezz)
          syy(i, j, k) = syy(i, j, k) + m*(exx + 3*eyy + ezz)
          szz(i, j, k) = szz(i, j, k) + m*(exx + eyy + 3*ezz)
        end do
        do i = from(1), merge(top(1), 0, k <= to(3))
          sxy(i, j, k) = sxy(i, j, k) + dt/2*(mu(i, j, k) + mu(i - 1, j - 1, k))*( &
            d(vx(i, j - 2, k), vx(i, j - 1, k), vx(i, j, k), vx(i, j + 1, k)) + &
            d(vy(i - 2, j, k), vy(i - 1, j, k), vy(i, j, k), vy(i + 1, j, k)))
        end do
        do i = from(1), merge(top(1), 0, j <= to(2) .and. k > 1)
          sxz(i, j, k) = sxz(i, j, k) + dt/2*(mu(i, j, k) + mu(i - 1, j, k - 1))*( &
            d(vx(i, j, k - 2), vx(i, j, k - 1), vx(i, j, k), vx(i, j, k + 1)) + &
            d(vz(i - 2, j, k), vz(i - 1, j, k), vz(i, j, k), vz(i + 1, j, k)))
        end do
        do i = from(1), merge(to(1), 0, k > 1)
          syz(i, j, k) = syz(i, j, k) + dt/2*(mu(i, j, k) + mu(i, j - 1, k - 1))*( &
            d(vy(i, j, k - 2), vy(i, j, k - 1), vy(i, j, k), vy(i, j, k + 1)) + &
            d(vz(i, j - 2, k), vz(i, j - 1, k), vz(i, j, k), vz(i, j + 1, k)))
        end do
      end do
    end do
    s = [n(1)/3, n(2)/2, n(3)/6] + 1
    if (any(s < from) .or. any(s > to)) return
    sxx(s(1), s(2), s(3)) = sxx(s(1), s(2), s(3)) + source
    syy(s(1), s(2), s(3)) = syy(s(1), s(2), s(3)) + source
    szz(s(1), s(2), s(3)) = szz(s(1), s(2), s(3)) + source
  end subroutine

  ! The vertical velocity just above the surface, such that no normal stress builds up on it.
  pure subroutine lift_surface(lo, hi, from, to, vx, vy, vz)
    integer, intent(in), dimension(3) :: lo, hi, from, to
    real(wp), intent(in) :: vx(lo(1) - 2:hi(1) + 3, lo(2) - 2:hi(2) + 2, lo(3) - 2:hi(3) + 2)
    real(wp), intent(in) :: vy(lo(1) - 2:hi(1) + 2, lo(2) - 2:hi(2) + 3, lo(3) - 2:hi(3) + 2)
    real(wp), intent(inout) :: vz(lo(1) - 2:hi(1) + 2, lo(2) - 2:hi(2) + 2, lo(3) - 2:hi(3) + 3)
    integer :: i, j
    do concurrent(j=from(2):to(2), i=from(1):to(1))
      vz(i, j, 0) = vz(i, j, 2) + &
                    2*(vx(i + 1, j, 1) - vx(i, j, 1) + vy(i, j + 1, 1) - vy(i, j, 1))/3
    end do
  end subroutine

  ! How fast the ground moves up or down, at most.
  pure real(wp) function shaking(lo, hi, vz)
    integer, intent(in) :: lo(3), hi(3)
    real(wp), intent(in) :: vz(lo(1) - 2:hi(1) + 2, lo(2) - 2:hi(2) + 2, lo(3) - 2:hi(3) + 3)
    shaking = 0
    if (lo(3) == 1) shaking = maxval(abs(vz(lo(1):hi(1), lo(2):hi(2), 1)))
  end function

end module
