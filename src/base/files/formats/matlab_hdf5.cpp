// `find_matlab_variable` of matlab.h.
#include <algorithm>

#include "base/files/formats/matlab.h"
#include "base/files/hdf5/gate.h"
#include "base/files/hdf5/objects.h"

namespace tessel::files {
namespace {

std::string class_of(hid_t object) {
  if (!has_attribute(object, "MATLAB_class")) return "";
  const Bytes value = read_attribute(object, "MATLAB_class").value;
  const std::string text(reinterpret_cast<const char*>(value.data()), value.size());
  return text.substr(0, text.find('\0'));
}

std::optional<std::int64_t> integer_attribute(hid_t object, const char* name) {
  if (!has_attribute(object, name)) return std::nullopt;
  const Hdf5Id attribute(hdf5().H5Aopen(object, name, H5P_DEFAULT));
  std::int64_t value = 0;
  if (hdf5().H5Sget_simple_extent_npoints(Hdf5Id(hdf5().H5Aget_space(attribute))) != 1)
    throw Malformed(std::string("expected one number in ") + name);
  hdf5_check(hdf5().H5Aread(attribute, *hdf5().H5T_STD_I64LE_g, &value), name);
  return value;
}

}  // namespace

MatlabVariable find_matlab_variable(const Location& location) {
  hdf5_gate::admit(location.path);
  const Hdf5Id file(hdf5().H5Fopen(location.path.c_str(), kHdf5ReadOnly, hdf5_file_access()),
                    "a whole MATLAB file");
  std::vector<std::string> names;
  for (std::string name : links_in(file, /*only_hard=*/true)) {
    if (name.starts_with('#') || (location.dataset.empty() && name.find('/') != std::string::npos))
      continue;
    std::ranges::replace(name, '/', '.');
    names.push_back(std::move(name));
  }
  const std::string name = choose_dataset(location, names);
  std::string dataset = name;
  std::ranges::replace(dataset, '.', '/');
  const Hdf5Id object(hdf5().H5Oopen(file, dataset.c_str(), H5P_DEFAULT));
  const std::string kind = class_of(object);
  if (kind != "double" && kind != "single" && kind != "logical" && !kind.starts_with("int") &&
      !kind.starts_with("uint"))
    refuse_matlab_class(name, kind == "struct");
  return {dataset, integer_attribute(object, "MATLAB_sparse"), kind == "logical",
          integer_attribute(object, "MATLAB_empty").value_or(0) != 0};
}

}  // namespace tessel::files
