#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <set>

#include "base/files/writer.h"
#include "compiler/compiler.h"
#include "front/check/check.h"
#include "recorder.h"
#include "runtime/predictions.h"
#include "runtime/run.h"
#include "support/workers.h"
#include "temporary_directory.h"

namespace tessel::runtime {
namespace {

namespace fs = std::filesystem;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr int kTiles = 7;

class Resume : public ::testing::Test {
 protected:
  void compile(const std::string& text) {
    job_.executable = compiler::build(compiler::compile(check::check_program("test.tsl", text)),
                                      compiler::Processors::this_machine);
    job_.input_directory = job_.output_directory = directory_.path;
    job_.tiles = kTiles;
    whole_log_ = run(3, "", "whole");
  }

  /// Returns the log, which ends with the summary or the error.
  std::string run(int workers, const fs::path& from, const fs::path& name) {
    const fs::path to = directory_.path / name;
    fs::create_directory(to);
    job_.processes = workers;
    job_.threads = workers == 2 ? 3 : 1;
    EXPECT_TRUE(testing::Launch({workers}).run([&](transport::Endpoint& endpoint) {
      Recorder host(collectives::Ownership(kTiles, workers).tiles_of(endpoint.rank()), from, to);
      try {
        runtime::run(job_, endpoint, host);
      } catch (const UserError& error) {
        if (endpoint.rank() == 0) host.log(error.what());
      }
    }));
    return read_file(to / "log");
  }

  fs::path snapshot(int iteration) const {
    return directory_.path / "whole" / std::to_string(iteration);
  }

  /// With another number of workers each time.
  void expect_same_end_from_every_snapshot(int iterations) {
    for (int iteration = 1; iteration <= iterations; ++iteration) {
      const std::string log =
          run(1 + iteration % kTiles, snapshot(iteration), fmt::format("from-{}", iteration));
      EXPECT_THAT(whole_log_, EndsWith(log)) << "from iteration " << iteration;
    }
  }

  /// Of the pieces that are in no other snapshot.
  std::size_t new_bytes(int iteration) const {
    std::size_t bytes = 0;
    for (const auto& file : fs::recursive_directory_iterator(snapshot(iteration)))
      if (file.is_regular_file() && file.hard_link_count() == 1) bytes += file.file_size();
    return bytes;
  }
  std::size_t required_bytes(int iteration) const {
    std::size_t bytes = 0;
    for (const auto& file : fs::recursive_directory_iterator(snapshot(iteration)))
      if (file.is_regular_file() && !is_optional(file)) bytes += file.file_size();
    return bytes;
  }
  static bool is_optional(const fs::path& file) {
    return job::is_optional(std::stoull(file.filename()));
  }
  /// Those of one tile.
  std::set<fs::path> optional_pieces(int iteration, int tile) const {
    std::set<fs::path> files;
    for (const auto& file : fs::directory_iterator(snapshot(iteration) / std::to_string(tile)))
      if (is_optional(file)) files.insert(file);
    return files;
  }

  /// A job with an input in each form: an operator, one that is also traversed, sorted entries, and
  /// dense arrays, of which one has ghosts and one is an operator.
  void compile_with_inputs() {
    const auto write = [&](const std::string& name, const files::Shape& shape, unsigned one_in) {
      std::mt19937 random(name[0]);
      std::vector<double> values(shape[0] * shape[1]);
      for (double& value : values) value = random() % one_in == 0 ? random() * 1e-9 : 0;
      files::write_array({directory_.path / (name + ".npy")}, {name, Type::real(), shape},
                         reinterpret_cast<const std::byte*>(values.data()));
    };
    for (const char* name : {"A", "B", "C"}) write(name, {300, 400}, 20);
    write("D", {300, 400}, 1);
    write("g", {1100, 1000}, 1);
    compile(R"(
      region Rows = [0..300]
      region Columns = [0..400]
      input A, B, C: sparse [Rows, Columns] f64
      input D: [Rows, Columns] f64
      input g: [0..1100, 0..1000] f64 border wrap
      var x: [Columns] f64 = 1
      var u: [Rows] f64
      iterate k in 0..7 {
        [i in Rows] u = sum[j in Columns](A[i, j] * x[j]) + sum[j in Columns](D[i, j] * x[j])
        let s = sum[(i, j) in nonzero(B)](sin(B * u[i])) + sum[(i, j) in nonzero(C)](cos(C * x[j]))
        [j in Columns] x = sin(s + sum(g * g@(1, -1)) + sum[i in Rows](B[i, j] * u[i]))
        if k == 4 { g[7, 7] = s }
        print "{sum(x):.17e}"
      })");
    EXPECT_THAT(whole_log_, HasSubstr("7 iterations"));
  }

