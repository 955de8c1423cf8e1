# The README's placeholder was accepted as the secret

**How it showed.** The README's lines for real machines, pasted as they stood, ran a job with the secret `...`. An outsider looked into it, and replaced one of
its machines.

**Found by.** The audit of 99c9612.

**Cause.** `export ORRERY_SECRET=...` is valid shell, and any text that was not empty was accepted.

**Fix.** The README's lines now make a secret. `bootstrap::check_phrase` refuses fewer than 8 characters, fewer than 4 different ones, text in angle brackets, a
substitution that no shell has expanded, and a dozen words such as `changeme`. It applies wherever a secret is read: the variable, `--secret-file` and the
user's own file, in the launcher, the library and `orrery status`. It applies on loopback too, which the host's other users can reach.

**Cost.** Jobs with such a secret no longer start. A weak secret that is none of these still passes.

**Test.** `tests/bootstrap/phrase_test.cpp`, and `tests/cases/readme-placeholder-is-accepted-as-the-secret`.
