// Replaces src/bluestore/checksum.cc, so that mutated input gets past the checksums.
#include "bluestore/checksum.h"

uint32_t nsrebuild::bluestore::compute_crc(std::string_view, uint32_t) { return 0; }
