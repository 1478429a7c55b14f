// The submitter's end of `glob` and `exists`. The worker's is declared in lending.h.
#pragma once

#include "base/job/job.h"
#include "cluster/node/job_folder.h"
#include "cluster/node/submitter/messages.h"

namespace tessel::node {

Answer answer_with_matches(const job::Job& job, const std::string& pattern);
Answer answer_with_listings(const JobFolder& folder);
void add_listing(const JobFolder& folder, const job::Input& listing);

}  // namespace tessel::node
