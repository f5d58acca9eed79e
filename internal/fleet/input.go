package fleet

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// StopSignals are the values of run.stop_signal.
var StopSignals = []string{"SIGTERM", "SIGINT", "SIGQUIT", "SIGHUP", "SIGUSR1", "SIGUSR2", "SIGWINCH", "SIGKILL"}

var severalAddresses = regexp.MustCompile(`\s|[,;]https?://`)

// CheckHostsStated refuses a service that would give its secrets to every host only because nobody has said which. Its defaults must not be
// filled in yet. Like CheckInput, it does not apply to services that are stored already.
func CheckHostsStated(s *api.Service) error {
	if refs := SecretRefs(s.GetRun()); s.Hosts == nil && len(refs) > 0 {
		return fmt.Errorf("hosts is missing, so every host could read secret %s: give the labels of the hosts that may, or write `hosts: {}` for all", refs[0].GetName())
	}
	return nil
}

// CheckInput returns everything in a service that would be dropped or misread. Its defaults must be filled in. A file and a call of
// the API both pass this as they arrive. Unlike CheckService it is no rule of the state: it asks this machine for time zones, and
// services that are stored already need not pass it.
func CheckInput(s *api.Service) error {
	problems := []error{
		CheckSelector("hosts", s.GetHosts()), CheckSelector("rollout.canary.hosts", s.GetPolicy().GetCanary().GetHosts()),
		checkPaths("source.in_order", s.GetSource().GetInOrder()), checkEnvironment("run.env", s.Run, variableLayers(s.Run)[0]),
		checkFiles(s), checkTryPolicy(s), checkConfirmCommands(s.Run), checkExternal(s.GetSource()),
		checkCommand("run.command", s.Run.Command, s.Run),
		checkCommand("run.health.command", s.Run.GetHealth().GetCommand(), s.Run),
	}
	need := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	_, login, _ := strings.Cut(loginInURL.FindString(s.GetSource().GetRepository()), "://")
	need(!strings.ContainsAny(login, "/?#"), "source.repository does not show where its password ends: "+
		"in a password write / as %%2F, ? as %%3F and # as %%23, and in a path write @ as %%40")
	need(slices.Contains(StopSignals, s.Run.StopSignal),
		"run.stop_signal is %q, and must be one of %s", s.Run.StopSignal, strings.Join(StopSignals, ", "))
	for _, receiver := range s.Notify {
		need(!severalAddresses.MatchString(receiver), "notify has an entry that is not one URL: write a list as [URL, URL], and a space as %%20")
	}
	for i, o := range s.Run.Overrides {
		entry := fmt.Sprintf("run.overrides[%d]", i)
		problems = append(problems, CheckSelector(entry+".hosts", o.Hosts), checkEnvironment(entry+".env", s.Run, o))
	}
	for i, c := range s.GetPolicy().GetComparisons() {
		need(!slices.ContainsFunc([]float64{c.GetMax(), c.GetMaxRatio(), c.Tolerance}, math.IsNaN), "rollout.compare[%d] has a limit that is no number", i)
		problems = append(problems, checkEvidence(fmt.Sprintf("rollout.compare[%d]", i), c, s.Policy))
	}
	for i, stage := range s.Stages {
		entry := fmt.Sprintf("stages[%d]", i)
		problems = append(problems, CheckSelector(entry+".hosts", stage.Hosts))
		if w := stage.Window; w != nil {
			_, err := time.LoadLocation(w.Zone)
			need(err == nil && w.Zone != "Local", "%s.window.zone is %q, and must be a time zone such as Europe/Paris", entry, w.Zone)
			need(proto.Size(w) > 0, "%s.window would always be open: give its days or its times, or leave it out", entry)
		}
	}
	return errors.Join(problems...)
}

// CheckSelector refuses labels that no node can have. An empty value would select every node that lacks the label.
func CheckSelector(what string, s *api.Selector) error {
	var problems []error
	for _, key := range slices.Sorted(maps.Keys(s.GetLabels())) {
		problems = append(problems, CheckName(what+" cannot match: the label", key))
		if len(s.Labels[key].GetAnyOf()) == 0 {
			problems = append(problems, fmt.Errorf("%s cannot match: the label %q has no value", what, key))
		}
		for _, value := range s.Labels[key].GetAnyOf() {
			problems = append(problems, CheckName(what+" cannot match: the value", value))
		}
	}
	return errors.Join(problems...)
}

// bareReference matches $NAME, with the characters beside it.
var bareReference = regexp.MustCompile(`([^$]?)\$(\w+)([^$]?)`)

// besideReference are the characters that set a reference apart, as in an address, a path or a list of options.
const besideReference = " \t\n:;=/,?&\"'()[]{}"

// checkEnvironment refuses a variable that the program would not get as it is written.
func checkEnvironment(what string, run *api.Run, layer *api.Override) error {
	var problems []error
	refuse := func(name, why string) { problems = append(problems, fmt.Errorf("%s has %q, %s", what, name, why)) }
	filledIn := filledInVariables(run)
	reserved := []string{"FLEETWAVE_HOST", "FLEETWAVE_REGION", "FLEETWAVE_RACK", "FLEETWAVE_SERVICE", "FLEETWAVE_BUILD"}
	if run.Front == api.Run_FRONT_INHERIT {
		reserved = append(reserved, "NOTIFY_SOCKET", "LISTEN_FDS", "LISTEN_PID")
	}
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(layer.Env)), slices.Sorted(maps.Keys(layer.Secrets))) {
		value, isPlain := layer.Env[name]
		fixed, isFilledIn := filledIn[name]
		agrees := value != "" && slices.Contains([]string{fixed, "$" + name, "${" + name + "}"}, value)
		switch {
		case name == "" || strings.ContainsAny(name, "=\x00"):
			refuse(name, "which is not a name that an environment variable can have")
		case isPlain && layer.Secrets[name] != nil:
			refuse(name, "both as a value and as a secret: keep one")
		case strings.ContainsRune(value, 0):
			refuse(name, "whose value has a zero byte, as no environment variable can")
		case slices.Contains(reserved, name):
			refuse(name, "which Fleetwave sets itself: choose another name")
		case isFilledIn && !agrees:
			refuse(name, "which Fleetwave sets itself: leave it out, or choose its value with run.port, run.ports or run.data")
		}
		for _, m := range bareReference.FindAllStringSubmatch(value, -1) {
			if _, replaced := filledIn[m[2]]; replaced && !(strings.Contains(besideReference, m[1]) && strings.Contains(besideReference, m[3])) {
				refuse(name, fmt.Sprintf("in which $%s would be replaced: write ${%[1]s} if that is meant, or else make the value a secret", m[2]))
			}
		}
	}
	return errors.Join(problems...)
}

// filledInVariables returns the variables in which a host gives a program its ports and its data, with their values if the
// settings fix them.
func filledInVariables(run *api.Run) map[string]string {
	variables := map[string]string{}
	port := func(name string, number uint32) {
		if variables[name] = ""; number != 0 {
			variables[name] = strconv.Itoa(int(number))
		}
	}
	if run.Front != api.Run_FRONT_NONE || run.Port != 0 {
		port("PORT", run.Port)
	}
	for name, p := range run.Ports {
		port(PortVariable(name), p.GetPort())
	}
	for name := range run.Reads {
		variables[DataVariable(name)] = ""
	}
	if strings.HasPrefix(run.Data, "/") {
		variables["DATA"] = run.Data
	} else if run.Data != "" {
		variables["DATA"] = ""
	}
	return variables
}
