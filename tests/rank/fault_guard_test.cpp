#include "rank/memory/fault_guard.hpp"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <ucontext.h>

#include <algorithm>
#include <cfenv>
#include <csetjmp>
#include <csignal>
#include <thread>

#include "base/quiet_thread.hpp"
#include "rank/memory/page_check.hpp"

namespace orrery::rank {
namespace {

const auto system_page_bytes = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));

/// A page with all rights, and after it one with those.
ByteSpan page_before(int rights) {
  auto* start = static_cast<std::byte*>(::mmap(
      nullptr, 2 * system_page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  EXPECT_EQ(::mprotect(start + system_page_bytes, system_page_bytes, rights), 0);
  return {start, system_page_bytes};
}

ByteSpan bad_byte() {
  return {page_before(PROT_NONE).data() + system_page_bytes, 1};
}

class FaultGuard : public testing::Test {
 protected:
  FaultGuard() { install_fault_guard(); }
};

TEST_F(FaultGuard, CopiesEveryLengthExactly) {
  const ByteSpan source = page_before(PROT_NONE);
  for (std::size_t index = 0; index < source.size(); ++index) source[index] = std::byte(index | 1);
  for (std::size_t length = 0; length < 300; ++length) {
    std::vector<std::byte> target(length + 80);
    std::vector<std::byte> expected = target;
    std::ranges::copy(source.last(length), &expected[length % 40]);
    ASSERT_TRUE(guarded_copy(&target[length % 40], source.last(length)));
    ASSERT_EQ(target, expected) << length;
  }
}

TEST_F(FaultGuard, FailsForOneByteTooMany) {
  const ByteSpan good = page_before(PROT_NONE);
  const ByteSpan before_read_only = page_before(PROT_READ);
  for (const std::size_t length : {1, 7, 8, 31, 32, 33, 1000}) {
    const ByteSpan unreadable{&good.back() + 2 - length, length};
    const ByteSpan unwritable{&before_read_only.back() + 2 - length, length};
    EXPECT_FALSE(guarded_copy(good.data(), unreadable));
    EXPECT_FALSE(guarded_copy(unwritable.data(), good.first(length)));
    EXPECT_TRUE(guarded_copy(good.data(), unwritable));
    EXPECT_FALSE(guarded_touch(unreadable, Use::read));
    EXPECT_FALSE(guarded_touch(unwritable, Use::write));
    EXPECT_TRUE(guarded_touch(unwritable, Use::read));
  }
}

TEST_F(FaultGuard, FailsPastTheEndOfAFileAndForAnImpossibleAddress) {
  const Descriptor file(::memfd_create("empty", 0));
  void* page = ::mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  EXPECT_FALSE(guarded_touch({static_cast<std::byte*>(page), 1}, Use::write));
  EXPECT_FALSE(guarded_touch({reinterpret_cast<std::byte*>(0x1234'5678'9abc'def0), 1}, Use::read));
}

TEST_F(FaultGuard, ATouchLosesNoStoreOfAnotherThread) {
  std::atomic<std::uint8_t> byte = 0;
  const std::jthread toucher([&](const std::stop_token& stop) {
    while (!stop.stop_requested())
      ASSERT_TRUE(guarded_touch({reinterpret_cast<std::byte*>(&byte), 1}, Use::write));
  });
  for (unsigned count = 0; count < 2'000'000; ++count) {
    ASSERT_EQ(byte.load(std::memory_order_relaxed), count % 256);
    byte.store((count + 1) % 256, std::memory_order_relaxed);
  }
}

TEST_F(FaultGuard, EndsAnyFunctionThatReadsABadPage) {
  const ByteSpan good = page_before(PROT_NONE);
  std::ranges::fill(good, std::byte{1});
  for (const std::size_t excess : {1, 0, 1}) {
    const ByteView bytes{good.data(), good.size() + excess};
    std::ptrdiff_t ones = 0;
    const bool read = guarded_read(bytes, [&] { ones = std::ranges::count(bytes, std::byte{1}); });
    EXPECT_EQ(read, excess == 0);
    EXPECT_EQ(ones, read ? std::ssize(good) : 0);
  }
}

TEST_F(FaultGuard, AFaultLeavesTheRoundingModeAlone) {
  std::fesetround(FE_UPWARD);
  EXPECT_FALSE(guarded_touch(bad_byte(), Use::read));
  EXPECT_EQ(std::fegetround(), FE_UPWARD);
  std::fesetround(FE_TONEAREST);
}

TEST_F(FaultGuard, WorksInTheLibrarysThreadsAndInAForkedChild) {
  QuietThread thread;
  ASSERT_TRUE(thread.start("test", [] { EXPECT_FALSE(guarded_touch(bad_byte(), Use::read)); }));
  thread.join();
  const pid_t child = ::fork();
  if (child == 0) ::_exit(guarded_touch(bad_byte(), Use::read) ? 1 : 0);
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

/// Each of these starts a process afresh, in which the guard comes after that handler.
class FaultGuardDeathTest : public testing::Test {
 protected:
  FaultGuardDeathTest() { GTEST_FLAG_SET(death_test_style, "threadsafe"); }

  static void guard_after(struct sigaction earlier, int signal = SIGSEGV) {
    ::sigaction(signal, &earlier, nullptr);
    install_fault_guard();
    if (guarded_touch(bad_byte(), Use::read)) ::_exit(1);
  }
  static struct sigaction plain(void (*handler)(int), unsigned flags = 0) {
    struct sigaction action {};
    action.sa_handler = handler;
    action.sa_flags = static_cast<int>(flags);
    return action;
  }
  static void crash() { *static_cast<volatile std::byte*>(bad_byte().data()) = {}; }
};

TEST_F(FaultGuardDeathTest, OtherFaultsAndSentSignalsStillKill) {
  using testing::KilledBySignal;
  EXPECT_EXIT((guard_after(plain(SIG_DFL)), crash()), KilledBySignal(SIGSEGV), "");
  EXPECT_EXIT((guard_after(plain(SIG_IGN)), crash()), KilledBySignal(SIGSEGV), "");
  EXPECT_EXIT((guard_after(plain(SIG_DFL), SIGBUS), std::raise(SIGBUS), ::_exit(0)),
              KilledBySignal(SIGBUS), "");
  EXPECT_EXIT((guard_after(plain(SIG_IGN)), std::raise(SIGSEGV), ::_exit(0)),
              testing::ExitedWithCode(0), "");
}

TEST_F(FaultGuardDeathTest, TheKernelStandsInBesideALaterHandlerOrAMask) {
  const auto check = [](void (*disturb)()) {
    install_fault_guard();
    const ByteSpan good = page_before(PROT_READ);
    const ByteSpan read_only{good.data() + good.size(), 8};
    const bool was_guarded = is_guard_in_action() && is_usable(good, Use::write);
    disturb();
    const bool holds =
        !is_usable(bad_byte(), Use::read) && is_usable(read_only, Use::read) &&
        !fill_buffer(read_only.data(), good.first(8)) && !copy_buffer(good.data(), bad_byte()) &&
        copy_buffer(good.data(), read_only) && !guarded_read(bad_byte(), [] { std::abort(); });
    std::_Exit(was_guarded && !is_guard_in_action() && holds ? 0 : 1);
  };
  const auto block = [] {
    sigset_t all;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
  };
  EXPECT_EXIT(check(block), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(check([] { std::signal(SIGSEGV, [](int) { std::_Exit(2); }); }),
              testing::ExitedWithCode(0), "");
}

/// A bad buffer follows a good one and the change so closely that no tick of the clock comes
/// between.
void expect_to_notice(void (*change)()) {
  const auto check = [&] {
    install_fault_guard();
    const ByteSpan bad = bad_byte();
    std::byte good{};
    if (!is_usable({&good, 1}, Use::read)) std::_Exit(1);
    change();
    std::_Exit(!is_usable(bad, Use::read) && !is_guard_in_action() ? 0 : 1);
  };
  EXPECT_EXIT(check(), testing::ExitedWithCode(0), "");
}

sigset_t all_signals() {
  sigset_t all;
  ::sigfillset(&all);
  return all;
}

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wdeprecated-declarations"
TEST_F(FaultGuardDeathTest, EachCallThatSetsAHandlerIsNoticedAtOnce) {
  expect_to_notice([] {
    const struct sigaction action = plain(::_exit);
    ::sigaction(SIGSEGV, &action, nullptr);
  });
  expect_to_notice([] { ::signal(SIGSEGV, ::_exit); });
  expect_to_notice([] { ::ssignal(SIGSEGV, ::_exit); });
  expect_to_notice([] { ::sysv_signal(SIGSEGV, ::_exit); });
  expect_to_notice([] { ::sigset(SIGSEGV, ::_exit); });
  expect_to_notice([] { ::sigignore(SIGSEGV); });
  expect_to_notice([] { std::thread([] { ::signal(SIGSEGV, ::_exit); }).join(); });
  // A library that is loaded later finds the function in this way.
  expect_to_notice([] {
    reinterpret_cast<decltype(&::signal)>(::dlsym(RTLD_DEFAULT, "signal"))(SIGSEGV, ::_exit);
  });
}

TEST_F(FaultGuardDeathTest, EachCallThatSetsAMaskIsNoticedAtOnce) {
  static const sigset_t all = all_signals();
  expect_to_notice([] { ::pthread_sigmask(SIG_BLOCK, &all, nullptr); });
  expect_to_notice([] { ::sigprocmask(SIG_SETMASK, &all, nullptr); });
  expect_to_notice([] { ::sighold(SIGSEGV); });
  expect_to_notice([] { ::sigblock(~0); });
  expect_to_notice([] { ::sigsetmask(~0); });
  expect_to_notice([] {
    static ucontext_t context;
    static bool is_back = false;
    ::getcontext(&context);
    context.uc_sigmask = all;
    if (!std::exchange(is_back, true)) ::setcontext(&context);
  });
  // This leaves the handler's mask in force.
  expect_to_notice([] {
    static sigjmp_buf escape;
    struct sigaction action = plain([](int) { ::siglongjmp(escape, 1); });
    action.sa_mask = all;
    ::sigaction(SIGUSR1, &action, nullptr);
    if (sigsetjmp(escape, 0) == 0) ::pthread_kill(::pthread_self(), SIGUSR1);
  });
}
#pragma GCC diagnostic pop

TEST_F(FaultGuardDeathTest, AnEarlierHandlerCanMendAFault) {
  struct sigaction mending {};
  mending.sa_flags = SA_SIGINFO;
  mending.sa_sigaction = [](int, siginfo_t* info, void*) {
    ::mprotect(info->si_addr, 1, PROT_READ | PROT_WRITE);
  };
  EXPECT_EXIT((guard_after(mending), crash(), ::_exit(0)), testing::ExitedWithCode(0), "");
}

TEST_F(FaultGuardDeathTest, AHandlerForOneSignalOnlyGetsOne) {
  const auto once = [](int) {
    static bool called = false;
    if (std::exchange(called, true)) ::_exit(1);
    std::ignore = ::write(STDERR_FILENO, "called", 6);
  };
  EXPECT_EXIT((guard_after(plain(once, SA_RESETHAND)), crash()), testing::KilledBySignal(SIGSEGV),
              "called");
}

TEST_F(FaultGuardDeathTest, AnEarlierHandlerRunsOnItsOwnStack) {
  static std::array<std::byte, 256 * kibibyte> memory;
  const auto report = [](int) {
    const auto* frame = static_cast<std::byte*>(__builtin_frame_address(0));
    ::_exit(frame > memory.data() && frame < &memory.back() ? 0 : 1);
  };
  const stack_t stack{.ss_sp = memory.data(), .ss_size = memory.size()};
  EXPECT_EXIT((::sigaltstack(&stack, nullptr), guard_after(plain(report, SA_ONSTACK)), crash()),
              testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace orrery::rank
