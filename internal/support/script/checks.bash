# These functions make the checks that script.go puts between a script's commands. Bash reads this file before the script.

# Runs an `echo` in which echo.go has marked the backslashes of the script's own text. Only those are treated as in this machine's sh.
fleetwave_echo() {
	{ local - word words=() mark=%fleetwave% one='\' && set +x; } 2>/dev/null # A trace would go wherever that command's errors do.
	shift
	if [[ $(sh -c 'echo "\\n"') ]]; then
		echo "${@//"$mark"/}"
		return
	fi
	for word; do
		word=${word//"$one"/"$one$one"}
		word=${word//"$mark$one$one"/"$one"}
		words+=("${word//"$mark"/}")
	done
	echo -e "${words[@]}"
}

# A function that the script exports takes its checks along.
fleetwave_export() {
	export -f $(compgen -A function fleetwave_)
	export fleetwave_marks fleetwave_kills_unseen
}

# Succeeds if the command before it has failed, and the script has not said `set +e`.
fleetwave_failed() {
	fleetwave_status=$?
	[[ $fleetwave_status != 0 && $- == *e* ]]
}

# Gives $? its earlier value.
fleetwave_resume() { return "$fleetwave_status"; }

# A condition that has failed on its way is neither true nor false, so the whole script ends. The argument is the line.
trap 'exit 1' USR1
fleetwave_unanswered() {
	echo "fleetwave: a command on line $1 has failed inside a condition: if it may fail, follow it with || true or || return" >&2
	builtin kill -s USR1 $$
	exit 1
}

# Takes the statuses of a pipeline and of its reader, its line, and the statuses of any writers that must not fail.
fleetwave_answer() {
	[[ $1 == 0 || ($2 != 0 && $4 != *[1-9]*) || $- != *e* ]] || fleetwave_unanswered "$3"
	return "$2"
}

# Follows a command whose output a later part of its condition looks at. The argument is the line.
fleetwave_fed() {
	if fleetwave_failed; then fleetwave_unanswered "$1"; fi
	return "$fleetwave_status"
}

# A writer runs in a subshell. The shell around it outlives a failure, to see whether the reader had finished.
fleetwave_around() {
	fleetwave_status=$? fleetwave_options=$-
	set +e
	trap - ERR
}

fleetwave_inside() {
	[[ $fleetwave_options != *e* ]] || set -e
	return "$fleetwave_status"
}

# Status 141 is SIGPIPE. The writing end of a pipe counts as readable only once it has no reader.
fleetwave_wrote() {
	local status=$?
	[[ $status == 141 ]] && read -r -t 0 <&1 || return "$status"
}

# Grep exits with 1 if it has found nothing.
fleetwave_searched() { return $(($? == 1 ? 0 : $?)); }

# A substitution that fails leaves a file, which fails the command that it is part of. The argument is that command's number.
fleetwave_expand() {
	fleetwave_status=$? fleetwave_shells[$1]=$BASHPID
	return "$fleetwave_status"
}

fleetwave_mark() {
	{ [[ $fleetwave_options != *e* || $2 == false ]] || echo "a substitution has failed"; } >|"$fleetwave_marks.${fleetwave_shells[$1]}.$1" || builtin kill $$
}

# Tells the outer shell that a <(...) is running or, without an argument, that it has ended and left any mark.
fleetwave_running() { [[ $fleetwave_options != *e* ]] || printf %s "${1-}" >|"$fleetwave_marks.running.$BASHPID"; } 2>/dev/null

fleetwave_expanded() {
	local status=$? mark=$fleetwave_marks.$BASHPID.$1
	[[ -e $mark ]] || return "$status"
	command -p rm -f "$mark"
	[[ $4 == false || $status == 0 ]] || return "$status" # What follows its || deals with it.
	[[ $3 == false || $- != *e* ]] || fleetwave_unanswered "$2"
	echo "fleetwave: a substitution on line $2 has failed" >&2
	return $((status ? status : 1))
}

# The background jobs that the script has neither waited for nor killed. For each process id, the shell that started it.
fleetwave_jobs=()

# A job has a file until it has been waited for or killed, since its shell may end without doing either.
fleetwave_started() {
	fleetwave_jobs[$!]=$BASHPID
	[[ $- != *e* || $fleetwave_kills_unseen == true ]] ||
		echo 'a job has been left behind: `wait` for it in the shell that started it, or `kill` it' >|"$fleetwave_marks.$!.job"
}

# Fails if any argument is not one of those jobs.
fleetwave_forget() {
	local job status=0
	for job; do
		[[ $job != %* ]] || job=$(jobs -p "$job" 2>/dev/null) || continue
		[[ ! -e $fleetwave_marks.$job.job ]] || command -p rm -f "$fleetwave_marks.$job.job"
		[[ $job && $job != *[!0-9]* && ${fleetwave_jobs[job]-} ]] && unset "fleetwave_jobs[$job]" || status=1
	done
	return "$status"
}

kill() {
	local first=1 IFS=' '
	case ${1-} in -s | -n) first=3 ;; -*) first=2 ;; esac
	[[ " $* " =~ [\ -](0|(SIG)?(HUP|USR.|STOP|CONT))\  ]] || fleetwave_forget "${@:first}" ||
		{ fleetwave_kills_unseen=true && : >|"$fleetwave_marks.killed"; } 2>/dev/null || :
	builtin kill "$@"
}

# Once the script has killed something other than a job, or if it may have from another process, the jobs that it does not wait for by id do not fail by SIGKILL or SIGTERM.
fleetwave_wait() {
	local status=0
	builtin wait "$1" || status=$?
	[[ $fleetwave_kills_unseen == true && ($status == 137 || $status == 143) ]] || return "$status"
}

# Bash's own tells only how the last job that it is given has ended.
wait() {
	local job status=0
	if [[ ${1-} == -* ]]; then
		builtin wait "$@" || status=$?
		for job in "${!fleetwave_jobs[@]}"; do
			if [[ -e $fleetwave_marks.$job.job ]] && ! builtin kill -0 "$job" 2>/dev/null; then
				command -p rm -f "$fleetwave_marks.$job.job"
				break # It has told how one job ended.
			fi
		done
		return "$status"
	elif [[ $# == 0 ]]; then
		for job in "${!fleetwave_jobs[@]}"; do
			[[ ${fleetwave_jobs[job]} != "$BASHPID" ]] || { fleetwave_forget "$job" && fleetwave_wait "$job"; } || status=$?
		done
		builtin wait
	fi
	fleetwave_forget "$@" || :
	for job; do
		builtin wait "$job" || status=$?
	done
	return "$status"
}

# In a script that kills some jobs, one that is left may be a server, which would never end.
fleetwave_patience=60

fleetwave_ends_soon() {
	local deadline=$((SECONDS + fleetwave_patience))
	while "$fleetwave_kills" && builtin kill -0 "$1" 2>/dev/null; do
		if ((SECONDS >= deadline)); then
			echo 'fleetwave: the script has left a job running: `wait` for it, or `kill` it' >&2
			return 1
		fi
		command -p sleep 0.1
	done
}

# Ends the script. A job that is still running is left alone only if a trap may kill it, or something unseen may have tried to.
fleetwave_end() {
	local job status=$? left=false
	for job in "${!fleetwave_jobs[@]}"; do
		[[ $- == *e* && $fleetwave_kills_at_exit$fleetwave_kills_unseen == *true* ]] && builtin kill -0 "$job" 2>/dev/null &&
			: >|"$fleetwave_marks.$job.left" && left=true && continue
		fleetwave_forget "$job"
		[[ $- != *e* ]] || { fleetwave_ends_soon "$job" && fleetwave_wait "$job"; } || status=$?
	done
	if "$left" && [[ $status == 0 ]]; then
		eval "set -- $(trap -p EXIT)"
		[[ $# != 4 ]] || trap "$3"$'\n''fleetwave_after_trap' EXIT
	fi
	return "$status"
}

# A job that outlives the trap may be a server that was asked to stop, or tests that nothing waits for. Its own status tells whether all is well.
fleetwave_after_trap() {
	local job status running=()
	for job in "${!fleetwave_jobs[@]}"; do
		[[ -s $fleetwave_marks.$job.job && ! -e $fleetwave_marks.killed ]] && command -p sleep 0.2 && builtin kill -0 "$job" 2>/dev/null || continue
		running[job]=
	done
	for job in "${!running[@]}"; do # One may end while another is awaited.
		status=0
		{ fleetwave_kills=true fleetwave_ends_soon "$job" 2>/dev/null && builtin wait "$job"; } || status=$?
		if [[ $status == 0 || $status == 137 || $status == 143 ]]; then fleetwave_forget "$job"; else command -p rm -f "$fleetwave_marks.$job.left"; fi
	done
}
