// What goes wrong with a checkpoint folder.
#pragma once

#include <unistd.h>

#include "base/outcome.hpp"

namespace orrery::team::disk {

struct Trouble {
  enum class Kind : std::uint8_t {
    other,
    damaged,  ///< That checkpoint is of no use, but an older one may be.
    full,     ///< The disk or the quota.
    revoked,  ///< The generation has ended, or must.
  };
  Kind kind{};
  std::string text;
};

template <typename Value = void>
using Tried = tl::expected<Value, Trouble>;

template <typename... Arguments>
tl::unexpected<Trouble> trouble(Trouble::Kind kind, fmt::format_string<Arguments...> format,
                                Arguments&&... arguments) {
  return tl::unexpected(Trouble{kind, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

/// Prints a line for the user, with or without a launcher that takes notes.
inline void say(const std::string& text) {
  const std::string line = fmt::format("orrery: {}\n", text);
  std::ignore = ::write(STDERR_FILENO, line.data(), line.size());
}

/// "cannot VERB PATH: REASON".
inline tl::unexpected<Trouble> refusal(const char* verb, const std::string& path,
                                       int error = errno) {
  using enum Trouble::Kind;
  const bool is_gone = error == ENOENT || error == EIO || error == EISDIR;
  const auto kind = error == ENOSPC || error == EDQUOT ? full : (is_gone ? damaged : other);
  return trouble(kind, "{}", system_failure(fmt::format("{} {}", verb, path), error).value());
}

}  // namespace orrery::team::disk
