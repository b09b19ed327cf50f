// Overwriting a mapped file in place, as `cp` does, replaces every page of the mapping, even the relocated
// ones. The OSD would crash in its next call of the class.
#pragma once

namespace nsrebuild::osd_class {

// Replaces this library's mappings of its file with identical ones of a private copy. No other thread may be
// running the library's code. Returns false, with errno set, if some segment still maps the file.
bool detach_library_from_file();

}  // namespace nsrebuild::osd_class
