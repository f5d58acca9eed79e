# The hosts of `fleetwave dev` share one machine, so each gets a folder of its own.
set -e
mkdir -p "$DATA/$FLEETWAVE_HOST"
exec redis-server redis.conf --port "$PORT" --dir "$DATA/$FLEETWAVE_HOST"
