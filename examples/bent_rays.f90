! A two-point ray tracer for cross-hole surveys, and the small wrapper that Tessel calls.
!
!   gfortran -O2 -frecursive -shared -fPIC -o libbent_rays.so bent_rays.f90
!
! -frecursive keeps local arrays on the stack, since several threads may trace at once.
module bent_rays
  use, intrinsic :: iso_c_binding, only: dp => c_double, i8 => c_int64_t
  implicit none
  private
  public :: trace_ray

  integer, parameter :: segments = 64, sweeps = 30

contains

  ! Tessel's row-major [0..nx, 0..nz] is Fortran's (nz, nx). Positions count from 0.
  integer(i8) function trace_ray(source, receiver, slowness, nx, nz, positions, values, room) bind(c)
    integer(i8), value :: nx, nz, room
    real(dp), intent(in) :: source(2), receiver(2), slowness(nz, nx)
    integer(i8), intent(out) :: positions(room)
    real(dp), intent(out) :: values(room)
    real(dp) :: x(0:segments), z(0:segments)

    call bend(source, receiver, slowness, x, z)
    trace_ray = cut_into_cells(x, z, nx, nz, positions, values, room)
  end function

  ! Starts from the straight ray, and moves each point to where the ray equation, (s z')' = ds/dz,
  ! wants it. Coarse paths settle quickly, so each one is the guess for a path of twice the points.
  pure subroutine bend(source, receiver, slowness, x, z)
    real(dp), intent(in) :: source(2), receiver(2), slowness(:, :)
    real(dp), intent(out) :: x(0:segments), z(0:segments)
    real(dp) :: dx, slope, s, gradient(2), middle
    integer :: gap, sweep, k

    x = [(source(1) + (receiver(1) - source(1)) * k / segments, k = 0, segments)]
    z(0) = source(2)
    z(segments) = receiver(2)
    gap = segments / 2
    do while (gap >= 1)
      do k = gap, segments, 2 * gap
        z(k) = (z(k - gap) + z(k + gap)) / 2
      end do
      dx = x(gap) - x(0)
      do sweep = 1, sweeps
        do k = gap, segments - gap, gap
          middle = (z(k - gap) + z(k + gap)) / 2
          slope = (z(k + gap) - z(k - gap)) / (2 * dx)
          call sample(slowness, x(k), z(k), s, gradient)
          middle = middle - dx**2 / 2 * (1 + slope**2) * (gradient(2) - slope * gradient(1)) / s
          z(k) = min(max((z(k) + middle) / 2, 0.0_dp), real(size(slowness, 1), dp))
        end do
      end do
      gap = gap / 2
    end do
  end subroutine

  ! The slowness and its gradient, interpolated between the cells' centres.
  pure subroutine sample(slowness, x, z, s, gradient)
    real(dp), intent(in) :: slowness(:, :), x, z
    real(dp), intent(out) :: s, gradient(2)
    real(dp) :: u, v, left, right
    integer :: i, k

    i = min(max(floor(x + 0.5_dp), 1), size(slowness, 2) - 1)
    k = min(max(floor(z + 0.5_dp), 1), size(slowness, 1) - 1)
    u = x + 0.5_dp - i
    v = z + 0.5_dp - k
    left = (1 - v) * slowness(k, i) + v * slowness(k + 1, i)
    right = (1 - v) * slowness(k, i + 1) + v * slowness(k + 1, i + 1)
    s = (1 - u) * left + u * right
    gradient(1) = right - left
    gradient(2) = (1 - u) * (slowness(k + 1, i) - slowness(k, i)) + u * (slowness(k + 1, i + 1) - slowness(k, i + 1))
  end subroutine

  ! The path's length in each cell that it meets. It counts them all, but stores no more than `room`.
  integer(i8) function cut_into_cells(x, z, nx, nz, positions, values, room) result(entries)
    real(dp), intent(in) :: x(0:segments), z(0:segments)
    integer(i8), intent(in) :: nx, nz, room
    integer(i8), intent(out) :: positions(room)
    real(dp), intent(out) :: values(room)
    real(dp) :: length, t
    integer(i8) :: cell, last
    integer :: k, piece, pieces

    entries = 0
    last = -1
    do k = 1, segments
      length = hypot(x(k) - x(k - 1), z(k) - z(k - 1))
      pieces = ceiling(8 * length)
      do piece = 1, pieces
        t = (piece - 0.5_dp) / pieces
        cell = min(int(x(k - 1) + t * (x(k) - x(k - 1)), i8), nx - 1) * nz &
             + min(int(z(k - 1) + t * (z(k) - z(k - 1)), i8), nz - 1)
        if (cell /= last) entries = entries + 1
        if (entries <= room) then
          if (cell /= last) values(entries) = 0
          positions(entries) = cell
          values(entries) = values(entries) + length / pieces
        end if
        last = cell
      end do
    end do
  end function

end module
