! Calls the functions of a Tessel program: tessel.h, for Fortran 2018. See docs/calling.md.
! Compile this file with your own, since a compiled module suits only the compiler that made it.
!
! Element (i, j, k) of an array here is [i - 1, j - 1, k - 1] in the program. A subroutine that fails
! stops the process with Tessel's message, unless it is given `status`, which is then not 0.
module tessel
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: error_unit, output_unit
  implicit none
  private
  public :: tessel_new, tessel_put, tessel_put_sparse, tessel_start, tessel_call, tessel_get, tessel_message, tessel_free

  type, public :: tessel_job
    type(c_ptr) :: handle = c_null_ptr
  end type

  integer(c_int), parameter, public :: tessel_csr = 0, tessel_csc = 1, tessel_coo = 2

  ! (job, name, x): a number, or an array of any rank.
  interface tessel_put
    module procedure put_f64, put_f32, put_i64, put_i32, put_c128, put_c64
  end interface
  interface tessel_get
    module procedure get_f64, get_f32, get_i64, get_i32, get_c128, get_c64, get_logical
  end interface
  ! (job, name, format, row_count, column_count, rows, columns, values), with indices that start at 1.
  interface tessel_put_sparse
    module procedure put_sparse_f64, put_sparse_f32
  end interface

  integer(c_int), parameter :: f64 = 0, f32 = 1, i64 = 2, i32 = 3, c128 = 4, c64 = 5

  type, bind(c) :: c_array
    type(c_ptr) :: data
    integer(c_int) :: type, rank
    integer(c_int64_t) :: shape(16)
    integer(c_int) :: is_column_major, item_bytes
    type(c_ptr) :: description
  end type

  type, bind(c) :: c_sparse
    integer(c_int) :: format
    integer(c_int64_t) :: row_count, column_count
    type(c_array) :: values, rows, columns
    integer(c_int) :: first_index
  end type

  interface
    integer(c_int) function c_put(job, name, array) bind(c, name="tessel_put")
      import
      type(c_ptr), value :: job
      character(kind=c_char) :: name(*)
      type(c_array) :: array
    end function
    integer(c_int) function c_get(job, name, array) bind(c, name="tessel_get")
      import
      type(c_ptr), value :: job
      character(kind=c_char) :: name(*)
      type(c_array) :: array
    end function
    type(c_ptr) function c_new() bind(c, name="tessel_new")
      import
    end function
    subroutine c_free(job) bind(c, name="tessel_free")
      import
      type(c_ptr), value :: job
    end subroutine
    type(c_ptr) function c_message(job) bind(c, name="tessel_message")
      import
      type(c_ptr), value :: job
    end function
    integer(c_int) function c_put_sparse(job, name, matrix) bind(c, name="tessel_put_sparse")
      import
      type(c_ptr), value :: job
      character(kind=c_char) :: name(*)
      type(c_sparse) :: matrix
    end function
    integer(c_int) function c_start(job, program, options) bind(c, name="tessel_start")
      import
      type(c_ptr), value :: job
      character(kind=c_char) :: program(*)
      type(c_ptr) :: options(*)
    end function
    integer(c_int) function c_call(job, name) bind(c, name="tessel_call")
      import
      type(c_ptr), value :: job
      character(kind=c_char) :: name(*)
    end function
    integer(c_size_t) function strlen(text) bind(c)
      import
      type(c_ptr), value :: text
    end function
  end interface

