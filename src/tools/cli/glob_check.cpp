#include "tools/cli/glob_check.h"

#include <map>

#include "base/errors.h"
#include "base/file.h"
#include "base/files/footprint.h"
#include "base/files/location.h"
#include "base/job/caller.h"
#include "base/types/values.h"
#include "front/tree/walk.h"

namespace tessel::cli {
namespace {

/// Stands for a value that only the run will know. It takes a `*` to match it.
constexpr std::string_view kAnyNumber = "{number}", kAnyString = "{string}";

/// What the program's texts come to, as far as its constants and parameters tell.
class Texts {
 public:
  Texts(const tree::Program& program, const job::Job& job) {
    tree::for_each_node<tree::Declare>(program, [&](const tree::Declare& declare, Span) {
      if (declare.value) values_[declare.variable.value] = {{"", declare.value}};
    });
    tree::for_each_node<tree::Ask>(program, [&](const tree::Ask& ask, Span) {
      if (ask.verb == TextVerb::keep) values_[ask.variable.value] = ask.text;
    });
    for (const tree::Parameter& parameter : program.parameters) {
      const auto setting = job.parameters.find(program.variables[parameter.variable].name);
      if (setting != job.parameters.end()) values_[parameter.variable.value] = {{setting->second}};
    }
    tree::for_each_node<tree::Assign>(program, [&](const tree::Assign& assign, Span) {
      if (assign.target.op == tree::Op::variable) values_.erase(assign.target.id);
    });
  }

  std::string spell(const tree::Text& text) const {
    std::string spelt;
    for (const tree::TextPiece& piece : text)
      spelt += piece.literal + (piece.value ? spell(piece) : "");
    return spelt;
  }

 private:
  std::string spell(const tree::TextPiece& piece) const {
    const tree::Expr& value = *piece.value;
    if (value.type.kind != Type::Kind::string) return std::string(kAnyNumber);
    if (!piece.format.empty()) return std::string(kAnyString);
    if (value.op == tree::Op::literal) return format_value(value.type, value.value.data());
    const bool is_known = value.op == tree::Op::variable && values_.contains(value.id);
    return is_known ? spell(values_.at(value.id)) : std::string(kAnyString);
  }

  std::map<std::uint32_t, tree::Text> values_;  // Of the variables that never change.
};

bool is_known(const std::string& text) {
  return text.find(kAnyNumber) == text.npos && text.find(kAnyString) == text.npos;
}

/// Nothing if the file could lie anywhere, or is none.
std::optional<std::string> path_of(const tree::File& file, const Texts& texts, const job::Job& job,
                                   Outputs outputs) {
  if (file.name.empty()) {
    const std::string spelt = texts.spell(file.path);
    if (spelt.starts_with(kAnyString) || spelt.starts_with(job::kCallerPrefix)) return std::nullopt;
    return files::locate(spelt, job.output_directory).path;
  }
  const bool is_bound = files::bound_output(job.bindings, file.name).has_value();
  if (!is_bound && outputs == Outputs::to_the_caller) return std::nullopt;
  std::filesystem::path path =
      files::place_output(file.name, job.output_directory, job.bindings).path;
  return job.pieces && !is_bound ? path.replace_extension(".h5") : path;
}

}  // namespace

void require_outputs_apart_from_patterns(const tree::Program& program, const job::Job& job,
                                         Outputs outputs) {
  const Texts texts(program, job);
  std::vector<std::string> paths;
  tree::for_each_node<tree::Write>(program, [&](const tree::Write& write, Span) {
    if (const auto path = path_of(write.file, texts, job, outputs)) paths.push_back(*path);
  });
  if (paths.empty()) return;

  files::Footprint footprint(job.input_directory, job.output_directory);
  tree::for_each_node<tree::Ask>(program, [&](const tree::Ask& ask, Span) {
    if (ask.verb != TextVerb::glob) return;
    const std::string pattern = texts.spell(ask.text);
    if (!is_known(pattern) || files::only_match(pattern)) return;
    try {
      footprint.add_look(pattern, files::find_matches(job.input_directory, pattern));
    } catch (const UserError&) {
      return;  // The run says so, if it comes to look there.
    }
  });
  for (const std::string& path : paths)
    if (!is_known(directory_of(path))) footprint.add_users_folder(directory_of(path));
  for (const std::string& path : paths) footprint.expect_unsought(path);
}

}  // namespace tessel::cli
