// The names that MPI programs publish. The hub keeps them for the whole job, and answers each
// machine's requests in their order.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <string>

#include "launch/link.hpp"

namespace orrery::launch {

struct NameRequest {
  enum class Action : std::uint8_t { publish, look_up, unpublish };

  Action action{};
  std::string name;
  std::string port;  ///< Only for publishing.
};

struct NameAnswer {
  enum class Result : std::uint8_t { done, absent, full, unreachable };

  Result result{};
  std::string port;  ///< Only from a look-up.
};

using NameListener = std::function<void(const NameAnswer&)>;

/// The hub's side. A name that is published again gets the later port.
class NameTable {
 public:
  static constexpr std::size_t name_limit = 65'536;

  Message answer(const Message& request);

 private:
  NameAnswer carry_out(const NameRequest& request);

  std::map<std::string, std::string> ports_;
};

/// A machine's side.
class NameRequests {
 public:
  /// Returns the message for the hub.
  Message begin(const NameRequest& request, NameListener listener);
  /// Takes the hub's answer to the oldest request.
  void finish(const Message& answer);
  /// The hub is gone.
  void give_up();

 private:
  std::deque<NameListener> listeners_;
};

}  // namespace orrery::launch
