#include "cluster/etcd/member.h"

#include <fmt/format.h>

namespace tessel::etcd {

Member::Member(MemberOptions options) : options_(std::move(options)) {
  const auto program = find_program("etcd");
  if (!program) {
    throw UserError(fmt::format(
        "a job on several machines needs etcd, which is not installed on {}; install the package "
        "etcd-server, or name your site's with --etcd",
        net::host_name()));
  }
  program_ = *program;
  const auto url = [&] {
    return fmt::format("https://{}:{}", options_.host,
                       net::free_port(options_.host, options_.ports));
  };
  peer_url_ = url();
  client_url_ = url();
  std::error_code ignored;
  std::filesystem::remove_all(options_.directory, ignored);
  credentials_ = net::issue_credentials(options_.keys, {options_.host}, options_.directory);
}

Member::~Member() {
  process_.reset();
  std::error_code ignored;
  std::filesystem::remove_all(options_.directory / "data", ignored);
}

void Member::found(const std::string& token) {
  start({"--initial-cluster-state=new", "--initial-cluster-token=" + token,
         fmt::format("--initial-cluster={}={}", options_.name, peer_url_)});
}

void Member::join(const std::vector<MemberInfo>& members) {
  std::vector<std::string> cluster;
  for (const MemberInfo& member : members) {
    const std::string name =
        member.peer_url == peer_url_ ? options_.name : std::to_string(member.id);
    cluster.push_back(name + "=" + member.peer_url);
  }
  start({"--initial-cluster-state=existing",
         fmt::format("--initial-cluster={}", fmt::join(cluster, ","))});
}

bool Member::running() { return process_ && !process_->poll(); }

void Member::start(std::vector<std::string> cluster_options) {
  TESSEL_CHECK(!process_, "an etcd member was started twice");
  const auto election_ms = options_.election_timeout.count();
  std::vector<std::string> words = {
      program_, "--name=" + options_.name, "--data-dir=" + (options_.directory / "data").string(),
      "--listen-peer-urls=" + peer_url_, "--initial-advertise-peer-urls=" + peer_url_,
      "--listen-client-urls=" + client_url_, "--advertise-client-urls=" + client_url_,
      fmt::format("--election-timeout={}", election_ms),
      fmt::format("--heartbeat-interval={}", election_ms / 10),
      "--pre-vote",  // A member that was cut off does not unseat the leader when it returns.
      // That check refuses a new member for five seconds after any start. Learners do not vote, so
      // adding one cannot cost the quorum.
      "--strict-reconfig-check=false",
      // A machine with several interfaces may call from an address that it does not listen on.
      "--experimental-peer-skip-client-san-verification", "--auto-compaction-mode=revision",
      "--auto-compaction-retention=1000", "--logger=zap", "--log-level=warn"};
  for (const std::string side : {"--", "--peer-"}) {
    words.insert(words.end(), {side + "client-cert-auth",
                               side + "trusted-ca-file=" + credentials_.authority.string(),
                               side + "cert-file=" + credentials_.certificate.string(),
                               side + "key-file=" + credentials_.key.string()});
  }
  words.insert(words.end(), cluster_options.begin(), cluster_options.end());
  process_.emplace(Command{.words = words,
                           .environment = {{"GOMAXPROCS", "2"}, {"NO_PROXY", "*"}},
                           .log = options_.directory / "etcd.log"});
}

}  // namespace tessel::etcd
