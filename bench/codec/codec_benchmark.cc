// Times the decoders of the scan's inner loop on the Ceph 16 corpus, which fits in the L2 cache.
#include <benchmark/benchmark.h>

#include "../../tests/unit/cephfs/corpus.h"
#include "cephfs/backtrace.h"
#include "cephfs/journal.h"

namespace nsrebuild::cephfs {
namespace {

// Each iteration passes one element of `inputs` to `operation`.
template <class T, class Operation>
void measure(benchmark::State& state, const std::vector<T>& inputs, Operation operation) {
  size_t index = 0;
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(operation(inputs[index]));
    if (++index == inputs.size()) index = 0;
  }
}

template <class Decoder>
void register_decoder(const char* benchmark_name, const char* sample_name, Decoder decoder) {
  benchmark::RegisterBenchmark(benchmark_name, [=](benchmark::State& state) {
    measure(state, get_corpus(16).samples.at(sample_name), decoder);
  });
}

void register_benchmarks() {
  register_decoder("decode_backtrace", "backtrace",
                   [](std::string_view bytes) { return decode_backtrace(bytes); });
  register_decoder("decode_backtrace_view", "backtrace",
                   [view = BacktraceView()](std::string_view bytes) mutable {
                     decode_backtrace(bytes, view);
                     return view.inode;
                   });
  register_decoder("decode_dentry", "dentry", [](std::string_view bytes) { return decode_dentry(bytes); });
  register_decoder("decode_dentry_reused", "dentry", [dentry = Dentry()](std::string_view bytes) mutable {
    decode_dentry(bytes, dentry);
    return dentry.first;
  });
  register_decoder("decode_fnode", "fnode", decode_fnode);
  register_decoder("decode_journal_event", "journal_event", decode_journal_event);
  register_decoder("parse_object_name", "object_name", parse_object_name);
  benchmark::RegisterBenchmark("encode_dentry", [](benchmark::State& state) {
    std::vector<Dentry> dentries;
    for (const std::string& bytes : get_corpus(16).samples.at("dentry"))
      dentries.push_back(decode_dentry(bytes));
    measure(state, dentries, encode_dentry);
  });
}

}  // namespace
}  // namespace nsrebuild::cephfs

int main(int argument_count, char** arguments) {
  nsrebuild::cephfs::register_benchmarks();
  benchmark::Initialize(&argument_count, arguments);
  benchmark::RunSpecifiedBenchmarks();
}
