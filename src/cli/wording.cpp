#include "cli/wording.hpp"

#include <algorithm>

#include "rank/collective/operation.hpp"
#include "wire/mpi_contexts.hpp"

namespace orrery::cli {
namespace {

using wire::Activity;
using wire::Wait;

constexpr std::size_t ranges_shown = 6;

Label mpi_label(Tag tag, std::uint64_t ignore) {
  const auto number = static_cast<std::int32_t>(tag.value);
  // The bits above the communicator's number tell its successive uses apart.
  const auto communicator = static_cast<std::uint16_t>(tag.value >> wire::mpi_communicator_shift);
  Label label{fmt::format("communicator {}", communicator), std::to_string(number)};
  if (static_cast<std::uint32_t>(ignore) != 0) {
    label.tag = "any";
  } else if (number < 0) {
    label = {label.context, fmt::format("{} (a collective)", number), true};
  }
  return label;
}

const char* name_of_window_wait(Tag tag) {
  using enum wire::WindowWait;
  if (tag == tag_of(fence)) return "of a fence";
  if (tag == tag_of(post)) return "of MPI_Win_post";
  return tag == tag_of(complete) ? "of MPI_Win_complete" : "of a lock's release";
}

std::string name_of_context(Context context) {
  if (!wire::is_of_mpi(context)) return fmt::format("context {}", context.value);
  if (const auto number = wire::communicator_of_collectives(context))
    return fmt::format("communicator {}", *number);
  return fmt::format("the communicator with the hash {:#x}",
                     context.value - wire::first_mpi_context);
}

}  // namespace

Label Label::of(Context context, Tag tag, std::uint64_t ignore) {
  if (wire::is_of_mpi(context)) return mpi_label(tag, ignore);
  if (context == wire::fabric_notice_context) return {"a window", name_of_window_wait(tag), true};
  Label label{name_of_context({context.value & ~wire::private_contexts}),
              std::to_string(tag.value)};
  if (context.value >= wire::private_contexts) {
    label = {label.context, fmt::format("of the {}", name_of_collective(tag)), true};
  } else if (ignore == ~std::uint64_t{0}) {
    label.tag = "any";
  } else if (ignore != 0) {
    label.tag = fmt::format("{:#x} ignoring {:#x}", tag.value, ignore);
  }
  return label;
}

std::string Label::text() const {
  const std::string start = tag == "any" ? "any tag" : "tag " + tag;
  return context.ends_with(" 0") ? start : start + " in " + context;
}

const char* name_of_collective(Tag tag) {
  return name(rank::operation_of(collective::kind_in(tag)));
}

const char* name(Activity activity) {
  using enum Operation;
  constexpr std::array operations{send, receive, probe, read, write, atomic};
  return activity <= Activity::atomic ? name(operations[static_cast<int>(activity)]) : "unknown";
}

const char* name(Wait wait) {
  switch (wait) {
    case Wait::message: return "message";
    case Wait::receive: return "receive";
    case Wait::envelope_room: return "envelope_room";
    case Wait::link: return "link";
    case Wait::turn: return "turn";
    case Wait::answer: return "answer";
    case Wait::bytes: return "bytes";
  }
  return "unknown";
}

const char* explain(Wait wait) {
  switch (wait) {
    case Wait::message: return "a matching send";
    case Wait::receive: return "a matching receive";
    case Wait::envelope_room: return "room under the peer's envelope_limit";
    case Wait::link: return "a connection to the peer's machine";
    case Wait::turn: return "its turn on the link";
    case Wait::answer: return "the peer's agent to answer";
    case Wait::bytes: return "its bytes, which are moving";
  }
  return "something unknown";
}

const char* preposition(Activity activity) {
  if (activity == Activity::atomic) return "at";
  return activity == Activity::send || activity == Activity::write ? "to" : "from";
}

bool has_tag(Activity activity) {
  return activity == Activity::send || activity == Activity::receive || activity == Activity::probe;
}

std::string format_bytes(std::uint64_t bytes) {
  if (bytes < kibibyte) return fmt::format("{} B", bytes);
  const std::string_view units = "KMGTPE";
  auto amount = static_cast<double>(bytes) / kibibyte;
  std::size_t unit = 0;
  for (; amount >= kibibyte; amount /= kibibyte) ++unit;
  return fmt::format("{:.{}g} {}B", amount, amount < 100 ? 3 : 4, units[unit]);
}

std::string format_age(std::uint64_t milliseconds) {
  const std::uint64_t seconds = milliseconds / 1000;
  if (seconds == 0) return fmt::format("{} ms", milliseconds);
  if (seconds < 120) return fmt::format("{}.{} s", seconds, milliseconds / 100 % 10);
  if (seconds < 7200) return fmt::format("{} min", seconds / 60);
  return fmt::format("{} h", seconds / 3600);
}

std::string count_of(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_ranges(std::vector<int> numbers) {
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  std::vector<std::string> ranges;
  auto first = numbers.begin();
  while (first != numbers.end() && ranges.size() < ranges_shown) {
    auto last = std::adjacent_find(first, numbers.end(),
                                   [](int number, int next) { return next != number + 1; });
    if (last == numbers.end()) --last;
    ranges.push_back(first == last ? std::to_string(*first) : fmt::format("{}-{}", *first, *last));
    first = last + 1;
  }
  const std::string text = fmt::to_string(fmt::join(ranges, ", "));
  return first == numbers.end() ? text : fmt::format("{} and {} more", text, numbers.end() - first);
}

}  // namespace orrery::cli
