#!/usr/bin/env bash
# Bug: The Debian package is made by somebody whose umask is 027 or 077. Its folders lib/orrery, lib/libfabric and lib/cmake/Orrery are then closed to all
#   but root. A user's MPI program does not run over Orrery, whose components are said to be "not installed". `make install` makes the same folders.
# Found by: the independent test of installing, by a model.
# Kind: false error
# Takes: an unusual setting
# Promise: docs/installing.md offers `make deb`, and docs/running.md says "Nothing needs root" and "Open MPI's messages go over Orrery". It is only implied
#   that a package works whoever has made it. (P1, R1)
# Cause: cmake/Install.cmake gives no permissions for the folders that an installation makes, so they follow the umask.
# Fix: Set CMAKE_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS, and CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS, to those of 755.
# Seen: 5 of 5 runs, and the control in 0 of 5.
#   With CONTROL=1 the umask is 022.
. "$(dirname "$0")/../../lib.sh"
[ "$EUID" = 0 ] || lacks root
mpi_program ranks.c
mask=027
[ -z "${CONTROL:-}" ] || mask=022
(cd "$build" && umask $mask && cpack -B "$work/package" -D CPACK_DEBIAN_PACKAGE_SHLIBDEPS=OFF > /dev/null) || cannot "the package could not be made"
dpkg-deb -x "$work"/package/*.deb "$work/root" || cannot "the package could not be unpacked"
# A real host has these folders already, and dpkg leaves their modes alone.
chmod 755 "$work" "$work/ranks" "$work/root" "$work"/root/usr{,/bin,/lib}
cd "$work" || cannot "the folder is gone"
timeout 30 setpriv --reuid 65534 --regid 65534 --clear-groups root/usr/bin/orrery run --machines 2 -- ./ranks 2>&1 | tee log
grep -q 'MPI runs over Orrery' log || broken "a user's MPI program did not run over Orrery, as lib/orrery has the mode $(stat -c %a root/usr/lib/orrery)"
held "a user's MPI program ran over Orrery"
