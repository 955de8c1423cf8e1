#include "bootstrap/phrase.hpp"

#include <sys/stat.h>

#include <fstream>

#include "bootstrap/agent_process.hpp"
#include "launch/command.hpp"

namespace orrery::test {
namespace {

using testing::HasSubstr;

TEST(Phrase, WhatIsPlainlyNoSecretIsRefused) {
  for (const char* phrase :
       {"...", "x", "1234567", "   ...   \n", "xxxxxxxxxxxxxxxx", "<your secret>", "CHANGE_ME",
        "secret123", "$(head -c 16 /dev/urandom | base64)", "${JOB_SECRET}"}) {
    EXPECT_FALSE(bootstrap::check_phrase(phrase, "it")) << phrase;
  }
}

TEST(Phrase, AnyOtherTextIsAccepted) {
  for (const std::string& phrase : Words{"open sesame", "q0Jm3Zr+7sVxT1uK/9bHdA==\n",
                                         "804719265530", bootstrap::random_phrase()}) {
    EXPECT_TRUE(bootstrap::check_phrase(phrase, "it")) << phrase;
  }
}

TEST(Phrase, APlaceholderInTheVariableIsRefusedWhereverItIsRead) {
  const Scratch scratch;
  for (const Words& words :
       {orrery_run("", {"true"}), orrery_run("--machine-index 0 --meet 127.0.0.1:1", {"true"}),
        orrery_run("--machine-index 0 --rejoin 127.0.0.1:1", {"true"}),
        Words{ORRERY_COMMAND, "status", "--agent", "127.0.0.1:1"}, Words{NATIVE_RANKS, "sum"},
        Words{NATIVE_RANKS, "endpoint", scratch / "", "a", "a"}}) {
    Command command(words, {{"ORRERY_SECRET", "..."}});
    EXPECT_GT(command.wait(), 0);
    EXPECT_THAT(command.errors(), HasSubstr("ORRERY_SECRET is too short"));
  }
}

TEST(Phrase, APlaceholderInAFileIsRefused) {
  const Scratch home;
  const std::string file = home / ".config/orrery/secret";
  std::filesystem::create_directories(home / ".config/orrery");
  std::ofstream(file) << "<your secret>\n";
  ::chmod(file.c_str(), 0600);
  for (const Words& words : {orrery_run("--secret-file " + file, {"true"}),
                             Words{NATIVE_RANKS, "endpoint", home / "", "a", "a"}}) {
    Command command(words, {{"HOME", home / ""}, {"PMIX_NAMESPACE", "job"}});
    EXPECT_GT(command.wait(), 0);
    EXPECT_THAT(command.errors(), HasSubstr("is a placeholder"));
  }
}

TEST(Phrase, WhatAnEditorAddsIsNoPartOfIt) {
  EXPECT_EQ(bootstrap::check_phrase("\ufeffopen sesame \r\n", "it"), "open sesame");
  EXPECT_FALSE(bootstrap::check_phrase("\ufeffvwxyz", "it"));
  EXPECT_FALSE(bootstrap::check_phrase("\ufeff<a secret of yours>", "it"));
}

TEST(Phrase, ItsLengthIsCountedInCharacters) {
  EXPECT_FALSE(bootstrap::check_phrase("\u043a\u043b\u044e\u0447", "it"));
}

}  // namespace
}  // namespace orrery::test
