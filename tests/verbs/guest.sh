#!/usr/bin/env bash
# guest.sh BUILD SECONDS COMMAND...: runs a command as root in an emulated machine that has Soft-RoCE,
# and returns its status. The guest sees this host's files read-only, and has no way out. Its kernel
# is Debian's, which is unpacked under BUILD and never installed. 77 means that it can't be had here.
set -euo pipefail

store=$(realpath "$1")/guest seconds=$2
shift 2
modules=(virtio_pci 9pnet_virtio 9p crc32_generic crc32c_generic rdma_rxe rdma_ucm veth bridge nf_tables
  nft_meta_bridge nft_numgen)

unpack_kernel() {
  local image
  image=$(apt-cache depends linux-image-amd64 | sed -n 's/^ *Depends: //p')
  rm -rf "$store"
  mkdir -p "$store/debs" "$store/base/modules" "$store/base/host"
  cd "$store/debs"
  apt-get -qq -o APT::Sandbox::User=root download "$image" busybox-static
  for package in *.deb; do dpkg --extract "$package" .; done
  local version=${image#linux-image-}
  /sbin/depmod --basedir . "$version"
  /sbin/modprobe --dirname . --set-version "$version" --all --show-depends "${modules[@]}" |
    awk '$1 == "insmod" && !seen[$2]++ { print $2 }' > order
  xargs cp --target-directory ../base/modules < order
  xargs -n 1 basename < order > ../base/modules/order
  cp bin/busybox ../base/
  mv "boot/vmlinuz-$version" ../kernel
  rm -rf "$store/debs"
}

if [[ $(uname -m) != x86_64 ]] || ! command -v apt-get qemu-system-x86_64 > /dev/null; then
  echo "The guest needs Debian on x86-64." >&2
  exit 77
fi
[[ -e $store/kernel ]] || (unpack_kernel)

run=$(mktemp -d "$store/run-XXXXXX")
trap 'rm -rf "$run"' EXIT
cp -r "$store/base" "$run/root"
{
  echo 'export PATH=/usr/sbin:/usr/bin:/sbin:/bin HOME=/run TMPDIR=/run PYTHONDONTWRITEBYTECODE=1'
  echo 'hostname orrery-guest; ip link set lo up; echo "The guest is up."'
  printf 'cd %q && %s\n' "$PWD" "${*@Q}"
  # shellcheck disable=SC2016
  echo 'echo "The status is $?"'
} > "$run/root/command"
cat > "$run/root/init" << 'END'
#!/busybox sh
/busybox mkdir /bin
/busybox --install -s /bin
while read -r module; do insmod "/modules/$module"; done < /modules/order
mount -t 9p -o ro,trans=virtio,cache=loose,msize=512000 host /host
mount -t proc proc /host/proc
mount -t sysfs sys /host/sys
mount -t devtmpfs dev /host/dev
mkdir /host/dev/shm
ln -s /proc/self/fd /host/dev/fd
mount -t tmpfs shm /host/dev/shm
mount -t tmpfs run /host/run
cp /command /host/run
# Only a process whose root is a true one may make namespaces of every kind.
cd /host && mount --move . / && chroot . /bin/bash /run/command < dev/null
echo 0 > proc/sys/kernel/printk
echo o > proc/sysrq-trigger
sleep 60
END
chmod +x "$run/root/init"
(cd "$run/root" && find . | cpio --create --format newc --quiet > ../files)

cores=$(nproc)
timeout --kill-after 5 "$seconds" qemu-system-x86_64 -nodefaults -nic none -display none -no-reboot \
  -accel tcg,thread=multi -cpu qemu64,+ssse3,+sse4.1,+sse4.2,+popcnt,+pclmulqdq,+cx16 \
  -smp "$((cores < 4 ? cores : 4))" -m 3072 -serial stdio -kernel "$store/kernel" -initrd "$run/files" \
  -append 'console=ttyS0 loglevel=3 panic=-1 mitigations=off' \
  -virtfs local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap < /dev/null |
  sed --unbuffered 's/\r$//' | tee "$run/console"
status=$(sed -n 's/^The status is //p' "$run/console")
exit "${status:-1}"
