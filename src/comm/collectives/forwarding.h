// The routing of every exchange whose receivers do not know beforehand what will come.
#pragma once

#include <vector>

#include "comm/collectives/stage_mail.h"
#include "comm/transport/message_reader.h"

namespace tessel::collectives {

/// Runs one stage of some routes. It passes each item to whoever in the stage's group looks after
/// the item's rank, and replaces `items` with those that this worker looks after, in the order of
/// their suppliers. They point into the messages returned.
///
/// `format` has `rank_of(item)`, `bytes_of(item)`, `write(item, to)` and `read(message, items)`.
template <class Item, class Format>
std::vector<transport::Buffer> forward(Team& team, const RouteStage& stage, transport::Tag tag,
                                       const Format& format, std::vector<Item>& items) {
  StageMail mail(team, stage, tag);
  const Run customers = stage.customers();
  std::vector<std::vector<Item>> dealt(customers.size());
  for (const Item& item : items)
    dealt[holder_of(stage.group, format.rank_of(item), team.size()) - customers.begin].push_back(
        item);
  items.clear();

  for (int turn = 0; turn < customers.size(); ++turn) {
    const int place = (team.rank() + turn) % customers.size();  // Not everyone to one at once.
    const Rank customer(customers.begin + place);
    std::size_t bytes = 0;
    for (const Item& item : dealt[place]) bytes += format.bytes_of(item);
    std::byte* next = mail.begin(customer, bytes);
    for (const Item& item : dealt[place]) {
      format.write(item, next);
      next += format.bytes_of(item);
    }
    mail.send();
  }

  std::vector<transport::Buffer> messages;
  messages.reserve(stage.subgroups.size());
  for (int subgroup = 0; subgroup < std::ssize(stage.subgroups); ++subgroup) {
    const Run suppliers = stage.suppliers_in(subgroup);
    for (Rank supplier(suppliers.begin); supplier < suppliers.end; ++supplier)
      transport::prefetch(messages.emplace_back(mail.receive(supplier)).bytes());
  }
  for (const transport::Buffer& message : messages) format.read(message.bytes(), items);
  return messages;
}

/// Delivers each record to the rank that `rank_of` gives, on any worker. Returns those sent here,
/// in the order of their senders' ranks. They travel bare, where a parcel would need a label.
template <class Record, class RankOf>
std::vector<Record> deliver_each(Team& team, std::vector<Record> records, RankOf rank_of) {
  static_assert(std::is_trivially_copyable_v<Record>);
  struct Format {
    RankOf rank_of;
    std::size_t bytes_of(const Record&) const { return sizeof(Record); }
    void write(const Record& record, std::byte* to) const {
      std::memcpy(to, &record, sizeof record);
    }
    void read(std::span<const std::byte> message, std::vector<Record>& into) const {
      for (transport::MessageReader reader(message, "some records"); !reader.is_done();)
        into.push_back(reader.take<Record>());
    }
  };
  const transport::Tag tag = team.endpoint().new_tag();
  for (const RouteStage& stage : team.routes().stages())
    forward(team, stage, tag, Format{rank_of}, records);
  team.endpoint().flush();
  return records;
}

}  // namespace tessel::collectives
