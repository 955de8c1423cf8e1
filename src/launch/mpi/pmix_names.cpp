#include "launch/mpi/pmix_names.hpp"

#include <array>
#include <vector>

namespace orrery::launch {

std::optional<NameRequest> name_request_of(NameRequest::Action action, char** keys,
                                           std::span<const pmix_info_t> items) {
  std::vector<NameRequest> requests;
  for (; keys != nullptr && *keys != nullptr; ++keys) requests.push_back({action, *keys});
  for (const pmix_info_t& item : items) {
    const std::string_view key = item.key;
    const pmix_value_t& value = item.value;
    const bool is_for_one_reader =
        key == PMIX_PERSISTENCE &&
        (value.type == PMIX_PERSIST ? value.data.persist : value.data.integer) ==
            PMIX_PERSIST_FIRST_READ;
    if (is_for_one_reader || key == PMIX_WAIT) return std::nullopt;
    if (action != NameRequest::Action::publish || key.starts_with("pmix.")) continue;
    if (value.type != PMIX_STRING) return std::nullopt;
    requests.push_back({action, item.key, value.data.string != nullptr ? value.data.string : ""});
  }
  return requests.size() == 1 ? std::optional(requests.front()) : std::nullopt;
}

pmix_status_t pmix_status_of(const NameAnswer& answer) {
  constexpr std::array by_result{PMIX_SUCCESS, PMIX_ERR_NOT_FOUND, PMIX_ERR_OUT_OF_RESOURCE,
                                 PMIX_ERR_UNREACH};
  return by_result.at(static_cast<std::size_t>(answer.result));
}

}  // namespace orrery::launch
