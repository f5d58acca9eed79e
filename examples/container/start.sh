# nginx reads no variables. What a container writes stays in memory, and goes when it stops.
set -e
sed "s|@PORT@|$PORT|; s|@WORKERS@|$WORKERS|" nginx.conf >/tmp/nginx.conf
exec nginx -p /tmp -c nginx.conf -e stderr
