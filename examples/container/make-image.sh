#!/bin/sh
# Makes an image from the Debian packages that are installed here, in the format of `docker save`. It needs no root, daemon or
# network. Any other tool that leaves such a file or an OCI layout would do as well: buildah, kaniko, ko, Jib or Bazel.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir -p "$work/root" "$work/image"

# The first layer has the packages, and the libraries that their programs need.
dpkg-query -L base-files base-passwd coreutils dash libc-bin nginx sed |
	grep '^/' | grep -Ev '^/(usr/share/(doc|info|locale|man)|dev|proc|sys|etc/ld.so.conf.d)/' >"$work/names"
ldd /usr/sbin/nginx /bin/cp /bin/sed | grep -Eo '/[^ :]+\.so[^ :]*' | sort -u >"$work/libraries"
{
	cat "$work/names" "$work/libraries"
	xargs readlink -f <"$work/libraries"
	echo /lib64
} | while read -r name; do
	if [ -e "$name" ]; then echo "$(readlink -f "${name%/*}/")/${name##*/}"; fi
done | sed 's|^/*||' | grep -Ev '^\.?$' | sort -u >"$work/files"
# tar exits with 1 if a folder such as /tmp changes meanwhile, although only the folder itself is taken.
tar -C / --no-recursion --ignore-failed-read -cf "$work/image/system.tar" -T "$work/files" || [ $? = 1 ]

# The second has the users and the site.
mkdir "$work/root/etc" "$work/root/srv"
cp /usr/share/base-passwd/passwd.master "$work/root/etc/passwd"
cp /usr/share/base-passwd/group.master "$work/root/etc/group"
cp -R "$here/site" "$here/nginx.conf" "$here/start.sh" "$work/root/srv"
tar -C "$work/root" --owner=0 --group=0 --mode=a+rX --mtime=@0 --sort=name -cf "$work/image/site.tar" etc srv

digest() { sha256sum <"$work/image/$1" | cut -d' ' -f1; }
cat >"$work/image/config.json" <<END
{"os": "linux", "architecture": "$(dpkg --print-architecture)",
 "config": {"Entrypoint": ["/bin/sh", "start.sh"], "WorkingDir": "/srv", "User": "www-data", "Env": ["WORKERS=2"], "StopSignal": "SIGQUIT"},
 "rootfs": {"type": "layers", "diff_ids": ["sha256:$(digest system.tar)", "sha256:$(digest site.tar)"]}}
END
echo '[{"Config": "config.json", "Layers": ["system.tar", "site.tar"]}]' >"$work/image/manifest.json"
tar -C "$work/image" -cf "$1" manifest.json config.json system.tar site.tar
