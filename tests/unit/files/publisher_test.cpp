// The publisher on a pretended disk, which fails, is killed or loses power between any two steps.
#include "base/files/publishing/publisher.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

namespace tessel::files {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::int64_t kUsers = -1;  // In place of a write's number: the user's own contents.

/// A file's contents: for each dataset, the write that it is from, in the order of their places.
struct Contents {
  std::vector<std::pair<std::string, std::int64_t>> datasets;
  std::uint64_t stamp = 0;

  std::int64_t& operator[](const std::string& name) {
    for (auto& [dataset, number] : datasets)
      if (dataset == name) return number;
    return datasets.emplace_back(name, 0).second;
  }
};

struct Killed {};  // No std::exception, so the publisher cannot react.

/// What has not been synced is in `now` only. The log may be on another disk than the files.
class World : public Destinations, public PublishingLog {
 public:
  using Files = std::map<std::string, Contents>;
  Files now, synced;
  std::vector<std::string> log, synced_log;
  std::int64_t bytes_of_dataset = 1;
  int steps = 0, fault_at = -1;
  bool is_only_an_error = false;
  std::vector<std::string> renames;

  void stage(const job::Output& write) {
    now[write.file.name] = synced[write.file.name] = {{{write.dataset, write.number}}, ++stamps_};
  }
  void put_users_file(const std::string& path, const std::string& dataset = "") {
    now[path] = synced[path] = {{{dataset, kUsers}}, ++stamps_};
  }
  void cut_power(bool keeps_files, bool keeps_log) {
    (keeps_files ? synced : now) = keeps_files ? now : synced;
    (keeps_log ? synced_log : log) = keeps_log ? log : synced_log;
  }

  bool has(const job::StagedFile& file) override {
    step();
    return now.contains(file.name);
  }
  std::optional<Look> look_at(const std::string& path) override {
    step();
    if (!now.contains(path)) return std::nullopt;
    return Look{std::ssize(now[path].datasets) * bytes_of_dataset, now[path].stamp};
  }
  bool holds(const job::Output& write) override {
    step();
    return now.contains(write.file.path) &&
           Contents(now[write.file.path])[write.dataset] == write.number;
  }
  Candidate prepare(const Request& request) override {
    const job::Output& last = *request.steps.back().write;
    Candidate candidate{last.file};
    if (now.contains(last.file.path)) candidate.old_stamp = now[last.file.path].stamp;
    step();
    if (!last.dataset.empty() || !request.may_use_up) {
      Contents copy =
          last.dataset.empty() || !now.contains(last.file.path) ? Contents{} : now[last.file.path];
      for (const auto [write, has_values] : request.steps) {
        if (write->shown == "refused") throw RefusedWrite("it does not fit", write->number);
        copy[write->dataset] = has_values ? now.at(write->file.name)[write->dataset] : 0;
      }
      copy.stamp = ++stamps_;
      candidate.file.name = fmt::format("copy-{}", copy.stamp);
      now[candidate.file.name] = copy;
      step();
      synced[candidate.file.name] = copy;
    }
    candidate.stamp = now.at(candidate.file.name).stamp;
    return candidate;
  }
  void rename(const Candidate& candidate) override {
    step();
    Contents& target = now[candidate.file.path];
    Contents next = now.extract(candidate.file.name).mapped();
    for (const auto& [dataset, number] : target.datasets)
      EXPECT_GE(next[dataset], number) << "an older write replaced a newer one";
    for (const auto& [dataset, number] : next.datasets) EXPECT_NE(number, 0) << "it has no values";
    target = next;
    renames.push_back(candidate.file.path);
    step();
  }
  void settle(const Candidate& candidate) override {
    step();
    for (const std::string& name : {candidate.file.path, candidate.file.name}) {
      synced.erase(name);
      if (now.contains(name)) synced[name] = now[name];
    }
  }
  /// A removal may reach the disk before anything else does.
  void remove(const job::StagedFile& file) override {
    if (!is_only_an_error) step();
    now.erase(file.name);
    synced.erase(file.name);
  }
  void remove_old_pieces(const job::Output&, bool) override {}

  std::vector<std::string> read() override {
    step();
    return synced_log = log;
  }
  void append(const std::string& entry) override {
    step();
    log.push_back(entry);
    step();
    synced_log = log;
  }
  void keep_first(std::size_t count) override {
    step();
    log.resize(count);
    step();
    synced_log = log;
  }

 private:
  void step() {
    if (steps++ != fault_at) return;
    if (is_only_an_error) throw WorldError("the disk fails");
    throw Killed();
  }

  std::uint64_t stamps_ = 0;
};

/// The writes of a program, one in each iteration.
class Program {
 public:
  job::Output& add(const std::string& path, const std::string& dataset = "") {
    job::Output write{.file = {path}, .dataset = dataset, .iteration = std::ssize(writes_)};
    write.hash = write.series = write.number = write.iteration + 1;
    for (const job::Output& earlier : writes_) {
      if (earlier.file.path != path || earlier.dataset != dataset) continue;
      write.series = earlier.series;
      write.revision = earlier.revision + 1;
    }
    return writes_.emplace_back(write);
  }
  std::int64_t length() const { return std::ssize(writes_); }

