// What an HDF5 file says about its objects: attributes, and references from one to another.
#pragma once

#include <functional>
#include <vector>

#include "base/files/hdf5/library.h"
#include "base/types/type.h"

namespace tessel::files {

struct Hdf5Attribute {
  std::string name;
  Hdf5Id type, space;
  Bytes value;  // What has no fixed length is pointed to, and lasts as long as the process.
};

/// A list of properties for making an object that does not note when.
Hdf5Id undated(hid_t list_class);

bool has_attribute(hid_t object, const char* name);
Hdf5Attribute read_attribute(hid_t object, const std::string& name);
/// In the order in which they were made, if the file knows it.
std::vector<Hdf5Attribute> attributes_of(hid_t object);
/// Replaces any of that name.
void write_attribute(hid_t object, const Hdf5Attribute& attribute);
void remove_attribute(hid_t object, const char* name);

/// The paths of all the links in a file, of every kind or only the hard ones.
std::vector<std::string> links_in(hid_t file, bool only_hard);

hobj_ref_t reference_to(hid_t object);

/// Shows `visit` each reference in `count` values of `type`, and its kind.
using ReferenceVisitor = std::function<void(H5R_type_t kind, std::byte* reference)>;
void visit_references(hid_t type, std::byte* values, std::size_t count,
                      const ReferenceVisitor& visit);
/// The same for every attribute and dataset of a file. What `visit` changes is written back.
void visit_references(hid_t file, const ReferenceVisitor& visit);

}  // namespace tessel::files
