! Uses every part of the Fortran interface, and so of the C one, and checks what it gets against
! the same sums on plain arrays. Usage: tour STEPS [MISTAKE | FILE.h5]
module tour
  use, intrinsic :: iso_fortran_env
  use bellows
  use omp_lib
  implicit none
  integer, parameter :: nx = 24, ny = 10, width = 3
  type :: state
    integer(int8) :: odd  ! So that there is padding.
    integer(int64) :: gain
  end type
  type :: visit
    integer :: corner(2)
    real(real64) :: step
  end type
  type(bellows_field) :: first, last, now, before, face, loaded, visits
  type(bellows_reduction) :: cells, sums, least, most, visited
  type(bellows_phase) :: advance
  integer :: steps
  character(200) :: mode

contains

  subroutine expect(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    character(100) :: message  ! A temporary would be on the heap, and never be freed.
    if (holds) return
    message = 'wrong: '//what
    call bellows_fail(message)
  end subroutine

  ! A loop that the compiler can vectorise must give what one call at a time does.
  subroutine expect_exp_alike(seed)
    integer, intent(in) :: seed
    real(real64) :: x(64), together(64)
    real(real64), volatile :: alone
    integer :: i
    x = [(real(i, real64)/seed, i=1, 64)]
    together = exp(x)
    do i = 1, 64
      alone = x(i)
      call expect(transfer(exp(alone), 0_int64) == transfer(together(i), 0_int64), 'exp in a loop')
    end do
  end subroutine

  subroutine begin(t)
    type(bellows_tile), intent(in) :: t
    integer(int64), pointer :: a(:, :, :), b(:, :, :)
    real(real32), pointer :: f(:, :)
    real(real64), pointer :: h(:, :)
    integer :: i, j, m
    call t%write(first, a); call t%write(last, b); call t%write(face, f); call t%read(loaded, h)
    call expect(all(lbound(a) == [1, t%lo(1:2) - 1]) .and. size(a, 1) == width, 'width first')
    call expect(all(ubound(b) == [t%hi(1) + 1, t%hi(2) + 1, width]), 'width last')
    call expect(all(lbound(f) == t%lo(1:2) - [2, 0]), 'a one-sided margin')
    call expect(all(ubound(f) == t%hi(1:2) + [1, 0]), 'staggering')
    call expect(mod(t%lo(1), 4) == 1 .and. t%hi(2) - t%lo(2) < 5, 'the limits on tiles')
    do concurrent(i=t%lo(1):t%hi(1), j=t%lo(2):t%hi(2), m=1:width)
      a(m, i, j) = i + 100*j + 10000*m
      b(i, j, m) = a(m, i, j)
    end do
    f(t%lo(1):, :) = spread([(real(i), i=t%lo(1), t%hi(1) + 1)], 2, size(f, 2))
    if (index(mode, '.h5') > 0) then
      call expect(nint(h(t%lo(1), t%lo(2))) == a(1, t%lo(1), t%lo(2)), 'what was loaded')
    end if
    call expect_exp_alike(t%lo(1) + t%lo(2))
    call t%reduce(cells, product(t%hi - t%lo + 1))
    if (all(t%lo == 1)) call t%emit('the first tile starts')
  end subroutine

  subroutine inflow(t, lo, hi)
    type(bellows_tile), intent(in) :: t
    integer, intent(in) :: lo(3), hi(3)
    real(real32), pointer :: f(:, :)
    call t%write(face, f)
    f(lo(1):hi(1), lo(2):hi(2)) = -real(t%step)
  end subroutine

  subroutine add_to(lo, hi, old, new)
    integer, intent(in) :: lo(3), hi(3)
    integer, intent(in) :: old(lo(1):hi(1), lo(2):hi(2))
    integer, intent(out) :: new(lo(1):hi(1), lo(2):hi(2))
    new = old + 1
  end subroutine

  subroutine step_tile(t)
    type(bellows_tile), intent(in) :: t
    integer(int64), pointer :: a(:, :, :), b(:, :, :), too_flat(:, :)
    real(real32), pointer :: f(:, :)
    type(state), pointer :: g
    type(visit), pointer :: items(:)
    integer :: m, count, threads, i, j
    if (mode == 'type') call t%read(first, f)
    if (mode == 'rank') call t%read(first, too_flat)
    if (mode == 'write') call t%write(face, f)
    if (mode == 'reduction') call t%reduce(least, 1)
    !$omp parallel num_threads(3)
    threads = omp_get_num_threads()
    !$omp end parallel
    call expect(threads == 1 .and. omp_get_max_threads() == 1, 'OpenMP has threads')

    call c_f_pointer(t%globals, g)
    call t%read(first, a); call t%read(last, b); call t%read(face, f)
    do m = 1, width; do j = t%lo(2) - 1, t%hi(2) + 1; do i = t%lo(1) - 1, t%hi(1) + 1
      call expect(a(m, i, j) == b(i, j, m), 'the two layouts agree')
      call expect(a(m, i, j) == max(1, min(nx, i)) + 100*(modulo(j - 1, ny) + 1) + 10000*m, 'halo')
    end do; end do; end do
    i = t%lo(1) - 2
    call expect(nint(f(i, t%lo(2))) == merge(-t%step, int(i, int64), i < 1), 'the edge function')
    do m = 1, width
      call t%reduce(sums, g%gain*sum(a(m, t%lo(1):t%hi(1), t%lo(2):t%hi(2))), m)
    end do
    call t%reduce(least, f(i, t%lo(2)))
    call t%reduce(most, real(f(t%hi(1) + 1, t%lo(2)), real64))
    call add_to(t%lo, t%hi, t%input(now, 0), t%output(before, 0))

    count = t%list_size(visits)
    call c_f_pointer(t%read_list(visits), items, [count])
    call expect(all(items%step < t%step), 'the list as it was')
    call c_f_pointer(t%write_list(visits, count + 1), items, [count + 1])
    items(count + 1) = visit(t%lo(1:2), real(t%step, real64))
    call expect(all(items%corner(1) == t%lo(1)), 'the list')
    call t%reduce(visited, count + 1)
  end subroutine

  logical function body(loop)
    type(bellows_loop), intent(in) :: loop
    type(state), pointer :: g
    integer :: m, done
    call c_f_pointer(loop%globals, g)
    if (loop%iteration == 0) call expect(loop%integer_result(cells) == nx*ny, 'the start''s sum')
    done = loop%iteration + 1
    g%gain = g%gain + 1
    call loop%run(advance)
    call expect(mode /= 'loop', 'the loop, as asked')
    call expect(nint(loop%result(least)) == -loop%step(), 'the minimum')
    call expect(nint(loop%result(most)) == nx + 1, 'the maximum')
    call expect(loop%integer_result(visited) == done, 'the length of lists')
    do m = 1, width
      call expect(loop%integer_result(sums, m) == (done + 7_int64)* &
                  (ny*nx*(nx + 1)/2 + 50*nx*ny*(ny + 1) + 10000*m*nx*ny), 'the sums')
    end do
    call expect(nint(loop%cell(now, [nx, 3])) == done, 'the swap')
    call expect(nint(loop%cell(last, [5, 7], 2)) == 20705, 'a cell')
    call loop%allow_export()
    body = done < steps
    if (body) return
    call loop%emit('the tour is over')
    call loop%snapshot([first, last, face, visits])
    call loop%snapshot([first, last], 'part', lo=[3, 2], hi=[20, 9], every=[4, 1], time=0.5d0)
  end function

end module

program main
  use tour
  implicit none
  type(bellows_program) :: p
  type(bellows_halo) :: around, upwind
  type(state), pointer :: g

  call get_command_argument(1, mode)
  read (mode, *) steps
  call get_command_argument(2, mode)
  p = bellows_program([nx, ny], periodic=[.false., .true.])
  call c_f_pointer(p%globals(state(0_int8, 0)), g)
  g%gain = 7
  around = bellows_halo(1, corners=.true.)
  upwind = bellows_halo(0, below=[2])
  first = p%field('first', 0_int64, margin=around, width=width)
  last = p%field('last', 0_int64, margin=around, width=width, width_last=.true.)
  face = p%field('face', 0.0, margin=upwind, staggered=[.true.])
  now = p%field('now', 0)
  before = p%field('before', 0)
  loaded = p%field('loaded', 0d0)
  if (mode == 'logical') loaded = p%field('flag', .true.)
  visits = p%list('visits', visit(0, 0))
  cells = p%sum(integers=.true.)
  sums = p%sum(width, integers=.true.)
  least = p%min()
  most = p%max()
  visited = p%max(integers=.true.)

  call p%extend([first], bellows_all_edges)
  call p%mirror([last], bellows_low_x + bellows_high_x, signs=[1, 1, 1])
  call p%edge(face, bellows_low_x, inflow)
  call p%tiles(most=[0, 5], multiple_of=[4])
  if (index(mode, '.h5') > 0) call p%load(loaded, mode, 'data', units='m', missing=10101d0)
  call p%start(begin)
  advance = p%phase('advance', step_tile, [first, last], around, overwrites=[before], &
                    updates=[visits], reduces=[sums, least, most, visited])
  call p%reads(advance, [face], merge(around, upwind, mode == 'margin'))
  call p%swaps(advance, now, before)
  call p%expect_steps(3*steps)
  call p%run(body)
end program
