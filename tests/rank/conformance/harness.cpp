#include "rank/conformance/harness.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>

namespace orrery::conformance {
namespace {

Job* joined = nullptr;
std::uint32_t tests_begun = 0;
thread_local bool is_sender = false;

std::uint64_t word_at(std::size_t offset, std::uint64_t seed) {
  return (offset + 1) * 0x9e3779b97f4a7c15 + seed * 0xc2b2ae3d27d4eb4f;
}

class EndAtFirstFailure : public testing::EmptyTestEventListener {
  void OnTestStart(const testing::TestInfo& test) override {
    name_ = test.name();
    std::fflush(stdout);
  }
  void OnTestPartResult(const testing::TestPartResult& result) override {
    if (!result.failed()) return;
    std::fprintf(stderr, "rank %d failed %s at %s:%d\n%s\n", job().world().rank().value, name_,
                 result.file_name(), result.line_number(), result.message());
    std::_Exit(1);
  }

  const char* name_ = "";
};

}  // namespace

Job& job() {
  return *joined;
}

// Checking each word would take the sanitizers minutes, and they have nothing to find here.
[[gnu::no_sanitize("address", "thread", "undefined")]] void fill(std::span<std::byte> bytes,
                                                                 std::uint64_t seed) {
  std::byte* const start = bytes.data();
  const std::size_t length = bytes.size();
  std::size_t offset = 0;
  std::uint64_t word = word_at(0, seed);
  const std::uint64_t step = word_at(sizeof(word), seed) - word;
  for (; offset + sizeof(word) <= length; offset += sizeof(word), word += step) {
    __builtin_memcpy(start + offset, &word, sizeof(word));
  }
  for (; offset < length; ++offset, word >>= 8) start[offset] = static_cast<std::byte>(word);
}

[[gnu::no_sanitize("address", "thread", "undefined")]] bool is_filled(
    std::span<const std::byte> bytes, std::uint64_t seed) {
  const std::byte* const start = bytes.data();
  const std::size_t length = bytes.size();
  std::size_t offset = 0;
  std::uint64_t word = word_at(0, seed);
  const std::uint64_t step = word_at(sizeof(word), seed) - word;
  for (; offset + sizeof(word) <= length; offset += sizeof(word), word += step) {
    std::uint64_t found = 0;
    __builtin_memcpy(&found, start + offset, sizeof(word));
    if (found != word) return false;
  }
  for (; offset < length; ++offset, word >>= 8) {
    if (start[offset] != static_cast<std::byte>(word)) return false;
  }
  return true;
}

Buffer filled(std::size_t length, std::uint64_t seed) {
  Buffer bytes(length);
  fill(bytes, seed);
  return bytes;
}

bool is_zero(std::span<const std::byte> bytes) {
  return bytes.empty() || (bytes[0] == std::byte{} &&
                           std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

std::string setting(const char* variable) {
  const char* value = std::getenv(variable);
  return value != nullptr ? value : "";
}

std::span<std::byte> fresh_pages(std::size_t length, int protection) {
  constexpr std::size_t reserved = 256 * mebibyte;
  // The kernel hands out addresses from the top down. A hole that a test leaves up there is the
  // next to be filled, and the thread sanitizer maps memory of its own at any moment.
  void* const far_below = reinterpret_cast<void*>(std::uintptr_t{1} << 30);
  static auto* const reserve = static_cast<std::byte*>(
      ::mmap(far_below, reserved, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  if (length == 0) return {};
  static std::atomic<std::size_t> used = 0;
  const std::size_t rounded = (length / (64 * kibibyte) + 1) * 64 * kibibyte;
  const std::size_t offset = used.fetch_add(rounded);
  EXPECT_LE(offset + rounded, reserved);
  EXPECT_EQ(::mprotect(reserve + offset, length, protection), 0);
  return {reserve + offset, length};
}

Conformance::Conformance()
    : next_context_(++tests_begun * 1000),
      side_(must(job().world().with_context(fresh_context()))),
      group(must(job().world().with_context(fresh_context()))),
      self(group.rank()),
      receiver{group.size() - 1} {}

void Conformance::TearDown() {
  must(side_.barrier());
}

void Conformance::play(const std::function<void()>& as_sender,
                       const std::function<void()>& as_receiver) {
  std::jthread other;
  if (self == sender && self == receiver) other = std::jthread(as_receiver);
  is_sender = self == sender;
  if (self == sender) {
    as_sender();
  } else if (self == receiver) {
    as_receiver();
  }
}

std::uint64_t Conformance::meet(std::uint64_t value) {
  const Rank other = is_sender ? receiver : sender;
  Request out = side_.send(other, Tag{is_sender}, {}, {.immediate = value});
  const Completion in = must(side_.receive(other, Tag{!is_sender}, {}).wait());
  must(out.wait());
  return in.immediate;
}

}  // namespace orrery::conformance

int main(int count, char** arguments) {
  using namespace orrery::conformance;
  testing::InitGoogleMock(&count, arguments);
  fresh_pages(0, PROT_NONE);
  auto made = orrery::Job::join();
  if (!made) {
    std::fprintf(stderr, "%s\n", made.error().message().c_str());
    return 1;
  }
  joined = &*made;

  testing::UnitTest& suite = *testing::UnitTest::GetInstance();
  if (job().world().rank().value != 0) {
    delete suite.listeners().Release(suite.listeners().default_result_printer());
  }
  suite.listeners().Append(new EndAtFirstFailure);
  if (RUN_ALL_TESTS() != 0 || suite.test_to_run_count() == 0) return 1;
  const auto left = job().leave();
  if (!left) std::fprintf(stderr, "%s\n", left.error().message().c_str());
  return left ? 0 : 1;
}
