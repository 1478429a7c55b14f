#include "cluster/node/workers/unlogged_lines.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "saved_piece.h"

namespace tessel::node {
namespace {

/// Saves `from` and restores `into`, and returns the numbers of the lines that come back.
std::vector<std::int64_t> carry(UnloggedLines& from, std::int64_t logged, UnloggedLines& into) {
  job::Snapshot::Image image;
  from.add_to(image, logged);
  std::deque<std::vector<std::byte>> memory;
  job::SavedImage saved{TileId(0), {{.key = 4}}};
  for (const auto& piece : image.pieces) {
    piece.write_to([&bytes = memory.emplace_back()](auto run) {
      bytes.insert(bytes.end(), run.begin(), run.end());
    });
    saved.pieces.push_back(saved_piece(piece.key, memory.back()));
  }
  std::vector<std::int64_t> numbers;
  for (const says::Line& line : into.take_from(saved)) numbers.push_back(line.number);
  EXPECT_EQ(saved.pieces.size(), 1);
  return numbers;
}

TEST(UnloggedLines, EveryLineThatIsNotLoggedComesBackInOrder) {
  UnloggedLines first, second;
  for (std::int64_t number = 0; number < 3000; ++number) {
    first.note_line({number, std::string(50, 'x')});
    if (number % 100 != 99) continue;
    std::vector<std::int64_t> back = carry(first, number / 3, second);
    ASSERT_LE(back.front(), number / 3);
    ASSERT_EQ(back.back(), number);
    ASSERT_EQ(std::ssize(back), back.back() - back.front() + 1);
    ASSERT_TRUE(std::ranges::is_sorted(back));
  }
}

TEST(UnloggedLines, OfTheLoggedOnesOnlyTheLatestAreKept) {
  constexpr std::int64_t kLines = 10000, kLogged = 9000;
  const std::string text(1000, 'x');
  UnloggedLines first, second;
  for (std::int64_t number = 0; number < kLines; ++number) first.note_line({number, text});
  EXPECT_EQ(std::ssize(carry(first, 0, second)), kLines);
  const std::vector<std::int64_t> back = carry(first, kLogged, second);
  EXPECT_EQ(back.back(), kLines - 1);
  EXPECT_LE(back.size() * text.size(), protocol::kKeptLogBytes);
  EXPECT_GE(back.size() * text.size(), protocol::kKeptLogBytes * 0.9);
}

}  // namespace
}  // namespace tessel::node
