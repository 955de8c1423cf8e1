// What orrery.hpp's `Result` adds to tl::expected: `value()` exists for a result without a value
// too, and what it throws for a failure has the error's message.
#pragma once

#include <concepts>
#include <exception>
#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace orrery {
struct __attribute__((visibility("default"))) Error;
}  // namespace orrery

template <std::same_as<orrery::Error> Error>
class tl::bad_expected_access<Error> : public std::exception {
 public:
  explicit bad_expected_access(Error error) : error_(std::move(error)), text_(error_.message()) {}

  [[nodiscard]] const char* what() const noexcept override { return text_.c_str(); }
  [[nodiscard]] const Error& error() const { return error_; }
  [[nodiscard]] Error& error() { return error_; }

 private:
  Error error_;
  std::string text_;
};

/// The library's own class for `void` lacks `value()`. This one holds an empty value instead, and
/// hides that from the functions that it calls.
template <std::same_as<orrery::Error> Error>
class tl::expected<void, Error> : public tl::expected<tl::monostate, Error> {
  using Base = tl::expected<tl::monostate, Error>;

 public:
  using value_type = void;
  using Base::Base;

  void value() const { static_cast<void>(Base::value()); }

  auto and_then(auto&& next) const& { return Base::and_then(without_value(next)); }
  auto and_then(auto&& next) && { return std::move(*this).Base::and_then(without_value(next)); }
  auto map(auto&& next) const& { return Base::map(without_value(next)); }
  auto map(auto&& next) && { return std::move(*this).Base::map(without_value(next)); }
  auto transform(auto&& next) const { return map(next); }
  auto map_error(auto&& next) const { return Base(*this).map_error(next).map(drop); }
  auto or_else(auto&& next) const -> expected {
    if (*this) return {};
    Error error = this->error();
    if constexpr (std::is_void_v<std::invoke_result_t<decltype(next), Error>>) {
      next(std::move(error));
      return *this;
    } else {
      return next(std::move(error));
    }
  }

 private:
  static auto without_value(auto& next) {
    return [&next](tl::monostate) { return next(); };
  }
  static void drop(tl::monostate /*value*/) {}
};
