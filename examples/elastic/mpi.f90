! Elastic waves on plain MPI: the twin of main.f90. It has no restart files, and its size is fixed.
! Usage: mpirun -n RANKS elastic-mpi NX NY NZ STEPS OUTPUT_EVERY
module elastic_mpi
  use mpi_f08
  use elastic_kernels
  implicit none

  type :: field
    real(wp), allocatable :: a(:, :, :)
  end type
  type :: message
    real(wp), allocatable :: outgoing(:), incoming(:)
  end type

  type(MPI_Comm) :: grid
  integer :: rank, lo(3), hi(3), neighbour(2, 3)
  type(field) :: mu, f(9)  ! vx, vy, vz, sxx, syy, szz, sxy, sxz and syz.
  type(message), asynchronous :: messages(2, 3, 9)

contains

  ! Rows stay whole, since long ones vectorise better.
  subroutine decompose()
    integer :: ranks, dims(3), coords(3), axis, a
    call MPI_Comm_size(MPI_COMM_WORLD, ranks)
    dims = [1, 0, 0]
    call MPI_Dims_create(ranks, 3, dims)
    if (any(n/dims < 2)) error stop 'too many ranks for this grid'
    call MPI_Cart_create(MPI_COMM_WORLD, 3, dims, [.false., .false., .false.], .true., grid)
    call MPI_Comm_rank(grid, rank)
    call MPI_Cart_coords(grid, rank, 3, coords)
    lo = coords*n/dims + 1
    hi = (coords + 1)*n/dims
    do axis = 1, 3
      call MPI_Cart_shift(grid, axis - 1, 1, neighbour(1, axis), neighbour(2, axis))
    end do
    call make(mu, hi)
    do a = 1, 9
      call make(f(a), hi + shift(:, a))
    end do
  end subroutine

  subroutine make(new, last)
    type(field), intent(out) :: new
    integer, intent(in) :: last(3)
    allocate (new%a(lo(1) - 2:last(1) + 2, lo(2) - 2:last(2) + 2, lo(3) - 2:last(3) + 2))
    new%a = 0
  end subroutine

  ! The points of field a that go to the neighbour on one side, or else those that come from it.
  subroutine find_slab(a, side, axis, is_ghost, from, to)
    integer, intent(in) :: a, side, axis
    logical, intent(in) :: is_ghost
    integer, intent(out) :: from(3), to(3)
    from = lo
    to = hi + shift(:, a)
    if (side == 1) then
      from(axis) = lo(axis) + merge(-reach(axis, a), shift(axis, a), is_ghost)
    else
      from(axis) = hi(axis) + 1 + merge(shift(axis, a), -reach(axis, a), is_ghost)
    end if
    to(axis) = from(axis) + reach(axis, a) - 1
  end subroutine

  subroutine copy_out(slab, buffer)
    real(wp), intent(in) :: slab(:, :, :)
    real(wp), intent(out) :: buffer(size(slab, 1), size(slab, 2), size(slab, 3))
    buffer = slab
  end subroutine

  subroutine copy_in(buffer, slab)
    real(wp), intent(out) :: slab(:, :, :)
    real(wp), intent(in) :: buffer(size(slab, 1), size(slab, 2), size(slab, 3))
    slab = buffer
  end subroutine

  subroutine exchange(first, last)
    integer, intent(in) :: first, last
    type(MPI_Request) :: requests(2*size(messages))
    integer :: a, side, axis, from(3), to(3), count, pending
    pending = 0
    do a = first, last; do axis = 1, 3; do side = 1, 2
      if (reach(axis, a) == 0 .or. neighbour(side, axis) == MPI_PROC_NULL) cycle
      call find_slab(a, side, axis, .false., from, to)
      count = product(to - from + 1)
      associate (m => messages(side, axis, a), peer => neighbour(side, axis))
        if (.not. allocated(m%outgoing)) allocate (m%outgoing(count), m%incoming(count))
        call MPI_Irecv(m%incoming, count, MPI_REAL, peer, a, grid, requests(pending + 1))
        call copy_out(f(a)%a(from(1):to(1), from(2):to(2), from(3):to(3)), m%outgoing)
        call MPI_Isend(m%outgoing, count, MPI_REAL, peer, a, grid, requests(pending + 2))
      end associate
      pending = pending + 2
    end do; end do; end do
    call MPI_Waitall(pending, requests, MPI_STATUSES_IGNORE)
    do a = first, last; do axis = 1, 3; do side = 1, 2
      if (.not. allocated(messages(side, axis, a)%incoming)) cycle
      call find_slab(a, side, axis, .true., from, to)
      call copy_in(messages(side, axis, a)%incoming, &
                   f(a)%a(from(1):to(1), from(2):to(2), from(3):to(3)))
    end do; end do; end do
  end subroutine

  ! Above the surface, field a is its mirror image, times `sign`.
  subroutine mirror(a, sign)
    integer, intent(in) :: a, sign
    integer :: k
    if (lo(3) > 1) return
    do k = 1, reach(3, a)
      f(a)%a(:, :, 1 - k) = sign*f(a)%a(:, :, k + shift(3, a))
    end do
  end subroutine

  ! As raw numbers, x varying fastest. Of two ranks that have a point, the lower leaves it out.
  subroutine write_vz(step)
    integer, intent(in) :: step
    character(32) :: name
    type(MPI_File) :: file
    type(MPI_Datatype) :: part
    real(wp), allocatable :: own(:, :, :)
    own = f(3)%a(lo(1):hi(1), lo(2):hi(2), lo(3):hi(3) + merge(1, 0, hi(3) == n(3)))
    write (name, '(a, i0, a)') 'vz-', step, '.raw'
    call MPI_Type_create_subarray(3, n + shift(:, 3), shape(own), lo - 1, MPI_ORDER_FORTRAN, &
                                  MPI_REAL, part)
    call MPI_Type_commit(part)
    call MPI_File_open(grid, name, MPI_MODE_CREATE + MPI_MODE_WRONLY, MPI_INFO_NULL, file)
    call MPI_File_set_view(file, 0_MPI_OFFSET_KIND, MPI_REAL, part, 'native', MPI_INFO_NULL)
    call MPI_File_write_all(file, own, size(own), MPI_REAL, MPI_STATUS_IGNORE)
    call MPI_File_close(file)
    call MPI_Type_free(part)
  end subroutine

