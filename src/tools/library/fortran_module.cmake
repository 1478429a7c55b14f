# Writes include/tessel.f90, whose generic procedures have a subroutine for each type and rank.
function(write_fortran_module)
  set(verbs put get)
  set(intents in inout)
  set(types f64 f32 i64 i32 c128 c64)
  set(declarations "real(c_double)" "real(c_float)" "integer(c_int64_t)" "integer(c_int32_t)"
    "complex(c_double_complex)" "complex(c_float_complex)")
  foreach(verb intent IN ZIP_LISTS verbs intents)
    foreach(type declaration IN ZIP_LISTS types declarations)
      foreach(rank RANGE 8)
        string(REPEAT ":," ${rank} bounds)
        string(REGEX REPLACE "(.+),$" "(\\1)" bounds "${bounds}")
        string(APPEND ${verb}_procedures "    module procedure ${verb}_${type}_${rank}\n")
        string(APPEND subroutines "\
  subroutine ${verb}_${type}_${rank}(job, name, x, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    ${declaration}, intent(${intent}), target :: x${bounds}
    integer, intent(out), optional :: status
    call ${verb}_any(job, name, x, ${type}, status)
  end subroutine

")
      endforeach()
    endforeach()
  endforeach()
  set(values_f64 c_double)
  set(values_f32 c_float)
  foreach(values f64 f32)
    foreach(counts 32 64)
      foreach(rows 32 64)
        foreach(columns 32 64)
          set(procedure put_sparse_${values}_${counts}_${rows}_${columns})
          string(APPEND sparse_procedures "    module procedure ${procedure}\n")
          string(APPEND subroutines "\
  subroutine ${procedure}(job, name, format, row_count, column_count, rows, columns, values, status)
    type(tessel_job), intent(in) :: job
    character(*), intent(in) :: name
    integer(c_int), intent(in) :: format
    integer(c_int${counts}_t), intent(in) :: row_count, column_count
    integer(c_int${rows}_t), intent(in) :: rows(:)
    integer(c_int${columns}_t), intent(in) :: columns(:)
    real(${values_${values}}), intent(in) :: values(:)
    integer, intent(out), optional :: status
    call finish(job, put_packed_sparse(job%handle, trim(name) // c_null_char, format, int(row_count, c_int64_t), &
      int(column_count, c_int64_t), rows, columns, values, [i${rows}, i${columns}, ${values}]), status)
  end subroutine

")
        endforeach()
      endforeach()
    endforeach()
  endforeach()
  configure_file(tessel.f90.in ${CMAKE_BINARY_DIR}/include/tessel.f90 @ONLY)
endfunction()
write_fortran_module()
