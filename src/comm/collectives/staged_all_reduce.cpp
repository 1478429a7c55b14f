#include "comm/collectives/staged_all_reduce.h"

#include <algorithm>

#include "comm/transport/message_reader.h"

namespace tessel::collectives {

using transport::Buffer;

StagedAllReduce::StagedAllReduce(transport::Endpoint& endpoint, Routes routes, int tiles,
                                 const std::function<Forest(Run members)>& forest_of)
    : endpoint_(endpoint), tag_(endpoint.new_tag()), routes_(std::move(routes)) {
  for (const RouteStage& stage : routes_.stages()) {
    StageState& state = stages_.emplace_back();
    std::vector<Forest> forests;
    for (const Run subgroup : stage.subgroups) {
      forests.push_back(forest_of(subgroup));
      state.nodes.push_back(forests.back().size());
    }
    state.merge = Merge(forests, tiles);
    state.audience = stage.audience();
  }
}

void StagedAllReduce::start_swap(const Packing& packing, const std::byte* forest) {
  level_ = 0;
  send_forest(packing, forest);
}

void StagedAllReduce::send_forest(const Packing& packing, const std::byte* forest) {
  const RouteStage& stage = routes_.stages()[level_];
  const StageState& state = stages_[level_];
  for (const int member : state.audience)
    endpoint_.send(routes_.rank_of(member), tag_,
                   {forest, state.nodes[stage.own] * packing.bytes()});
  forests_.assign(stage.subgroups.size(), forest);
  next_ = 0;
}

const std::byte* StagedAllReduce::advance_swap(const Packing& packing) {
  for (;;) {
    const RouteStage& stage = routes_.stages()[level_];
    StageState& state = stages_[level_];
    for (; next_ < std::ssize(stage.subgroups); ++next_) {
      if (next_ == stage.own) continue;
      Buffer message = endpoint_.try_receive(awaited(), tag_);
      if (!message) return nullptr;
      transport::expect_framed(message.size() == state.nodes[next_] * packing.bytes(),
                               "a message of a collective");
      forests_[next_] = received_.emplace_back(std::move(message)).data();
    }
    const std::size_t bytes = state.merge.fold.registers() * packing.bytes();
    if (state.registers.size() < bytes) state.registers.resize(bytes);
    packing.merge(state.merge, forests_.data(), state.registers.data());
    received_.clear();
    if (++level_ == stages_.size()) return state.registers.data();
    send_forest(packing, state.registers.data());
  }
}

/// One stage of `scatter_and_gather`. A supplier and a customer trade the parts that are in both
/// the supplier's share of its subgroup and the customer's share of the group.
class StagedAllReduce::Scatter {
 public:
  Scatter(StagedAllReduce& ladder, const Packing& packing, std::size_t level)
      : ladder_(ladder),
        packing_(packing),
        stage_(ladder.routes_.stages()[level]),
        state_(ladder.stages_[level]) {}

  /// `states` point at the start of this member's share of its subgroup.
  void send_up(const std::vector<const std::byte*>& states) const {
    const std::size_t nodes = state_.nodes[stage_.own], fields = packing_.count();
    for_each_customer([&](Rank rank, const Trade& trade) {
      Buffer message = ladder_.endpoint_.allocate(rank, nodes * trade.bytes);
      for (std::size_t node = 0; node < nodes; ++node) {
        for (std::size_t f = 0; f < fields; ++f) {
          const Field& field = packing_.field(f);
          if (trade.parts[f].size() == 0) continue;
          const Share held = share_of(stage_.subgroups[stage_.own], stage_.member, field.parts);
          std::copy_n(
              states[node * fields + f] + (trade.parts[f].begin - held.begin) * field.part_bytes,
              trade.parts[f].size() * field.part_bytes,
              message.data() + node * trade.bytes + trade.offsets[f]);
        }
      }
      ladder_.endpoint_.send(rank, ladder_.tag_, std::move(message));
    });
  }

  /// Returns the states of this member's share of the group, which lie in `memory`.
  std::vector<const std::byte*> receive_up(std::vector<std::byte>& memory) const {
    std::vector<std::vector<Delivery>> deliveries(stage_.subgroups.size());
    for_each_supplier([&](int subgroup, Rank rank, const Trade& trade) {
      const std::size_t bytes = state_.nodes[subgroup] * trade.bytes;
      deliveries[subgroup].push_back({trade, ladder_.endpoint_.receive(rank, ladder_.tag_, bytes)});
    });
    const Trade held =
        trade_between({stage_.member, stage_.member + 1}, stage_.member, stage_.member);
    memory.resize(state_.merge.fold.registers() * held.bytes);
    for (std::size_t f = 0; f < packing_.count(); ++f) combine(deliveries, f, held, memory.data());

    std::vector<const std::byte*> states;
    for (std::size_t node = 0; node < state_.merge.fold.outputs().size(); ++node)
      for (const std::size_t offset : held.offsets)
        states.push_back(memory.data() + node * held.bytes + offset);
    return states;
  }

