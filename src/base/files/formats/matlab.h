// MATLAB's files. An array has the shape that MATLAB shows, in any version of the format.
#pragma once

#include "base/files/formats/decoder.h"

namespace tessel::files {

/// Version 4 has no signature, so this knows only the later ones.
bool starts_as_matlab(std::string_view head);

/// The location's dataset is a variable, or a field of one: `model.vp`.
std::unique_ptr<Source> open_matlab(const InputFile& file, const Location& location, Need need);

// The rest is for the libraries' processes.

/// Before version 7.3, by matio. Gives the values. For a sparse matrix, those are followed by their
/// rows, by where each column starts, and by an empty array with as many rows as the matrix.
std::vector<Decoded> decode_matlab(const FileDescriptor& file, const Location& location, Need need);

/// The same for a sparse matrix of version 4, whose entries matio takes to be sorted by columns.
/// Empty if the file's variable at that place, counting from 0, is not sparse.
std::vector<Decoded> decode_matlab_4_matrix(const FileDescriptor& file, std::size_t place);

/// Throws Malformed unless each variable lies within the file. matio would first make room for a
/// name of any length.
void expect_whole_matlab_4(const FileDescriptor& file);

/// Version 7.3 is HDF5.
struct MatlabVariable {
  std::string dataset;  // Or the group of a sparse matrix's datasets.
  std::optional<std::int64_t> sparse_rows;
  bool is_logical = false;
  bool is_empty = false;  // Then a dense array's dataset holds its shape.
  TESSEL_FIELDS(dataset, sparse_rows, is_logical, is_empty)
};
MatlabVariable find_matlab_variable(const Location& location);

[[noreturn]] void refuse_matlab_class(const std::string& variable, bool is_struct);

}  // namespace tessel::files
