// A host that keeps every snapshot and every printed line in a directory.
#pragma once

#include <fmt/core.h>

#include <filesystem>
#include <fstream>
#include <list>
#include <map>

#include "base/errors.h"
#include "base/file.h"
#include "base/ids.h"
#include "base/job/host.h"
#include "comm/collectives/tiles.h"
#include "saved_piece.h"

namespace tessel::runtime {

class Recorder : public job::Host {
 public:
  /// Snapshots go to `to`/ITERATION/TILE/KEY, and lines to `to`/log. `from` is one iteration's
  /// directory, or empty.
  Recorder(TileRun tiles, std::filesystem::path from, std::filesystem::path to)
      : tiles_(tiles), from_(std::move(from)), to_(std::move(to)) {}

  std::optional<std::vector<job::SavedImage>> restore() override {
    if (from_.empty()) return std::nullopt;
    std::vector<job::SavedImage> images;
    for (int tile = tiles_.begin; tile < tiles_.end; ++tile) {
      images.push_back({TileId(tile)});
      for (const auto& file : std::filesystem::directory_iterator(from_ / std::to_string(tile))) {
        job::SavedImage::Piece& piece = images.back().pieces.emplace_back(
            saved_piece(std::stoull(file.path().filename()),
                        std::as_bytes(std::span(restored_.emplace_back(read_file(file.path()))))));
        if (file.path().extension() == ".damaged")
          piece.open = []() -> ByteSource { throw WorldError("it cannot be read"); };
      }
    }
    return images;
  }

  /// Like a real host, it copies a piece only if its version is new.
  void end_iteration(std::int64_t iteration, const std::function<job::Snapshot()>& snapshot,
                     const std::function<void()>&) override {
    for (const job::Snapshot::Image& image : snapshot().images) {
      const auto directory = to_ / std::to_string(iteration) / std::to_string(image.tile);
      std::filesystem::create_directories(directory);
      for (const job::Snapshot::Piece& piece : image.pieces) {
        const auto file = directory / std::to_string(piece.key);
        const auto [stored, is_new] =
            stored_.try_emplace({image.tile, piece.key, piece.version}, file);
        if (!is_new) {
          std::filesystem::create_hard_link(stored->second, file);
          continue;
        }
        std::ofstream out(file);
        piece.write_to(
            [&](auto run) { out.write(reinterpret_cast<const char*>(run.data()), run.size()); });
      }
    }
  }

  void print(std::int64_t number, const std::string& line) override {
    log(fmt::format("{}: {}", number, line));
  }
  void finished(const job::Summary& summary) override {
    log(fmt::format("{} iterations, {} rounds, {} outputs", summary.iterations, summary.rounds,
                    summary.outputs.size()));
  }
  void log(const std::string& line) { std::ofstream(to_ / "log", std::ios::app) << line << '\n'; }

  void read_input(const job::Input& input) override {
    if (input.path.ends_with("scratch.npy")) log("took scratch for an input");
  }
  /// The files stay in their stages, where each later run finds those of its snapshot.
  void wrote(const std::vector<job::Output>&) override {}
  bool saves() const override { return true; }
  void running(std::int64_t) override { restored_.clear(); }

 private:
  TileRun tiles_;
  std::filesystem::path from_, to_;
  std::list<std::string> restored_;
  std::map<std::tuple<int, std::uint64_t, std::uint64_t>, std::filesystem::path> stored_;
};

}  // namespace tessel::runtime
