// What each machine computes and sends in one iteration of the main job. Each line of the file is
//
//   tile MACHINE CELLS WORK
//   halo INSTALMENT FROM TO BYTES     and likewise `sums` and `values`, with the hop's number
#pragma once

#include <fmt/os.h>

#include <algorithm>
#include <bit>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "data/dense/instalments.h"

namespace tessel {

class Traffic {
 public:
  Traffic(const dense::Layout& layout, int tiles, int tiles_a_machine)
      : layout_(layout),
        a_machine_(tiles_a_machine),
        machines_(int(dense::divide_up(tiles, tiles_a_machine))) {}

  void add_tile(TileId tile, double work) { work_.emplace_back(tile, work); }
  /// `face` lies in the tile `from`, and `to` is on another machine.
  void add_face(TileId from, TileId to, const dense::Box& face) {
    faces_[{from, to}].push_back({from, face});
  }

  /// Each of the `machines` that the ray crosses sends sums to its `home`, and gets a value back.
  void add_ray(int home, const std::vector<int>& machines, double sum_bytes, double value_bytes) {
    add_line(home, machines, {"sums", sum_bytes}, {"values", value_bytes});
  }
  /// One that lodges on the `machines`. Its sums travel with the rays' values, and the reverse.
  void add_column(int home, const std::vector<int>& machines, double sum_bytes,
                  double value_bytes) {
    add_line(home, machines, {"values", sum_bytes}, {"sums", value_bytes});
  }

  void write(const std::string& path) {
    for (const auto& [ends, faces] : faces_) add_halo(ends.first, ends.second, faces);
    auto file = fmt::output_file(path);
    for (const auto& [tile, work] : work_)
      file.print("tile {} {} {}\n", tile / a_machine_, layout_.box(tile).size(), work);
    for (const auto& [message, bytes] : bytes_) {
      const auto& [kind, number, from, to] = message;
      file.print("{} {} {} {} {}\n", kind, number, from, to, bytes);
    }
  }

 private:
  struct Load {
    std::string_view phase;
    double bytes;
  };

  /// As in scatter::Route, with many machines the sums of a group first meet on one of that group.
  void add_line(int home, const std::vector<int>& machines, Load inward, Load outward) {
    constexpr int kManyMachines = 48;
    const int half_the_bits = (int(std::bit_width(unsigned(machines_ - 1))) + 1) / 2;
    const int group = machines_ < kManyMachines ? machines_ : 1 << half_the_bits;
    const auto add_hop = [&](int hop, int from, int to) {
      if (from == to) return;
      bytes_[{inward.phase, hop, from, to}] += inward.bytes;
      bytes_[{outward.phase, 1 - hop, to, from}] += outward.bytes;
    };
    std::set<int> meeting_points;
    for (const int machine : machines) {
      const int first = machine / group * group, size = std::min(group, machines_ - first);
      const int meets_on = home / group == machine / group ? home : first + home % size;
      add_hop(0, machine, meets_on);
      meeting_points.insert(meets_on);
    }
    for (const int machine : meeting_points) add_hop(1, machine, home);
  }

  void add_halo(TileId from, TileId to, const std::vector<dense::TileBox>& faces) {
    const auto add = [&](int instalment, const dense::Box& box) {
      bytes_[{"halo", instalment, from / a_machine_, to / a_machine_}] +=
          double(sizeof(double) * box.size());
    };
    const auto portions = dense::cut_into_instalments(layout_, {from, TileId(from + 1)}, faces,
                                                      sizeof(double), machines_);
    for (const dense::Portion& portion : portions) add(portion.instalment, portion.box);
    if (portions.empty())
      for (const dense::TileBox& face : faces) add(dense::kInstalments - 1, face.box);
  }

  const dense::Layout& layout_;
  int a_machine_, machines_;
  std::vector<std::pair<TileId, double>> work_;
  std::map<std::pair<TileId, TileId>, std::vector<dense::TileBox>> faces_;
  std::map<std::tuple<std::string_view, int, int, int>, double> bytes_;
};

}  // namespace tessel