  TemporaryDirectory directory_;
  job::Job job_;
  std::string whole_log_;
};

/// x and r are related until iteration 6. Then x stands still, and r goes on changing.
TEST_F(Resume, AnArrayThatOthersPredictIsStoredAsDifferencesAndCheckedOnRestoring) {
  compile(R"(
region Grid = [0..450, 0..400]
var x, r, b: [Grid] f64 border 0
[(i, j) in Grid] b = sin(f64(i * i + 7 * j * j))
[(i, j) in Grid] x = sin(f64(3 * i * i + j * j))
iterate k in 0..8 {
  if k < 6 { x += 0.2 * r }
  r = b - (4.1 * x - x@(1, 0) - x@(-1, 0) - x@(0, 1) - x@(0, -1)) * (1 + k div 6 * k)
  print(sum[Grid](x * b), sum[Grid](r * r))
}
)");
  const auto tile = [&](int iteration) { return snapshot(iteration) / "3"; };
  const std::string key = std::to_string(kPredictionKey);
  ASSERT_TRUE(exists(tile(6) / key));
  EXPECT_FALSE(exists(tile(7) / key));
  expect_same_end_from_every_snapshot(8);

  // A wrong last coefficient, which lies before the checksum, stands in for a processor that errs.
  std::string bytes = read_file(tile(6) / key);
  bytes[bytes.size() - 9] ^= 0x40;
  std::ofstream(tile(6) / key) << bytes;
  job_.processes = 1;
  EXPECT_TRUE(testing::Launch({1}).run([&](transport::Endpoint& endpoint) {
    Recorder host({TileId(0), TileId(kTiles)}, snapshot(6), directory_.path);
    try {
      runtime::run(job_, endpoint, host);
    } catch (const WorldError& error) {
      host.log(error.what());
    }
  }));
  EXPECT_THAT(read_file(directory_.path / "log"), HasSubstr("tile 3 was restored wrongly"));
}

TEST_F(Resume, StencilsSwapsAndScatters) {
  compile(R"(
    region Grid = [0..150, 0..140]
    var a: [Grid] f64 border wrap
    var p, r: [Grid] f64 border 0.5
    var bins: [0..11] int
    [(i, j) in Grid] a = random(1, i * 1000 + j)
    iterate k in 0..8 {
      [Grid] a = 0.3 * a@(1, 1) + 0.7 * a@(-2, 0)
      [Grid] p = r + a - 0.5 * p
      let q = sum[Grid](p * (p@(1, 0) + p@(0, -1)))
      [Grid] r = r / 2 + p / q
      [(i, j) in Grid] bins[int(a * 1000) % 11] = i + j + k
      print "{q} {sum(r)} {sum(bins)}"
    })");
  EXPECT_THAT(whole_log_, HasSubstr("8 iterations"));
  expect_same_end_from_every_snapshot(8);
}

TEST_F(Resume, InsideARecursion) {
  compile(R"(
    fn coarsen<R>(x: [R] f64, depth: int) -> f64 {
      let n = size(R)
      var y: [0..n div 2] f64 border clamp
      [i in 0..n div 2] y = x[2 * i] + x[2 * i + 1] / 3
      iterate k in 0..2 { y = y@(1) / 2 + y }
      var below = 0.0
      if depth > 0 { below = coarsen(y, depth - 1) }
      iterate k in 0..1 { y += below }
      print "{depth}: {sum(y)}"
      return sum(x) / 7 + sum(y)
    }
    var x: [0..999] f64
    [i in 0..999] x = random(2, i)
    print "{coarsen(x, 3)}")");
  EXPECT_THAT(whole_log_, HasSubstr("12 iterations"));
  expect_same_end_from_every_snapshot(12);
}

TEST_F(Resume, LayoutsThatDependOnEarlierOnesGiveTheSameBits) {
  compile(R"(
    iterate k in 0..12 {
      var total = 0.0
      for n in 0..9 {
        region Part = [37 * n..3000 + 211 * ((k * 7 + n) % 50)]
        var a: [Part] f64 border 0
        [i in Part] a = random(3, i) * 10.0^(i % 9)
        total += sum[Part](a@(2) * a@(-1))
      }
      print "{total}"
    })");
  EXPECT_THAT(whole_log_, HasSubstr("12 iterations"));
  expect_same_end_from_every_snapshot(12);
}

TEST_F(Resume, OnlyLiveTilesThatChangedAreStored) {
  std::vector<double> values(70000);
  std::iota(values.begin(), values.end(), 0);
  files::write_array({directory_.path / "given.npy"}, {"given", Type::real(), {70000}},
                     reinterpret_cast<const std::byte*>(values.data()));
  compile(R"(
    region Line = [0..70000]
    input given: [Line] f64
    var fixed, dead, history: [Line] f64
    [i in Line] fixed = random(4, i)
    iterate k in 0..5 {
      [Line] dead = given * k + fixed
      history[k] = sum[i in Line](dead[69999 - i] * fixed)
    }
    print "{sum(history)}")");
  const std::size_t tile = 80000, small = 10000;
  EXPECT_LT(required_bytes(3), kTiles * tile + tile + small);
  EXPECT_LT(new_bytes(3), tile + small);
  expect_same_end_from_every_snapshot(5);
}

TEST_F(Resume, KeptInputsAreNotReadAgain) {
  compile_with_inputs();
  for (const char* name : {"A.npy", "B.npy", "C.npy", "D.npy", "g.npy"})
    ASSERT_TRUE(fs::remove(directory_.path / name));
  EXPECT_LT(new_bytes(3), 20'000);
  expect_same_end_from_every_snapshot(7);
  EXPECT_THAT(whole_log_, EndsWith(run(3, directory_.path / "from-1" / "6", "twice")));
}

TEST_F(Resume, AnInputIsReadAgainIfOneTileLacksAPieceOrCannotReadIt) {
  compile_with_inputs();
  const std::set<fs::path> pieces = optional_pieces(4, 5);
  EXPECT_GE(pieces.size(), 7);
  for (const fs::path& piece : pieces) {
    for (const fs::path& moved : {directory_.path / "lost", fs::path(piece).concat(".damaged")}) {
      fs::rename(piece, moved);
      EXPECT_THAT(whole_log_, EndsWith(run(4, snapshot(4), "again"))) << moved;
      fs::remove_all(directory_.path / "again");
      fs::rename(moved, piece);
    }
  }
}

TEST_F(Resume, AMatrixThatTheProgramBuiltIsSavedOnlyAsItsOperator) {
  compile(R"(
    region Line = [0..2000]
    var A: sparse [Line, Line] f64
    [i in Line, k in 0..50] A[i, (7 * i + 37 * k) % 2000] = random(1, (i, k))
    A = A * 1.5
    var x, y: [Line] f64 = 1
    iterate k in 0..7 {
      [i in Line] y = sum[j in Line](A[i, j] * x[j])
      x = sin(y)
      print "{sum(x):.17e}"
    })");
  EXPECT_LT(required_bytes(3), 13 * 2000 * 50);  // Sorted, an entry takes 16 bytes.
  EXPECT_TRUE(optional_pieces(3, 0).empty());
  EXPECT_LT(new_bytes(3), 30'000);
  expect_same_end_from_every_snapshot(7);
}

TEST_F(Resume, AnOperatorOutlastsTheLayoutThatItWasPlacedFor) {
  compile(R"(
    region Grid = [0..48, 0..48, 0..32]
    region Rays = [0..4000]
    var A, B: sparse [Rays, Grid] f64
    var x: [Grid] f64
    var y: [Rays] f64
    [c in Grid] x = random(1, c)
    [i in Rays, k in 0..16] A[i, random_int(3, i, 16), random_int(4, (i, k), 16), k] = k + 1
    print "built"
    iterate k in 0..2 { [i in Rays] y = sin(y + sum[c in Grid](A[i, c] * x[c])) }
    [i in Rays, k in 0..16] B[i, 32 + random_int(3, i, 16), 32 + random_int(4, (i, k), 16), k] = 2
    iterate k in 0..2 { [i in Rays] y = sin(y + sum[c in Grid](B[i, c] * x[c])) }
    iterate k in 0..2 {
      [i in Rays] y = sin(y + sum[c in Grid](A[i, c] * x[c]))
      print "{sum(y):.17e} {sum(sin(1000 * x)):.17e}"
    })");
  const auto layouts_at = [&](int iteration) { return read_file(snapshot(iteration) / "0" / "3"); };
  EXPECT_TRUE(layouts_at(2) != layouts_at(4));
  expect_same_end_from_every_snapshot(6);
}

TEST_F(Resume, AHistoryIsStoredOnceWhicheverWayItGrows) {
  compile(R"(
    var u: [0..70000] f64
    var by_rows: [0..8, 0..70000] f64
    var by_columns: [0..70000, 0..8] f64
    var ring: [0..3, 0..70000] f64
    iterate k in 0..8 {
      [i in 0..70000] u = random(k, i)
      [i in 0..70000] by_rows[k, i] = u[i]
      [i in 0..70000] by_columns[i, k] = u[i] + 1
      [i in 0..70000] ring[k % 3, i] += u[i]
    }
    print "{sum(by_rows * by_rows)} {sum(by_columns * by_columns)} {sum(ring * ring)}")");
  const std::size_t layer = 560000, small = 20000;
  EXPECT_LT(required_bytes(8) - required_bytes(2), (2 * 6 + 3) * layer + small);
  EXPECT_LT(new_bytes(8), (1 + 1 + 3) * layer + small);
  expect_same_end_from_every_snapshot(8);
}

TEST_F(Resume, SoIsOneThatGrowsFromBothEndsOrByScatters) {
  compile(R"(
    var u: [0..70000] f64
    var both_ends: [0..16, 0..70000] f64
    var scattered, added: [0..8, 0..70000] f64 border 0
    iterate k in 0..8 {
      [i in 0..70000] u = random(k, i)
      [i in 0..70000] both_ends[k, i] = u[i]
      [i in 0..70000] both_ends[15 - k, i] = u[i] + 1
      [i in 0..70000] scattered[k, (11 * i) % 70000] = u[i]
      [i in 0..700] added[k, (i * i) % 70000] += u[i]
    }
    print "{sum(both_ends^2)} {sum(scattered * scattered@(1, 1))} {sum(added * added@(0, -1))}")");
  const std::size_t layer = 560000, small = 20000;
  for (int snapshot : {2, 5, 8}) EXPECT_LT(new_bytes(snapshot), 4 * layer + small);
  expect_same_end_from_every_snapshot(8);
}

TEST_F(Resume, SoIsOneThatIsScatteredToAlongALaterDimension) {
  compile(R"(
    var u: [0..70000] f64
    var stored, added: [0..70000, 0..8] f64 border 0
    var middle: [0..70, 0..8, 0..1000] f64 border 0
    iterate k in 0..8 {
      [i in 0..70000] u = random(k, i)
      [i in 0..70000] stored[(11 * i) % 70000, k] = u[i]
      [i in 0..30000] added[(i * i) % 70000, k] += u[i]
      [i in 0..70000] middle[i % 70, k, (7 * i) % 1000] = u[i]
    }
    print sum(stored * stored@(1, 1)), sum(added * added@(-1, 0)), sum(middle * middle@(1, 0, 1)))");
  const std::size_t layer = 560000, small = 20000;
  for (int snapshot : {2, 5, 8}) EXPECT_LT(new_bytes(snapshot), 4 * layer + small);
  expect_same_end_from_every_snapshot(8);
}

TEST_F(Resume, SoIsOneThatVeryManyTermsAreAddedTo) {
  compile(R"(
    var u: [0..70000] f64
    var by_rows: [0..8, 0..70000] f64
    var by_columns: [0..70000, 0..4] f64
    iterate k in 0..8 {
      [i in 0..70000] u = random(k, i)
      [i in 0..70000] by_rows[k, (i * i) % 70000] += u[i]
      [i in 0..70000 where k < 7] by_columns[(i * i) % 70000, k div 2 + k div 7] -= u[i]
    }
    print sum(by_rows^2), sum(by_columns^2))");
  const std::size_t layer = 560000, small = 20000;
  for (int snapshot : {2, 5, 7}) EXPECT_LT(new_bytes(snapshot), 3 * layer + small);
  expect_same_end_from_every_snapshot(8);
}

TEST_F(Resume, TheLastTripOfAPassIsSavedWhereLeastIsLive) {
  compile(R"(
    var model, step: [0..70000] f64
    for pass in 0..2 {
      [i in 0..70000] step = random(pass, i) + model
      iterate k in 0..3 { step = step * step / 8; model += step }
      print sum(model)
    })");
  EXPECT_THAT(whole_log_, HasSubstr("6 iterations"));
  EXPECT_GT(required_bytes(2), 2 * 560000);
  EXPECT_LT(required_bytes(3), 600000);
  expect_same_end_from_every_snapshot(6);
}

constexpr const char* kSolver = R"(
    import solvers
    region Line = [0..7000]
    var A: [Line, Line] f64 sparse
    [i in Line] A[i, i] = 3 + random(1, i)
    [i in 0..6999] { A[i, i + 1] = -1; A[i + 1, i] = -1 }
    fn apply(v: [Line] f64) -> [Line] f64 {
      var y: [Line] f64
      [i in Line] y = sum[j in Line](A[i, j] * v[j])
      return y
    }
    var b, x: [Line] f64
    [i in Line] b = 1000 * random(2, i)
    let outcome = cg(apply, b, x, 0, 8)
    print "{sum(x * x):.17e} {sum(b)}")";

TEST_F(Resume, FromInsideASolver) {
  compile(kSolver);
  expect_same_end_from_every_snapshot(8);
}

TEST_F(Resume, AResidualOutlastsWhatItWasComputedFrom) {
  compile(R"(
    region Line = [0..7000]
    var A: [Line, Line] f64
    [i in Line] A[i, i] = 2
    var r, x: [Line] f64 = 1
    [i in Line] r = 5 - sum[j in Line](A[i, j] * x[j])
    iterate k in 0..4 { r = r / 2; x = x * inf }
    [i in Line] r += sum[j in Line](A[i, j] * r[j])
    print "{sum(r)} {max(x)}")");
  EXPECT_THAT(whole_log_, HasSubstr("3937.5 inf"));
  expect_same_end_from_every_snapshot(4);
}

TEST_F(Resume, DataFromAFileThatTheJobWritesIsState) {
  compile(R"(
    var a, b: [0..50] int
    iterate k in 0..4 {
      [i in 0..50] a = 3 * b + i + k
      write a to "scratch.npy"
      read b from "scratch.npy"
      write a to "other{k}.npy"
      a = 0
      write a to "scratch.npy"
    }
    print "{sum(b)}")");
  EXPECT_THAT(whole_log_, HasSubstr("4 iterations"));
  EXPECT_THAT(whole_log_, Not(HasSubstr("took scratch")));
  expect_same_end_from_every_snapshot(4);
}

TEST_F(Resume, ATrapThatOnlyOneWorkerHadSeenIsNotLost) {
  compile(R"(
    var a: [0..100] int
    iterate k in 0..5 {
      [i in 0..100] a += 10 div (i + 1000 * k - 1090)
    }
    print "{sum(a)}")");
  EXPECT_THAT(whole_log_, HasSubstr("at index 90"));
  EXPECT_THAT(whole_log_, ::testing::StartsWith("error"));
  expect_same_end_from_every_snapshot(1);
  for (int iteration = 2; iteration <= 5; ++iteration)
    EXPECT_FALSE(fs::exists(snapshot(iteration))) << "a snapshot was taken after the error";
}

}  // namespace
}  // namespace tessel::runtime
