#include "base/shared_settings.hpp"

namespace orrery {
namespace {

std::string checksum_word(const SharedSettings& settings) {
  return settings.checksum != 0 ? "on" : "off";
}

std::string network_word(const SharedSettings& settings) {
  const auto index = static_cast<std::size_t>(settings.network);
  return std::string(index < network_profiles.size() ? network_profiles[index].name : "unknown");
}

std::string deadline_word(const SharedSettings& settings) {
  return std::to_string(settings.error_deadline);
}

}  // namespace

Outcome<> require_equal(const SharedSettings& one, std::string_view place,
                        const SharedSettings& other, std::string_view other_place) {
  for (const auto& [variable, word] :
       {std::pair{"ORRERY_CHECKSUM", &checksum_word}, std::pair{"ORRERY_NETWORK", &network_word},
        std::pair{"ORRERY_ERROR_DEADLINE", &deadline_word}}) {
    if (word(one) == word(other)) continue;
    return failure("{} is '{}' {} but '{}' {}; it must be the same everywhere", variable, word(one),
                   place, word(other), other_place);
  }
  return {};
}

}  // namespace orrery
