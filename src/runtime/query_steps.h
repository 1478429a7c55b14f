// The steps of queries, and gathers and scatters of arrays that are stored sparsely.
#pragma once

#include "runtime/worker.h"

namespace tessel::runtime {

void run_step(Worker& worker, const plan::TestPattern& test);
void run_step(Worker& worker, const plan::ListPattern& list);
void run_step(Worker& worker, const plan::MultiplyMatrices& multiply);
void run_step(Worker& worker, const plan::Clear& clear);
void run_step(Worker& worker, const plan::AskSparse& ask);
void run_step(Worker& worker, const plan::MarkSparse& mark);

/// After a sweep over a list: reports any fault now, while its entry's indices are still known.
void check_listed_sweep(Worker& worker, const plan::Listed& listed);

void gather_sparse(Worker& worker, const plan::Gather& gather);
void scatter_sparse(Worker& worker, const plan::Scatter& scatter);

}  // namespace tessel::runtime
