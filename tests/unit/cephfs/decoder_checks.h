// One entry per decoder, shared by the corpus tests and the fuzzer.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

namespace nsrebuild::cephfs {

struct DecoderCheck {
  std::string name;
  // Decodes the input, and returns the encoding of the result. Throws what the decoder throws, or
  // std::logic_error if the result violates an invariant.
  std::function<std::string(std::string_view)> reencode;
};

const std::vector<DecoderCheck>& get_decoder_checks();

// Throws std::logic_error unless `check` rejects `input` with one of the two codec errors, or normalizes it
// to bytes that round-trip.
void check_arbitrary_input(const DecoderCheck& check, std::string_view input);

}  // namespace nsrebuild::cephfs