  /// Widens the finished parts of the results from a share of the group to one of the subgroup.
  void pass_down() const {
    for_each_supplier([&](int, Rank rank, const Trade& trade) {
      if (rank == ladder_.endpoint_.rank()) return;
      Buffer message = ladder_.endpoint_.allocate(rank, trade.bytes);
      for_each_result(trade, [&](std::span<std::byte> result, std::size_t offset) {
        std::copy(result.begin(), result.end(), message.data() + offset);
      });
      ladder_.endpoint_.send(rank, ladder_.tag_, std::move(message));
    });
    for_each_customer([&](Rank rank, const Trade& trade) {
      if (rank == ladder_.endpoint_.rank()) return;
      const Buffer message = ladder_.endpoint_.receive(rank, ladder_.tag_, trade.bytes);
      for_each_result(trade, [&](std::span<std::byte> result, std::size_t offset) {
        std::copy_n(message.data() + offset, result.size(), result.data());
      });
    });
  }

 private:
  /// Some parts of each field, and how they are packed for one node.
  struct Trade {
    std::vector<Share> parts;
    std::vector<std::size_t> offsets;
    std::size_t bytes = 0;
  };
  struct Delivery {
    Trade trade;
    Buffer message;
  };

  Trade trade_between(Run subgroup, int supplier, int customer) const {
    Trade trade;
    for (std::size_t f = 0; f < packing_.count(); ++f) {
      const Field& field = packing_.field(f);
      trade.parts.push_back(intersection(share_of(subgroup, supplier, field.parts),
                                         share_of(stage_.group, customer, field.parts)));
      trade.offsets.push_back(trade.bytes);
      trade.bytes += padded(trade.parts.back().size() * field.part_bytes);
    }
    return trade;
  }

  template <class Visit>
  void for_each_customer(Visit visit) const {
    const Run customers = stage_.customers();
    for (int customer = customers.begin; customer < customers.end; ++customer) {
      const Trade trade = trade_between(stage_.subgroups[stage_.own], stage_.member, customer);
      if (trade.bytes > 0) visit(ladder_.routes_.rank_of(customer), trade);
    }
  }

  template <class Visit>
  void for_each_supplier(Visit visit) const {
    for (int subgroup = 0; subgroup < std::ssize(stage_.subgroups); ++subgroup) {
      const Run suppliers = stage_.suppliers_in(subgroup);
      for (int supplier = suppliers.begin; supplier < suppliers.end; ++supplier) {
        const Trade trade = trade_between(stage_.subgroups[subgroup], supplier, stage_.member);
        if (trade.bytes > 0) visit(subgroup, ladder_.routes_.rank_of(supplier), trade);
      }
    }
  }

  template <class Visit>
  void for_each_result(const Trade& trade, Visit visit) const {
    for (std::size_t f = 0; f < packing_.count(); ++f) {
      const Field& field = packing_.field(f);
      if (const Share parts = trade.parts[f]; parts.size() > 0)
        visit({field.result + parts.begin * field.part_bytes, parts.size() * field.part_bytes},
              trade.offsets[f]);
    }
  }

  /// Folds a field in place in the messages, a stretch at a time for which each subgroup has one
  /// supplier.
  void combine(const std::vector<std::vector<Delivery>>& deliveries, std::size_t f,
               const Trade& held, std::byte* registers) const {
    const Field& field = packing_.field(f);
    std::vector<const Delivery*> current;
    for (const std::vector<Delivery>& of_subgroup : deliveries)
      current.push_back(of_subgroup.data());
    for (std::size_t begin = held.parts[f].begin, end; begin < held.parts[f].end; begin = end) {
      end = held.parts[f].end;
      for (const Delivery*& delivery : current) {
        while (!delivery->trade.parts[f].contains(begin)) ++delivery;
        end = std::min(end, delivery->trade.parts[f].end);
      }
      const auto place = [&](const Trade& trade, int node) {
        return node * trade.bytes + trade.offsets[f] +
               (begin - trade.parts[f].begin) * field.part_bytes;
      };
      const auto input = [&](int i) {
        const auto [subgroup, node] = state_.merge.origins[i];
        return current[subgroup]->message.data() + place(current[subgroup]->trade, node);
      };
      fold_parts(state_.merge.fold, field, end - begin, input,
                 [&](int target) { return registers + place(held, target); });
    }
  }

  StagedAllReduce& ladder_;
  const Packing& packing_;
  const RouteStage& stage_;
  const StageState& state_;
};

void StagedAllReduce::scatter_and_gather(const Packing& packing,
                                         std::vector<const std::byte*> states) {
  std::vector<std::byte> memory;
  for (std::size_t level = 0; level < stages_.size(); ++level) {
    const Scatter scatter(*this, packing, level);
    scatter.send_up(states);
    states = scatter.receive_up(memory);
  }
  const RouteStage& top = routes_.stages().back();
  for (std::size_t f = 0; f < packing.count(); ++f) {
    const Field& field = packing.field(f);
    const Share held = share_of(top.group, top.member, field.parts);
    std::copy_n(states[f], held.size() * field.part_bytes,
                field.result + held.begin * field.part_bytes);
  }
  for (std::size_t level = stages_.size(); level-- > 0;) Scatter(*this, packing, level).pass_down();
}

}  // namespace tessel::collectives
