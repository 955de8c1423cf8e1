# A strict umask hid the package's files from users

**How it showed.** The Debian package was made under the umask 027. Another user's MPI program then did not run over Orrery, as `lib/orrery` had the mode 750.

**Found by.** The independent test of installing, by a model.

**Cause.** CMake gives installed files fixed modes, but lets folders follow the umask.

**Why the checks missed it.** They install and run as one user.

**Fix.** Folders get the mode 755. CMake's own default for that was not enough, since CPack has another.

**Cost.** None.

**Test.** The case of this name.