contains

  type(tessel_job) function tessel_new() result(job)
    job%handle = c_new()
    if (.not. c_associated(job%handle)) error stop "tessel: there is no room for a job"
  end function

  subroutine tessel_free(job)
    type(tessel_job), intent(inout) :: job
    call c_free(job%handle)
    job%handle = c_null_ptr
  end subroutine

  function tessel_message(job) result(message)
    type(tessel_job), intent(in) :: job
    character(:), allocatable :: message
    character(kind=c_char), pointer :: letters(:)
    call c_f_pointer(c_message(job%handle), letters, [strlen(c_message(job%handle))])
    allocate(character(size(letters)) :: message)
    if (size(letters) > 0) message = transfer(letters, message)
  end function

  ! The options are words with spaces between, as in "-n 8 --set steps=100".
  subroutine tessel_start(job, program, options, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: program
    character(*), intent(in), optional :: options
    integer, intent(out), optional :: status
    character(kind=c_char), allocatable, target :: letters(:)
    type(c_ptr), allocatable :: words(:)
    integer :: i
    allocate(words(0), letters(0))
    if (present(options)) letters = transfer(" " // options // " ", letters)
    where (letters == " ") letters = c_null_char
    do i = 2, size(letters)
      if (letters(i - 1) == c_null_char .and. letters(i) /= c_null_char) words = [words, c_loc(letters(i))]
    end do
    flush(output_unit)  ! So that what the program prints comes in its turn.
    call finish(job, c_start(job%handle, trim(program) // c_null_char, [words, c_null_ptr]), status)
  end subroutine

  subroutine tessel_call(job, name, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    integer, intent(out), optional :: status
    flush(output_unit)
    call finish(job, c_call(job%handle, trim(name) // c_null_char), status)
  end subroutine

  subroutine finish(job, outcome, status)
    type(tessel_job), intent(in) :: job
    integer(c_int), intent(in) :: outcome
    integer, intent(out), optional :: status
    if (present(status)) status = outcome
    if (present(status) .or. outcome == 0) return
    write(error_unit, "(a)") tessel_message(job)
    stop 1
  end subroutine

  type(c_array) function array_at(data, type, extents) result(array)
    type(c_ptr), intent(in) :: data
    integer(c_int), intent(in) :: type
    integer(c_int64_t), intent(in) :: extents(:)
    array = c_array(data, type, size(extents), 0, 1, 0, c_null_ptr)
    array%shape(:size(extents)) = max(extents, 0_c_int64_t)  ! gfortran 12 gives e(5:2) the extent -2.
  end function

  ! Likewise for what may be of assumed size, as x(*) is. Its last extent is -1, which the library refuses.
  type(c_array) function any_array_at(data, type, extents) result(array)
    type(c_ptr), intent(in) :: data
    integer(c_int), intent(in) :: type
    integer(c_int64_t), intent(in) :: extents(:)
    array = array_at(data, type, extents)
    if (array%rank == 0) return
    if (extents(array%rank) == -1) array%shape(array%rank) = -1
  end function

  ! gfortran 12 takes the name in `associate (row => a(i, :))` for contiguous, and passes it unpacked even to a
  ! `contiguous` dummy. But a bind(c) procedure looks at the strides itself, and packs what it must.
  ! The extents come from the caller, since in here x(0:*) looks empty.
  integer(c_int) function put_packed(job, name, x, extents, type) bind(c, name="")
    type(c_ptr), value :: job
    character(kind=c_char), intent(in) :: name(*)
    type(*), intent(in), contiguous, target :: x(..)
    integer(c_int64_t), intent(in) :: extents(:)
    integer(c_int), value :: type
    put_packed = c_put(job, name, any_array_at(c_loc(x), type, extents))
  end function

  integer(c_int) function get_packed(job, name, x, extents, type) bind(c, name="")
    type(c_ptr), value :: job
    character(kind=c_char), intent(in) :: name(*)
    type(*), intent(inout), contiguous, target :: x(..)
    integer(c_int64_t), intent(in) :: extents(:)
    integer(c_int), value :: type
    get_packed = c_get(job, name, any_array_at(c_loc(x), type, extents))
  end function

  integer(c_int) function put_packed_sparse(job, name, format, row_count, column_count, rows, columns, values, type) &
      bind(c, name="")
    type(c_ptr), value :: job
    character(kind=c_char), intent(in) :: name(*)
    integer(c_int), value :: format, row_count, column_count, type
    integer(c_int32_t), intent(in), contiguous, target :: rows(:), columns(:)
    type(*), intent(in), contiguous, target :: values(:)
    put_packed_sparse = c_put_sparse(job, name, c_sparse(format, row_count, column_count, &
      array_at(c_loc(values), type, shape(values, c_int64_t)), array_at(c_loc(rows), i32, shape(rows, c_int64_t)), &
      array_at(c_loc(columns), i32, shape(columns, c_int64_t)), 1))
  end function

  subroutine put_f64(job, name, x, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    real(c_double), intent(in), contiguous, target :: x(..)
    integer, intent(out), optional :: status
    call finish(job, put_packed(job%handle, trim(name) // c_null_char, x, shape(x, c_int64_t), f64), status)
  end subroutine

  subroutine put_f32(job, name, x, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    real(c_float), intent(in), contiguous, target :: x(..)
    integer, intent(out), optional :: status
    call finish(job, put_packed(job%handle, trim(name) // c_null_char, x, shape(x, c_int64_t), f32), status)
  end subroutine

  subroutine put_i64(job, name, x, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    integer(c_int64_t), intent(in), contiguous, target :: x(..)
    integer, intent(out), optional :: status
    call finish(job, put_packed(job%handle, trim(name) // c_null_char, x, shape(x, c_int64_t), i64), status)
  end subroutine

  subroutine put_i32(job, name, x, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    integer(c_int32_t), intent(in), contiguous, target :: x(..)
    integer, intent(out), optional :: status
    call finish(job, put_packed(job%handle, trim(name) // c_null_char, x, shape(x, c_int64_t), i32), status)
  end subroutine

  subroutine put_c128(job, name, x, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    complex(c_double_complex), intent(in), contiguous, target :: x(..)
    integer, intent(out), optional :: status
    call finish(job, put_packed(job%handle, trim(name) // c_null_char, x, shape(x, c_int64_t), c128), status)
  end subroutine

  subroutine put_c64(job, name, x, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    complex(c_float_complex), intent(in), contiguous, target :: x(..)
    integer, intent(out), optional :: status
    call finish(job, put_packed(job%handle, trim(name) // c_null_char, x, shape(x, c_int64_t), c64), status)
  end subroutine

  subroutine get_f64(job, name, x, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    real(c_double), intent(inout), contiguous, target :: x(..)
    integer, intent(out), optional :: status
    call finish(job, get_packed(job%handle, trim(name) // c_null_char, x, shape(x, c_int64_t), f64), status)
  end subroutine

  subroutine get_f32(job, name, x, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    real(c_float), intent(inout), contiguous, target :: x(..)
    integer, intent(out), optional :: status
    call finish(job, get_packed(job%handle, trim(name) // c_null_char, x, shape(x, c_int64_t), f32), status)
  end subroutine

  subroutine get_i64(job, name, x, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    integer(c_int64_t), intent(inout), contiguous, target :: x(..)
    integer, intent(out), optional :: status
    call finish(job, get_packed(job%handle, trim(name) // c_null_char, x, shape(x, c_int64_t), i64), status)
  end subroutine

  subroutine get_i32(job, name, x, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    integer(c_int32_t), intent(inout), contiguous, target :: x(..)
    integer, intent(out), optional :: status
    call finish(job, get_packed(job%handle, trim(name) // c_null_char, x, shape(x, c_int64_t), i32), status)
  end subroutine

  subroutine get_c128(job, name, x, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    complex(c_double_complex), intent(inout), contiguous, target :: x(..)
    integer, intent(out), optional :: status
    call finish(job, get_packed(job%handle, trim(name) // c_null_char, x, shape(x, c_int64_t), c128), status)
  end subroutine

  subroutine get_c64(job, name, x, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    complex(c_float_complex), intent(inout), contiguous, target :: x(..)
    integer, intent(out), optional :: status
    call finish(job, get_packed(job%handle, trim(name) // c_null_char, x, shape(x, c_int64_t), c64), status)
  end subroutine

  subroutine get_logical(job, name, x, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    logical, intent(out) :: x
    integer, intent(out), optional :: status
    integer(c_int32_t) :: number
    number = 0
    call get_i32(job, name, number, status)
    x = number /= 0
  end subroutine

  subroutine put_sparse_f64(job, name, format, row_count, column_count, rows, columns, values, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    integer(c_int), intent(in) :: format, row_count, column_count
    integer(c_int32_t), intent(in) :: rows(:), columns(:)
    real(c_double), intent(in) :: values(:)
    integer, intent(out), optional :: status
    call finish(job, put_packed_sparse(job%handle, trim(name) // c_null_char, format, row_count, column_count, &
      rows, columns, values, f64), status)
  end subroutine

  subroutine put_sparse_f32(job, name, format, row_count, column_count, rows, columns, values, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    integer(c_int), intent(in) :: format, row_count, column_count
    integer(c_int32_t), intent(in) :: rows(:), columns(:)
    real(c_float), intent(in) :: values(:)
    integer, intent(out), optional :: status
    call finish(job, put_packed_sparse(job%handle, trim(name) // c_null_char, format, row_count, column_count, &
      rows, columns, values, f32), status)
  end subroutine

end module