  /// Makes those from `begin` to `end`, as new workers would, and returns them.
  std::vector<job::Output> run(World& world, std::int64_t begin, std::int64_t end) {
    for (job::Output& write : std::span(writes_).subspan(begin, end - begin)) {
      write.file.name = fmt::format("staged-{}", ++files_);
      world.stage(write);
    }
    return {writes_.begin() + begin, writes_.begin() + end};
  }
  /// What the checkpoint of that iteration lists.
  std::vector<job::Output> list(std::int64_t end) const {
    return job::last_writes({writes_.begin(), writes_.begin() + end});
  }

 private:
  std::vector<job::Output> writes_;
  int files_ = 0;
};

Program random_program(int seed) {
  std::minstd_rand random(seed + 1);
  Program program;
  for (int i = 0; i < 12; ++i) {
    const int kind = random() % 7;
    job::Output& write = kind == 0   ? program.add("input.npy")
                         : kind == 1 ? program.add("state.npy")
                         : kind == 2 ? program.add("model.npy")
                         : kind == 3 ? program.add(fmt::format("{}.npy", i))
                                     : program.add("survey.h5", fmt::format("/{}", random() % 3));
    write.waits = kind == 0;
    write.is_kept = kind <= 1;
  }
  return program;
}

enum class Fault { error, kill, power_cut, power_cut_of_files, power_cut_of_log };

/// Saves every four iterations. After the fault, the job goes back to its last save. If
/// `user_acts`, he then puts a file of his own in place of each that is published and will not be
/// written again.
std::map<std::string, Contents> run_job(World& world, int seed, Fault fault, bool user_acts) {
  Program program = random_program(seed);
  world.bytes_of_dataset = seed % 2 ? 1 : 1 << 20;
  world.is_only_an_error = fault == Fault::error;
  world.put_users_file("input.npy");
  world.put_users_file("survey.h5", "/picks");
  auto publisher = std::make_unique<Publisher>(world, world);
  std::set<std::string> users;
  for (std::int64_t saved = 0;;) {
    try {
      while (saved < program.length()) {
        publisher->hear(program.run(world, saved, saved + 4));
        publisher->publish(saved);
        saved += 4;
        publisher->publish(saved);
        EXPECT_EQ(world.now["input.npy"][""], kUsers);
        for (const job::Output& write : program.list(saved))
          EXPECT_TRUE(!write.is_kept || world.now.contains(write.file.name));
      }
      publisher->finish(program.list(saved));
      break;
    } catch (const WorldError&) {
      if (fault != Fault::error) throw;
    } catch (const Killed&) {
      if (fault != Fault::kill)
        world.cut_power(fault == Fault::power_cut_of_log, fault == Fault::power_cut_of_files);
      publisher = std::make_unique<Publisher>(world, world);
      if (saved < program.length()) publisher->hear(program.list(saved));
    }
    for (const job::Output& write : program.list(program.length())) {
      const std::string& path = write.file.path;
      if (!user_acts || !write.dataset.empty() || !world.now.contains(path) ||
          world.now[path][""] != write.number)
        continue;
      world.settle({write.file});
      world.put_users_file(path);
      users.insert(path);
    }
  }
  world.cut_power(false, false);
  world.fault_at = -1;
  std::map<std::string, Contents> outputs;
  for (const job::Output& write : program.list(program.length())) {
    Contents& contents = outputs[write.file.path] = world.now[write.file.path];
    EXPECT_EQ(contents[write.dataset], users.contains(write.file.path) ? kUsers : write.number);
  }
  EXPECT_EQ(world.now["survey.h5"]["/picks"], kUsers);
  return outputs;
}

TEST(Publisher, AFaultAtAnyStepLeavesAnUndisturbedRunsFiles) {
  for (int seed = 0; seed < 12; ++seed) {
    World calm;
    auto expected = run_job(calm, seed, Fault::kill, false);
    for (int at = 0; at < calm.steps; ++at) {
      for (const Fault fault : {Fault::error, Fault::kill, Fault::power_cut,
                                Fault::power_cut_of_files, Fault::power_cut_of_log}) {
        for (const bool user_acts : {false, true}) {
          SCOPED_TRACE(fmt::format("seed {}, step {}, fault {}", seed, at, int(fault)));
          World world;
          world.fault_at = at;
          auto outputs = run_job(world, seed, fault, user_acts);
          ASSERT_EQ(outputs["survey.h5"].datasets, expected["survey.h5"].datasets);
          ASSERT_FALSE(HasFailure());
        }
      }
    }
  }
}

class Publishing : public testing::Test {
 protected:
  World world;
  Program program;
  Publisher publisher{world, world};
};

TEST_F(Publishing, GoesInOrderAndWaitsForASave) {
  for (const char* path : {"c", "a", "b"}) program.add(path);
  publisher.hear(program.run(world, 0, 3));
  publisher.publish(0);
  EXPECT_THAT(world.renames, ElementsAre());
  publisher.publish(2);
  EXPECT_THAT(world.renames, ElementsAre("c", "a"));
}

TEST_F(Publishing, AJobThatGoesBackPutsNothingOlderInPlace) {
  for (int i = 0; i < 4; ++i) program.add("u");
  publisher.hear(program.run(world, 0, 3));
  publisher.publish(3);
  Publisher next(world, world);
  for (int i = 0; i < 4; ++i) {
    next.hear(program.run(world, i, i + 1));
    next.publish(i + 1);
    EXPECT_EQ(world.now["u"][""], std::max(3, i + 1));
  }
  EXPECT_EQ(world.now.size(), 1);
}

TEST_F(Publishing, ALostWriteDoesNotSupersedeAReplayThatCameSooner) {
  for (int i = 0; i < 2; ++i) program.add("u").is_kept = true;
  std::vector<job::Output> lost = program.run(world, 0, 1);
  lost[0].iteration = 5;
  publisher.hear(lost);
  const std::vector<job::Output> replayed = program.run(world, 0, 2);
  publisher.hear(replayed);
  publisher.publish(6);
  publisher.publish(7);
  EXPECT_EQ(world.now["u"][""], 2);
  EXPECT_TRUE(world.now.contains(replayed[1].file.name));
}

TEST_F(Publishing, AJobThatFailedMayEndWithFewerWritesOnceItsInputIsMended) {
  for (int i = 0; i < 3; ++i) program.add("u");
  publisher.hear(program.run(world, 0, 3));
  publisher.publish_unsaved();
  Publisher next(world, world);
  next.hear(program.run(world, 0, 2));
  next.publish(2);
  world.now.erase("u");  // The pretended disk lets no earlier number replace a later.
  next.finish(program.list(2));
  EXPECT_EQ(world.now["u"][""], 2);
}

TEST_F(Publishing, SnapshotsAreMergedAtFirstAndAtTheEnd) {
  world.bytes_of_dataset = 8 << 20;
  for (int i = 0; i < 80; ++i) {
    program.add("all.h5", fmt::format("/{}", i));
    publisher.hear(program.run(world, i, i + 1));
    publisher.publish(Publisher::kAll);
  }
  publisher.finish(program.list(80));
  EXPECT_EQ(world.renames.size(), 2);
  EXPECT_EQ(world.now["all.h5"].datasets.size(), 80);
}

TEST_F(Publishing, AWriteCostsTheSameHoweverManyCameBefore) {
  std::set<int> costs;
  for (int i = 0; i < 200; ++i) {
    program.add(fmt::format("{}.npy", i));
    publisher.hear(program.run(world, i, i + 1));
    world.steps = 0;
    publisher.publish(i + 1);
    if (i > 0) costs.insert(world.steps);
  }
  EXPECT_EQ(costs.size(), 1);
}

TEST_F(Publishing, ARefusedDatasetKeepsOutOnlyThoseAfterIt) {
  program.add("s.nc", "/a");
  program.add("s.nc", "/b").shown = "refused";
  program.add("s.nc", "/c");
  publisher.hear(program.run(world, 0, 3));
  EXPECT_THROW(publisher.publish(3), UserError);
  EXPECT_THAT(world.now["s.nc"].datasets,
              ElementsAre(std::pair<std::string, std::int64_t>("/a", 1)));
}

TEST_F(Publishing, NoInputIsReplacedIfAnOutputWasLost) {
  world.put_users_file("input");
  program.add("input").waits = true;
  program.add("lost");
  program.add("other");
  world.now.erase(program.run(world, 0, 3)[1].file.name);
  EXPECT_THROW(publisher.finish(program.list(3)), LostOutput);
  EXPECT_THAT(world.renames, ElementsAre("other"));
}

TEST_F(Publishing, WhatTheUserHasTakenIsNamedAtTheEnd) {
  for (const char* path : {"moved", "changed", "left"}) program.add(path);
  publisher.hear(program.run(world, 0, 3));
  publisher.publish(3);
  world.now.erase("moved");
  world.put_users_file("changed");
  publisher.finish(program.list(3));
  EXPECT_THAT(
      publisher.describe_missing(program.list(3)),
      AllOf(HasSubstr("no longer there: moved"), HasSubstr("it: changed"), Not(HasSubstr("left"))));
  EXPECT_EQ(world.renames.size(), 3);
}

TEST(Publisher, DoesNotTakeACandidateThatWasClearedAwayForPublished) {
  for (int fault_at = 0; fault_at < 20; ++fault_at) {
    World world;
    Program program;
    program.add("survey.h5", "/model");
    world.put_users_file("survey.h5", "/picks");
    const std::vector<job::Output> writes = program.run(world, 0, 1);
    world.fault_at = fault_at;
    try {
      Publisher(world, world).finish(writes);
    } catch (const Killed&) {
      std::erase_if(world.now, [](const auto& file) { return file.first != "survey.h5"; });
      world.stage(writes[0]);  // From a restart point.
      Publisher(world, world).finish(writes);
    }
    EXPECT_EQ(world.now["survey.h5"]["/model"], 1) << "killed at step " << fault_at;
  }
}

}  // namespace
}  // namespace tessel::files
