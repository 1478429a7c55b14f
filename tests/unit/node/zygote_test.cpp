#include "cluster/node/spawning/zygote.h"

#include <gtest/gtest.h>

#include <csignal>
#include <map>

#include "base/errors.h"
#include "base/processor.h"
#include "cluster/net/frames.h"
#include "cluster/node/spawning/cores.h"

namespace tessel::node {
namespace {

using Kind = WorkerEnd::Kind;

void act(WorkerStart start) {
  net::write_frame(start.channel.get(), std::to_string(::getppid()));
  if (start.order == "wait") ::pause();
  if (start.index == 0) start.shared.at(0).write(start.order);
  if (start.index == 1) throw UserError("a bad index");
  if (start.index == 2) throw WorldError("a dead peer");
  if (start.index == 3) std::raise(SIGKILL);
  if (start.index == 4) throw std::logic_error("a bug");
}

struct Workers : testing::Test {
  std::vector<SpawnedWorker> start(Zygote::Batch batch) {
    ends.clear();
    return zygote.start(loop, batch, [this, count = batch.count](const WorkerEnd& end) {
      ends[end.index] = end;
      if (std::ssize(ends) == count) loop.stop();
    });
  }

  net::Loop loop;
  Zygote zygote{act};
  std::map<int, WorkerEnd> ends;
};

TEST_F(Workers, EachWayOfEndingIsToldApart) {
  auto [near, far] = net::socket_pair();
  const auto workers = start({.count = 5, .order = "hello", .shared = {far.get()}});
  far.close();
  loop.run();
  EXPECT_EQ(near.read_to_end(), "hello");
  const Kind kinds[] = {Kind::done, Kind::mistake, Kind::trouble, Kind::killed, Kind::bug};
  for (int i = 0; i < 5; ++i) EXPECT_EQ(ends[i].kind, kinds[i]);
  EXPECT_EQ(ends[1].message, "a bad index");
}

TEST_F(Workers, AFrozenWorkerIsKilledToo) {
  const auto workers = start({.order = "wait"});
  net::read_frame(workers[0].channel.get());
  ::kill(workers[0].pid, SIGSTOP);
  zygote.kill_workers();
  EXPECT_FALSE(net::read_frame(workers[0].channel.get()));
}

TEST_F(Workers, AKilledZygoteTakesItsWorkersAndIsReplaced) {
  for (int round = 0; round < 2; ++round) {
    const auto workers = start({.count = 2, .order = "wait"});
    ::kill(std::stoi(*net::read_frame(workers[0].channel.get())), SIGKILL);
    loop.run();
    EXPECT_EQ(ends[1].kind, Kind::killed);
    EXPECT_FALSE(net::read_frame(workers[0].channel.get()));
  }
}

TEST(Cores, AreNeverClaimedTwice) {
  const CoreClaim first = claim_cores({.workers = usable_cores()});
  if (first.cores.empty()) GTEST_SKIP() << "another job has some cores";
  EXPECT_TRUE(claim_cores({.workers = 2}).cores.empty());
}

}  // namespace
}  // namespace tessel::node
