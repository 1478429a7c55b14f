#pragma once

#include "cluster/life/book.h"
#include "simulator/clock.h"

namespace tessel::simulator {

/// A folder of facts, in which a power cut undoes any of the changes since the last sync.
class FakeShelf final : public life::Shelf {
 public:
  /// `between` is called before and after each operation, and may do anything, or throw.
  FakeShelf(Clock& chance, std::function<void(const std::string& deed)> between)
      : chance_(chance), between_(std::move(between)) {}

  std::vector<std::string> names() override;
  std::optional<std::string> read(const std::string& name) override;
  void put(const std::string& name, std::string_view text, Durability durability) override;
  bool rename(const std::string& from, const std::string& to) override;
  void remove(const std::string& name) override;
  void sync() override;

  void cut_power();
  /// For the referee, whom nothing interrupts.
  std::vector<life::Fact> facts() const;

  struct File {
    /// The last that was synced, and all since. An empty one means that it is not in the folder.
    std::vector<std::string> names;
    std::string text;
    bool is_text_synced = false;
  };
  using Files = std::vector<File>;
  /// For a backup.
  Files& files() { return files_; }

 private:
  File* find(const std::string& name);
  void forget_removed();

  Clock& chance_;
  std::function<void(const std::string&)> between_;
  std::vector<File> files_;
};

}  // namespace tessel::simulator