end module

program main
  use elastic_mpi
  implicit none
  integer :: step
  real(wp) :: peak
  double precision :: began

  call MPI_Init()
  call set_up()
  call decompose()
  call initialise(lo, hi, mu%a, f(6)%a)
  call MPI_Barrier(grid)
  began = MPI_Wtime()
  do step = 1, steps
    call exchange(1, 3)
    call mirror(1, 1); call mirror(2, 1)
    if (lo(3) == 1) call lift_surface(lo, hi, lo, hi, f(1)%a, f(2)%a, f(3)%a)
    call update_stress(lo, hi, lo, hi, hi + 1, pulse(step), mu%a, f(1)%a, f(2)%a, f(3)%a, &
                       f(4)%a, f(5)%a, f(6)%a, f(7)%a, f(8)%a, f(9)%a)
    call exchange(4, 9)
    call mirror(6, -1); call mirror(8, -1); call mirror(9, -1)
    call update_velocity(lo, hi, lo, hi, hi + 1, f(1)%a, f(2)%a, f(3)%a, &
                         f(4)%a, f(5)%a, f(6)%a, f(7)%a, f(8)%a, f(9)%a)
    if (mod(step, output_every) /= 0) cycle
    call MPI_Allreduce(shaking(lo, hi, f(3)%a), peak, 1, MPI_REAL, MPI_MAX, grid)
    if (rank == 0) print '(a, i0, a, es16.9)', 'step ', step, ': shaking', peak
    if (rank == 0) write (0, '(a, f0.3, a)') 'the loop took ', MPI_Wtime() - began, ' s so far'
    call write_vz(step)
  end do
  call MPI_Finalize()
end program
