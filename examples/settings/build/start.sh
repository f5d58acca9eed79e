# nginx reads no variables, and a build's folder is not for writing. So the configuration is filled in elsewhere.
set -e
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
sed "s|@PORT@|$PORT|; s|@GREETING@|$GREETING|" nginx.conf >"$work/nginx.conf"

# The stop signal goes to the whole process group. The shell must outlive it, to tidy up.
trap : QUIT
PATH=$PATH:/usr/sbin nginx -p "$work" -c nginx.conf -e stderr
