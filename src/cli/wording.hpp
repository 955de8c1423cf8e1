// How the tools put the runtime's numbers into words.
#pragma once

#include <string>
#include <vector>

#include "wire/snapshot.hpp"

namespace orrery::cli {

/// A context and a tag as the program's author knows them. For an MPI program, those are the
/// communicator and tag that are packed into the 64 bits.
struct Label {
  static Label of(Context context, Tag tag, std::uint64_t ignore = 0);

  std::string context;    ///< Such as "context 0" or "communicator 3".
  std::string tag;        ///< Such as "7" or "any".
  bool internal = false;  ///< Whether a library chose the tag, as for a collective.

  /// Such as "tag 7 in context 2". The usual context is left out.
  [[nodiscard]] std::string text() const;
};

/// For the tag of one of its steps.
const char* name_of_collective(Tag tag);
const char* name(wire::Activity activity);
const char* name(wire::Wait wait);
/// Completes "waits for ...".
const char* explain(wire::Wait wait);
/// Links the activity to its peer: "to", "from" and so on.
const char* preposition(wire::Activity activity);
bool has_tag(wire::Activity activity);

std::string format_bytes(std::uint64_t bytes);
std::string format_age(std::uint64_t milliseconds);
/// "1 rank", or "2 ranks".
std::string count_of(std::uint64_t count, std::string_view noun);
/// Such as "0-7, 12". A long list ends in "and N more".
std::string format_ranges(std::vector<int> numbers);

}  // namespace orrery::cli
