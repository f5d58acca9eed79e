# Runs the script, and then looks for the failures that it has left unread, as it does if it ends by `exec`. A file that is not empty names one.
marks=${TMPDIR:-/tmp}/fleetwave-$$-$RANDOM$RANDOM$RANDOM
{ "$@" "$marks" 2>&3 3>&-; } 3>&2 2>/dev/null # Otherwise this shell would add a line if the script is killed.
status=$?
shopt -s nullglob
# A <(...) may fail after its reader has finished. One such as `tail -f` never ends, so the wait is bounded.
SECONDS=0
for mark in "$marks".running.*; do
	while [[ $status == 0 && -s $mark ]] && kill -0 "${mark##*.}" 2>/dev/null; do
		if ((SECONDS >= 10)); then
			echo 'fleetwave: a <(...) is still running: follow its command with `wait $!`, or end it with `|| true` if its result does not matter' >&2
			status=1
		fi
		command -p sleep 0.05
	done
	: >"$mark"
done
# A job that was left to a trap, and has ended with it, has been stopped by that.
for mark in "$marks".*.left; do
	job=${mark%.left}
	[[ ! -e $job.job ]] || { command -p sleep 0.2 && kill -0 "${job##*.}" 2>/dev/null; } || : >"$job.job"
done
left=("$marks".*)
for mark in "${left[@]}"; do
	if [[ $status == 0 && -s $mark && ! ($mark == *.job && -e $marks.killed) ]]; then
		echo "fleetwave: $(<"$mark")" >&2
		status=1
	fi
done
[[ ${#left[@]} == 0 ]] || command -p rm -f "${left[@]}"
[[ $status != 137 ]] || kill -s KILL $$
exit "$status"
