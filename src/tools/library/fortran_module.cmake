# Writes include/tessel.f90, whose tessel_put and tessel_get have a subroutine for each type and rank.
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
  configure_file(tessel.f90.in ${CMAKE_BINARY_DIR}/include/tessel.f90 @ONLY)
endfunction()
write_fortran_module()
