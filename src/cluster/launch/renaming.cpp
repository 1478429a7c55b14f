#include "cluster/launch/renaming.h"

#include <algorithm>

#include "cluster/launch/ledger.h"
#include "cluster/launch/publishing.h"
#include "cluster/launch/reception.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/output_places.h"

namespace tessel::launch {
namespace {

void forget_machines(const Request& request) {
  const OwnFolder& folder = *request.job_folder;
  const node::OutputPlaces listed(request.job_folder);
  // A power cut may have taken the list of places, and left the signs in them.
  std::set<std::string> places = request.output_places;
  places.insert(request.job.output_directory);
  if (const auto keys = folder.find_folder("keys");
      keys && (listed.exists() || keys->has("restarts"))) {
    const std::string name = node::JobDirectory(request.job_folder).job_name();
    remove_signs_and_drafts(request.job_folder, name, places);
    forget_outputs(request.job_folder, name, places);
  }
  for (const char* name : {"pulse", Ledger::kPublished}) folder.remove(name);
  listed.clear();
  folder.sync();
}

}  // namespace

void forget_keys(const Request& request) {
  forget_machines(request);
  for (const char* name : {"addresses", "keys"}) request.job_folder->remove(name);
  request.job_folder->sync();
}

void forget_earlier_run(const Request& request, int least_restarts) {
  const Ledger ledger(request.job_folder);
  if (ledger.folder()->has("keys")) {
    forget_machines(request);
    const node::JobDirectory directory(ledger.folder());
    directory.set_restarts(std::max(directory.restarts() + 1, least_restarts));
  } else {
    forget_keys(request);
  }
  if (auto state = ledger.state()) {
    state->saved = 0;
    state->has_interim_save = false;
    ledger.set_state(*state);
  }
}

}  // namespace tessel::launch
