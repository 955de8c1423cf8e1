// Gives any program the habit that the variable HABIT names. It is linked in around `main`.
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cfenv>
#include <clocale>
#include <cstdio>
#include <cstdlib>
#include <locale>
#include <map>
#include <string>
#include <thread>

int program_main(int count, char** arguments) asm("__real_main");
int main_with_habit(int count, char** arguments) asm("__wrap_main");

/// Every habit has these. They are larger than the stacks that most of Orrery's threads ask for.
thread_local std::array<char, std::size_t{1} << 20> thread_locals;

namespace {

int argument_count = 0;
char** argument_list = nullptr;

int run() {
  thread_locals.back() = 1;
  return program_main(argument_count, argument_list);
}

int with_traps() {
  constexpr int traps = FE_INVALID | FE_DIVBYZERO | FE_OVERFLOW;
  ::feenableexcept(traps);
  const int status = run();
  return ::fegetexcept() == traps ? status : 1;
}

int rounding_down() {
  std::fesetround(FE_DOWNWARD);
  const int status = run();
  return std::fegetround() == FE_DOWNWARD ? status : 1;
}

template <char separator>
int grouping_digits() {
  struct Grouping : std::numpunct<char> {
    [[nodiscard]] char do_thousands_sep() const override { return separator; }
    [[nodiscard]] std::string do_grouping() const override { return "\3"; }
  };
  std::locale::global(std::locale(std::locale::classic(), new Grouping));
  return run();
}

/// It has a decimal comma, and its own capital of `i`.
int in_turkish() {
  return std::setlocale(LC_ALL, "tr_TR.UTF-8") != nullptr ? run() : 1;
}

int at_exit() {
  std::atexit([] {
    if (const int status = run()) std::_Exit(status);
  });
  return 0;
}

int on_a_small_stack() {
  pthread_attr_t attributes;
  ::pthread_attr_init(&attributes);
  ::pthread_attr_setstacksize(&attributes, sizeof(thread_locals) + STACK_BYTES);
  const auto enter = [](void* status) -> void* {
    *static_cast<int*>(status) = run();
    return nullptr;
  };
  int status = 1;
  pthread_t thread{};
  if (::pthread_create(&thread, &attributes, enter, &status) == 0) ::pthread_join(thread, nullptr);
  return status;
}

int beside_forks() {
  const std::jthread forker([](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const pid_t child = ::fork();
      if (child == 0) ::_exit(::usleep(5000));
      if (child > 0) ::waitpid(child, nullptr, 0);
    }
  });
  return run();
}

}  // namespace

int main_with_habit(int count, char** arguments) {
  argument_count = count;
  argument_list = arguments;
  const std::map<std::string, int (*)()> habits{{"traps", with_traps},
                                                {"rounding", rounding_down},
                                                {"commas", grouping_digits<','>},
                                                {"spaces", grouping_digits<' '>},
                                                {"turkish", in_turkish},
                                                {"at_exit", at_exit},
                                                {"small_stack", on_a_small_stack},
                                                {"forks", beside_forks}};
  const char* habit = std::getenv("HABIT");
  return habit != nullptr ? habits.at(habit)() : run();
}
