#include "base/own_folder.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <unistd.h>

namespace tessel {
namespace {

namespace fs = std::filesystem;
constexpr uid_t kStranger = 65534;

class Folders : public testing::Test {
 protected:
  Folders() { fs::create_directory(top_); }
  ~Folders() override { fs::remove_all(top_); }

  const std::string top_ = fs::temp_directory_path() / ("tessel-test-" + unique_suffix());
};

TEST_F(Folders, AreMadePrivatelyWhateverTheUmask) {
  const mode_t before = ::umask(0);
  const OwnFolder folder = OwnFolder::make(top_ + "/project/job/");
  folder.replace("key", "secret");
  ::umask(before);
  EXPECT_EQ(fs::status(top_ + "/project").permissions(), fs::perms::all);
  EXPECT_EQ(fs::status(folder.path()).permissions(), fs::perms::owner_all);
  EXPECT_EQ(fs::status(folder.path("key")).permissions(), fs::perms(0600));
  EXPECT_EQ(OwnFolder::find(top_ + "/project/job")->read("key"), "secret");
}

TEST_F(Folders, OnlyNoSuchFileIsAbsence) {
  const OwnFolder folder = OwnFolder::make(top_);
  EXPECT_FALSE(OwnFolder::find(top_ + "/none/none"));
  EXPECT_FALSE(folder.read("none"));
  folder.replace("file", "");
  EXPECT_THROW(OwnFolder::find(top_ + "/file/inner"), WorldError);
  EXPECT_THROW(read_if_present(top_ + "/file/inner"), WorldError);
}

TEST_F(Folders, NoFileIsOpenedOrRemovedThroughALink) {
  const OwnFolder home = OwnFolder::make(top_ + "/home"), job = OwnFolder::make(top_ + "/job");
  home.replace("thesis", "five years");
  fs::create_symlink(home.path("thesis"), job.path("log"));
  fs::create_symlink(home.path(), job.make_folder("inner").path("link"));
  EXPECT_THROW(job.open("log", O_WRONLY | O_CREAT | O_TRUNC), Untrusted);
  job.remove("log");
  job.remove("inner");
  EXPECT_THAT(job.names(), testing::IsEmpty());
  EXPECT_EQ(home.read("thesis"), "five years");
}

TEST_F(Folders, AFileOfOursThatOthersCanWriteIsRefused) {
  for (const int mode : {0775, 01777}) {
    fs::permissions(top_, fs::perms::owner_all);
    const OwnFolder folder = OwnFolder::make(top_);
    folder.replace("moved here", "forged");
    fs::permissions(folder.path("moved here"), fs::perms(0664));
    EXPECT_NO_THROW(OwnFolder::make(top_).read("moved here"));  // Nobody else can enter.
    fs::permissions(top_, fs::perms(mode));
    EXPECT_NO_THROW(folder.read("moved here"));  // It was safe when it was opened.
    EXPECT_THROW(OwnFolder::make(top_).read("moved here"), Untrusted);
    EXPECT_THROW(OwnFolder::make(top_).read("moved here"), Untrusted);
  }
}

TEST_F(Folders, WhatAnotherUserMadeIsRefused) {
  if (::geteuid() != 0) GTEST_SKIP() << "giving files away needs root";
  const OwnFolder folder = OwnFolder::make(top_ + "/own");
  folder.replace("planted", "");
  fs::create_directory(top_ + "/his");
  fs::create_symlink("own", top_ + "/link");
  EXPECT_TRUE(OwnFolder::find(top_ + "/link"));
  for (const char* name : {"/own/planted", "/his", "/link"})
    ASSERT_EQ(::lchown((top_ + name).c_str(), kStranger, kStranger), 0);
  EXPECT_THROW(folder.read("planted"), Untrusted);
  EXPECT_THROW(OwnFolder::make(top_ + "/his"), Untrusted);
  EXPECT_THROW(OwnFolder::make(top_ + "/link/inner"), Untrusted);
  EXPECT_NO_THROW(OwnFolder::make(top_ + "/his/mine"));  // As in a colleague's project.
}

}  // namespace
}  // namespace tessel
