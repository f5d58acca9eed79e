#!/bin/sh
# Boots this computer's own systemd as process 1 of a container, and again after each reboot. The container sees the
# computer's files through an overlay, so nothing that it writes lasts. It shares the network, but cannot configure it.
#
#   machine.sh run EMPTY_FOLDER CGROUP     as root, in a mount namespace of its own
set -eu
dir=$2 cgroup=$3 root=$2/root

case $1 in
run)
	mount --make-rprivate /
	mount -t tmpfs tmpfs "$dir"
	mkdir "$dir/upper" "$dir/work" "$root"
	mount -t overlay overlay -o "lowerdir=/,upperdir=$dir/upper,workdir=$dir/work" "$root"
	# Hide whatever the computer's owner has set up.
	rm -rf "$root"/etc/systemd/system/* "$root"/etc/rc?.d "$root/etc/fstab" "$root/etc/crypttab" "$root/var/log/journal" \
		"$root/etc/fleetwave" "$root/var/lib/fleetwave"
	for unit in getty.target timers.target; do ln -s /dev/null "$root/etc/systemd/system/$unit"; done
	mkdir -p "$root/var/log/journal"
	echo 0123456789abcdef0123456789abcdef >"$root/etc/machine-id"
	while :; do
		# The kernel reports a container's reboot as SIGHUP.
		unshare --mount --pid --uts --ipc --fork sh "$0" boot "$dir" "$(mktemp -d "$cgroup/boot.XXXX")" || [ $? = 129 ]
	done
	;;
boot)
	echo 0 >"$cgroup/cgroup.procs"
	exec unshare --cgroup sh "$0" init "$dir" "$cgroup"
	;;
init)
	cd "$root"
	mount -t proc proc proc
	mount -o bind,ro proc/sys proc/sys
	mount -t sysfs -o ro sysfs sys
	mount -t cgroup2 cgroup2 sys/fs/cgroup
	for folder in dev run tmp var/tmp; do mount -t tmpfs tmpfs $folder; done
	chmod 755 dev run
	for device in null zero full random urandom tty; do cp -a /dev/$device dev/; done
	mkdir dev/pts
	mount -t devpts -o newinstance,ptmxmode=666 devpts dev/pts
	ln -s pts/ptmx dev/ptmx
	pivot_root . mnt
	umount -l /mnt
	exec env -i container=other setpriv --bounding-set -net_admin,-sys_module,-sys_time,-sys_rawio /lib/systemd/systemd
	;;
esac
