#include "lab/generator/names.h"

#include <absl/strings/str_cat.h>

#include <array>

namespace nsrebuild::lab {
namespace {

template <size_t Count>
const char* choose_word(const std::array<const char*, Count>& words, uint64_t random) {
  return words[random % Count];
}

constexpr std::array kDirectoryKinds{"sample_", "lane_",     "alignments_", "variants_",
                                     "qc_",     "analysis_", "batch_",      "work_"};
constexpr std::array kAccessionPrefixes{"SRR", "ERR", "HG", "NA", "SMG-", "TCGA-"};
constexpr std::array kFileSuffixes{
    "_R1_001.fastq.gz", "_R2_001.fastq.gz", ".bam", ".bam.bai", ".sorted.markdup.cram",
    ".g.vcf.gz",        ".g.vcf.gz.tbi",    ".log", ".md5",     "_fastqc.html",
    ".metrics.json"};

}  // namespace

std::string make_directory_name(const Directory& directory, size_t depth) {
  const uint64_t random = directory.random >> 32;
  if (directory.is_chain) return absl::StrCat("step_", directory.sibling_ordinal, "_", depth);
  if (depth == 1) {
    return absl::StrCat(directory.child_count == 0 ? "scratch_" : "project_", directory.sibling_ordinal);
  }
  if (depth == 2) {
    return absl::StrCat(2018 + random % 8, absl::Dec(1 + (random >> 3) % 12, absl::kZeroPad2),
                        absl::Dec(1 + (random >> 8) % 28, absl::kZeroPad2), "_run_",
                        directory.sibling_ordinal);
  }
  return absl::StrCat(choose_word(kDirectoryKinds, random), directory.sibling_ordinal);
}

std::string make_file_name(const Directory& parent, uint64_t ordinal, uint64_t random) {
  const uint64_t accession = parent.random >> 28;
  return absl::StrCat(choose_word(kAccessionPrefixes, accession), 100'000 + accession % 9'000'000, "_S",
                      ordinal, "_L00", 1 + (random >> 40) % 8, choose_word(kFileSuffixes, random >> 44));
}

}  // namespace nsrebuild::lab
