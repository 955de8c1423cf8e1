#include "bootstrap/phrase.hpp"

#include <algorithm>
#include <set>

#include "base/classic_text.hpp"
#include "base/secret.hpp"
#include "bootstrap/environment.hpp"

namespace orrery::bootstrap {
namespace {

constexpr std::ptrdiff_t fewest_characters = 8;
constexpr std::size_t fewest_different_characters = 4;

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view blanks = " \t\r\n";
  constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";
  if (text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
  text.remove_prefix(std::min(text.find_first_not_of(blanks), text.size()));
  return text.substr(0, text.find_last_not_of(blanks) + 1);
}

/// Whether its letters, in any case, spell what instructions put in a secret's place.
bool spells_a_placeholder(std::string_view phrase) {
  static constexpr std::array words{"changeme",     "example",   "mysecret",    "orrery",
                                    "orrerysecret", "password",  "placeholder", "replaceme",
                                    "secret",       "thesecret", "yoursecret",  "yoursecrethere"};
  std::string letters;
  for (const char character : phrase) {
    if (std::isalpha(character, std::locale::classic())) letters += lower_case(character);
  }
  return std::ranges::count(words, letters) > 0;
}

bool is_placeholder(std::string_view phrase) {
  const auto lies_between = [&](std::string_view start, std::string_view end) {
    return phrase.starts_with(start) && phrase.ends_with(end);
  };
  return lies_between("<", ">") || lies_between("$(", ")") || lies_between("${", "}") ||
         spells_a_placeholder(phrase);
}

}  // namespace

Outcome<std::string> check_phrase(std::string_view phrase, std::string_view source) {
  constexpr std::string_view advice = "make one with: head -c 16 /dev/urandom | base64";
  phrase = trimmed(phrase);
  const auto begins_character = [](unsigned char byte) { return (byte & 0xc0) != 0x80; };
  if (std::ranges::count_if(phrase, begins_character) < fewest_characters) {
    return failure("{} is too short for a secret, with fewer than {} characters; {}", source,
                   fewest_characters, advice);
  }
  if (std::set(phrase.begin(), phrase.end()).size() < fewest_different_characters ||
      is_placeholder(phrase)) {
    return failure("{} is a placeholder, and no secret; {}", source, advice);
  }
  return std::string(phrase);
}

Outcome<std::optional<std::string>> given_phrase() {
  const auto phrase = read_variable(Secret::variable);
  if (!phrase) return std::nullopt;
  return check_phrase(*phrase, Secret::variable);
}

}  // namespace orrery::bootstrap
