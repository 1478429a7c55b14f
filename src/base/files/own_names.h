// Tessel's own files and folders lie among the user's, and `glob` and `exists` must not count them.
#pragma once

#include <filesystem>
#include <string>

namespace tessel::files {

/// What a job would write over in its directory. An empty `lock` is never written to.
inline constexpr const char* kJobsFiles[] = {"program.tsl",    "log",
                                             "log.length",     "events.jsonl",
                                             "state.json",     "summary.json",
                                             "inputs",         "keys",
                                             "addresses",      "nodes",
                                             "client.port",    "output.port",
                                             "printed",        "pulse",
                                             "places",         "published",
                                             "inputs.workers", "places.workers",
                                             "restart.point",  "outputs.earlier"};

/// An empty file in a folder that was made for a write, until something is published there.
inline constexpr char kUnpublishedFolder[] = ".tessel-unpublished";

/// Whether a wildcard `step` passes over this entry. One that spells out the mark of a visible
/// name, such as `unpublished-*`, finds it. A job's directory with other files in it is the user's.
bool is_tessels_own(const std::filesystem::directory_entry& entry, const std::string& step);

/// Whether it was made for writes of which none is published, and holds nothing of the user's.
bool is_unpublished_folder(const std::filesystem::path& folder);

/// For a folder that has got a published file, and those above it.
void note_published_in(std::filesystem::path folder);
/// Removes a folder that was made for writes that came to nothing, and such folders above it.
void remove_if_unused(const std::filesystem::path& folder);

}  // namespace tessel::files
