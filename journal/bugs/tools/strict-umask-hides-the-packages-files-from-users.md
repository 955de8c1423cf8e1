# A strict umask hid the package's files from users

**How it showed.** The Debian package was made under the umask 027. Another user's MPI program then did not run over Orrery, as `lib/orrery` had the mode 750.

**Found by.** The independent test of installing, by a model.

**Cause.** CMake gives installed files fixed modes, but lets folders follow the umask.

**Why the checks missed it.** They install and run as one user.

**Fix.** A script gives the package's folders the mode 755, and `make install` sets its own umask. The default permissions of CMake and CPack were tried first, but the umask applies to those too.

**Cost.** None.

**Test.** The case of this name.
