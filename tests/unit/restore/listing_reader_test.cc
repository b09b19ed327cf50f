#include "restore/listing_reader.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "restore/acl.h"

namespace nsrebuild::restore {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

// Returns "path inode owner group mode" for each entry.
std::vector<std::string> read_entries(const std::string& contents) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(fdopen(memfd_create("listing", 0), "w"),
                                                             std::fclose);
  std::fwrite(contents.data(), 1, contents.size(), file.get());
  std::fflush(file.get());
  std::vector<std::string> entries;
  read_listing(fmt::format("/proc/self/fd/{}", fileno(file.get())), [&](const ListingEntry& entry) {
    entries.push_back(fmt::format("{} {:x} {} {} {:o}", entry.path, entry.inode.value_or(0), entry.owner,
                                  entry.group, entry.mode.file_type | entry.mode.permissions));
  });
  return entries;
}

void expect_rejection(const std::string& contents, const std::string& message) {
  EXPECT_THAT([&] { read_entries(contents); }, ThrowsMessage<Error>(HasSubstr(message)));
}

TEST(ListingReaderTest, SavedVariantsGiveTheSameEntry) {
  for (const char* contents : {
           "path,owner,group,mode\n/a b,alice,20,640\n",
           "\xef\xbb\xbf\"Path\",\"Owner\",\"Group\",\"Mode\"\r\n\"/a b\",\"alice\",\"20\",\"0640\"\r\n",
           "sep=;\nOwners, January;;;\n\nMODE;User;GID;File name;\n640;alice;20;./a b/;\n;;;;\n",
           "path\towner\tgroup\tmode\r/a b\talice\t20\trw-r-----\r",
           "path, owner, group, mode\n/a b, alice , 20, 640\npath, owner, group, mode\n/closed,,,",
           "path,owner,group,mode\n/a b,alice,20.0,640.0\n",
           "path,owner,group,gid,mode\n//a b,alice,staff,20,640",
       })
    EXPECT_THAT(read_entries(contents), ElementsAre("/a b 0 alice 20 640")) << contents;
}

TEST(ListingReaderTest, Utf16IsDecodedAcrossBlocks) {
  std::u16string text = u"\ufeffpath\towner\tgroup\tmode\r\n";
  for (int index = 0; index < 10000; ++index) text += u"/\U0001F9EC\u00e9\t1\t2\t600\r\n";
  const auto entries = read_entries({reinterpret_cast<const char*>(text.data()), text.size() * 2});
  EXPECT_EQ(entries, std::vector<std::string>(10000, "/\xf0\x9f\xa7\xac\xc3\xa9 0 1 2 600"));
}

TEST(ListingReaderTest, NamesKeepTheirBytes) {
  EXPECT_THAT(read_entries("inode,path,owner,group,mode\n1099511627776,\"/\xff,\"\"\n\nx\",1,2,-rwsr-S--T\n"
                           "0x10000000001,/a\"b\\x41 ,1,2,42770\n"),
              ElementsAre("/\xff,\"\n\nx 10000000000 1 2 107740", "/a\"b\\x41  10000000001 1 2 42770"));
  EXPECT_THAT(
      read_entries("# file: a\\040\\\\\\012\n# owner: x\\040y\n# group: 2\n# flags: s-t\nuser::rw-\n"),
      ElementsAre("/a \\\n 0 x y 2 5000"));
}

TEST(ListingReaderTest, BadLineIsNamed) {
  const std::string start = "path,inode,owner,group,mode\n\"/two\nlines\",,1,2,600\n";
  expect_rejection(start + "/a,,1,2,rw", "line 4: invalid mode 'rw'");
  expect_rejection(start + "/a,,1,2,33261", "line 4: invalid mode '33261'");
  expect_rejection(start + "/a,1.09951E+12,1,2,600", "line 4: invalid inode");
  expect_rejection(start + "/a,b,,1,2,600", "line 4: it has 6 fields");
  expect_rejection(start + "/a,,1", "line 4: it has 3 fields");
  expect_rejection(start + "/a,,1,,600", "line 4: it needs all of owner, group and mode");
  expect_rejection(start + ",,1,2,600", "line 4: it has neither a path nor an inode");
  expect_rejection(start + "\"/a,,1,2,600\n/b,,1,2,600\n", "line 4: a quote is not closed");
  expect_rejection(start + std::string(3 << 20, 'x'), "line 4: the line has more than");
  expect_rejection("path,owner,group,mode,Mode\n", "line 1: the column 'Mode' repeats another");
  expect_rejection("/a,1,2,600\n", "is a header with the columns");
  expect_rejection("# file: a\n# owner: 1\n# group: 2\nnonsense\n", "line 4: invalid ACL entry");
  expect_rejection("\n# file: a\n# owner: 1\n", "line 2: this file lacks");
}

TEST(FieldValuesTest, TimesAreExactOrRejected) {
  for (const char* text : {"1500000000.25", "1500000000,2500000000", "2017-07-14T02:40:00.25Z",
                           "2017-07-14 04:40:00.250000000 +0200"})
    EXPECT_EQ(parse_time(text), 1'500'000'000'250'000'000) << text;
  for (const char* text : {"1", "1.0000000000"}) EXPECT_EQ(parse_time(text), 1'000'000'000) << text;
  EXPECT_EQ(parse_time("86400.0000000000"), 86'400'000'000'000);
  for (const char* text : {"01/02/2024", "45321.5", "20240131", "1.5E+09", "1500000000250", "", "17-07-14"})
    EXPECT_THROW(parse_time(text), Error) << text;
}

TEST(FieldValuesTest, OwnersAreNumbersOrKnownNames) {
  EXPECT_EQ(parse_user("root"), 0);
  EXPECT_EQ(parse_group("4294967294"), UINT32_MAX - 1);
  for (const char* text : {"4294967295", "-1", "1,001", "no such user"})
    EXPECT_THROW(parse_user(text), Error);
}

TEST(AclTest, ModeWithoutItsAclGivesNobodyMore) {
  const auto restrict = [](uint32_t permissions, const char* group_entry, const char* named_entry) {
    return restrict_permissions(
        permissions, parse_acl_entries({"u::rwx", group_entry, named_entry, "m::rwx", "o::---"}).access_acl);
  };
  EXPECT_EQ(restrict(02775, "g::rwx", "g:5:r-x"), 02775);
  EXPECT_EQ(restrict(02770, "g::r-x", "u:5:rwx"), 02750);
  EXPECT_EQ(restrict(0775, "g::rwx", "g:5:---"), 0770);
  EXPECT_EQ(restrict(0775, "g::rwx", "u:5:---"), 0700);
  EXPECT_EQ(restrict_permissions(0775, ""), 0775);
}

TEST(AclTest, IncompleteAclIsRejected) {
  EXPECT_THROW(parse_acl_entries({"u::rwx", "g::r-x"}), Error);
  EXPECT_THROW(parse_acl_entries({"u::rwx", "u:5:rwx", "g::r-x", "o::---"}), Error);
  EXPECT_THROW(parse_acl_entries({"u::rwx", "u::r--", "g::r-x", "o::---"}), Error);
  EXPECT_THROW(parse_acl_entries({"u::rwx", "g::r-x", "o::---", "d:u::rwx"}), Error);
}

}  // namespace
}  // namespace nsrebuild::restore
