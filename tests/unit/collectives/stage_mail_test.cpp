#include "comm/collectives/stage_mail.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "crews.h"
#include "support/checksums.h"

namespace tessel::collectives {
namespace {

using namespace tessel::testing;

/// Empty, short, about as long as a pigeonhole, or longer.
std::vector<std::byte> letter(int from, int to, int use) {
  const std::uint64_t dice = graft(graft(from, to), use);
  const std::size_t sizes[] = {0, dice % 200, (4 << 10) - 66 + dice % 5,
                               (32 << 10) - 66 + dice % 5};
  std::vector<std::byte> bytes(sizes[dice / 1000 % 4]);
  for (std::size_t i = 0; i < bytes.size(); ++i) bytes[i] = std::byte((dice + i * 77) >> 3);
  return bytes;
}

TEST(StageMail, MessagesStayWholeWhileOthersRunAhead) {
  for (const Crew& crew : std::vector<Crew>{{2, 2}, {5, 5}, {7, 13, 3}, {40, 40}})
    run_workers(crew, [](Team& team) {
      std::vector<std::pair<transport::Buffer, std::vector<std::byte>>> held;
      for (int use = 0; use < 12; ++use) {
        const transport::Tag tag = team.endpoint().new_tag();
        const RouteStage& stage = team.routes().stages().front();
        StageMail mail(team, stage, tag);
        for (const int to : stage.audience()) {
          const auto bytes = letter(team.rank(), to, use);
          std::ranges::copy(bytes, mail.begin(Rank(to), bytes.size()));
          mail.send();
        }
        if (use % team.size() == team.rank()) std::this_thread::yield();
        for (int subgroup = 0; subgroup < std::ssize(stage.subgroups); ++subgroup)
          if (const Rank from(stage.informant_in(subgroup)); subgroup != stage.own)
            held.emplace_back(mail.receive(from), letter(from, team.rank(), use));
      }
      for (const auto& [message, bytes] : held)
        EXPECT_TRUE(std::ranges::equal(message.bytes(), bytes));
      team.endpoint().flush();
    });
}

}  // namespace
}  // namespace tessel::collectives
