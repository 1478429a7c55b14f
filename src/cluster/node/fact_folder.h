#pragma once

#include "cluster/life/book.h"
#include "cluster/node/job_folder.h"

namespace tessel::node {

/// The facts in a job's directory. Their folder is made with the first that is added.
life::Book book_in(JobFolder folder, life::JobId job = 0);

}  // namespace tessel::node
