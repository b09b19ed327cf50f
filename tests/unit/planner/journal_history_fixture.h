// The fixture of the tests that write several ranks' journals event by event.
#pragma once

#include "cephfs/journal.h"
#include "finding_fixture.h"

namespace nsrebuild::testing {

class JournalHistoryTest : public FindingTest {
 protected:
  cephfs::Fnode read_fnode(InodeNumber directory) {
    return cephfs::decode_fnode(fs.read_object(get_dirfrag(directory)).omap_header);
  }

  void edit_fnode(InodeNumber directory, const std::function<void(cephfs::Fnode&)>& edit) {
    cephfs::Fnode fnode = read_fnode(directory);
    edit(fnode);
    fs.write_object({.object = get_dirfrag(directory), .omap_header = cephfs::encode_fnode(fnode)});
  }

  void set_fnode_version(InodeNumber directory, uint64_t version) {
    edit_fnode(directory, [&](cephfs::Fnode& fnode) { fnode.version = version; });
  }

  // Adds the lump of a change at `version`, as the dirfrag's authority journals it.
  cephfs::Dirlump& add_change(cephfs::MetaBlob& metablob, InodeNumber directory, uint64_t version) {
    cephfs::Dirlump& lump = metablob.add_lump({directory});
    lump.fnode = read_fnode(directory);
    lump.fnode.version = version + 1;
    return lump;
  }

  // Appends an update event to `rank`'s journal, and returns its lump.
  cephfs::Dirlump& journal_change(InodeNumber directory, uint64_t version, cephfs::Rank rank = 0) {
    auto& event = journals[rank].emplace_back(cephfs::JournalEvent{cephfs::UpdateEvent{}});
    return add_change(std::get<cephfs::UpdateEvent>(event.body).metablob, directory, version);
  }

  // Journals a new file that has no object yet, and returns its number.
  InodeNumber journal_creation(InodeNumber directory, const std::string& name, uint64_t version,
                               cephfs::Rank rank = 0) {
    cephfs::Inode inode = cephfs::make_inode(fs.allocate_inode(), S_IFREG | 0644, {2000, 0},
                                             cephfs::make_default_layout(kDataPool));
    inode.version = version;
    journal_change(directory, version, rank).full_bits = {
        {.name = name, .version = version, .store = {inode}}};
    return inode.number;
  }

  void write_journals() {
    for (const auto& [rank, events] : journals) {
      std::vector<std::string> payloads;
      for (const cephfs::JournalEvent& event : events)
        payloads.push_back(cephfs::encode_journal_event(event));
      fs.write_log(cephfs::get_journal_inode(rank), payloads);
    }
  }

  // verify_tree knows only rank 0, so this checks less than recover_and_verify.
  void recover_ranks() {
    write_journals();
    outcome = fs.recover();
    tree = fs.read_tree();
  }

  std::map<cephfs::Rank, std::vector<cephfs::JournalEvent>> journals;
};

}  // namespace nsrebuild::testing
