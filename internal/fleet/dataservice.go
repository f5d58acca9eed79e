package fleet

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/fleetwave/fleetwave/api"
)

// A data service has files and no program. Its run section has only the services that may read it. To the rest of Fleetwave it is a
// stop-first service like any other, since a host has one version of it at a time.

const (
	maxReads, maxReaders = 16, 64
	// MaxFamily is how many data services one for_each may declare.
	MaxFamily = 2000
	// DataFolder is the name, among a program's secret files, of the folder with its data.
	DataFolder = "data"
	// NothingToBuild is source.build for data that is a folder of the repository.
	NothingToBuild = "true"
)

// ReloadSignals are the signals that run.reads may name.
var ReloadSignals = []string{"SIGHUP", "SIGUSR1", "SIGUSR2", "SIGWINCH"}

var readName = regexp.MustCompile(`^[a-z][a-z0-9_]{0,31}$`)

// IsDataService reports whether these are the settings of a data service.
func IsDataService(run *api.Run) bool { return len(run.GetReaders()) > 0 }

// DataVariable returns the variable in which a program finds the data that it reads under a name.
func DataVariable(name string) string { return "DATA_" + strings.ToUpper(name) }

// ReadNames returns the names in run.reads, in order.
func ReadNames(run *api.Run) []string {
	if len(run.GetReads()) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(run.Reads))
}

// ChangesInPlace reports whether a running program takes new data.
func ChangesInPlace(read *api.Read) bool { return read.GetReload() != api.Read_RELOAD_RESTART }

// MemberName returns the name of a family's data service for one value of its label.
func MemberName(family, value string) string { return family + "-" + value }

// DataServiceOn returns the data service that a host reads, or "" if the host lacks the label that says which.
func DataServiceOn(read *api.Read, host *api.Node) string {
	if read.GetBy() == "" {
		return read.GetService()
	}
	if value := Label(host, read.By); value != "" {
		return MemberName(read.Service, value)
	}
	return ""
}

// ReadsOf returns the entries of a program's run.reads that name a data service, on any host.
func ReadsOf(run *api.Run, data *api.Service) (reads []*api.Read) {
	for _, name := range ReadNames(run) {
		read := run.Reads[name]
		if read.GetBy() == "" && read.GetService() == data.Name || read.GetBy() != "" && read.Service == data.GetFamily().GetName() {
			reads = append(reads, read)
		}
	}
	return reads
}

// DescribeReads says in words which data a program reads, and how each changes.
func DescribeReads(run *api.Run) (reads []string) {
	for _, name := range ReadNames(run) {
		read := run.Reads[name]
		how := map[api.Read_Reload]string{
			api.Read_RELOAD_RESTART: "by a restart", api.Read_RELOAD_SIGNAL: "in place, with " + read.GetSignal(),
			api.Read_RELOAD_REQUEST: "in place, with a request", api.Read_RELOAD_WATCH: "in place",
		}[read.GetReload()]
		reads = append(reads, read.GetService()+Suffix(" for the host's ", read.GetBy())+", which changes "+how)
	}
	return reads
}

// DataBuilds returns every build of data that a program may be using.
func DataBuilds(p *api.Program) (builds []string) {
	for _, v := range p.GetData() {
		builds = append(builds, BuildsInUse(v)...)
	}
	return builds
}

// BuildsInUse returns those of one entry of run.reads.
func BuildsInUse(v *api.DataVersion) []string {
	builds := append([]string{v.GetRelease().GetBuild()}, v.FormerBuilds...)
	if v.Next != nil {
		builds = append(builds, v.Next.GetRelease().GetBuild())
	}
	return builds
}

// FamilyMember returns the data service that a declaration with for_each makes for one value. If the declaration's builds are a folder
// of a repository, the member's are the folder within that which has the value as its name.
func FamilyMember(declared *api.Service, label, value string) *api.Service {
	s := proto.CloneOf(declared)
	s.Name, s.Family = MemberName(declared.Name, value), &api.Family{Name: declared.Name, Label: label, Value: value}
	orDefault(&s.Hosts, &api.Selector{})
	if s.Hosts.Labels == nil {
		s.Hosts.Labels = map[string]*api.Values{}
	}
	s.Hosts.Labels[label] = &api.Values{AnyOf: []string{value}}
	if s.GetSource().GetOutput() != "" {
		s.Source.Output = path.Join(s.Source.Output, value)
	}
	return s
}

// fillData completes a data service, or a program's reads. The other defaults of the run section must follow.
func fillData(s *api.Service) {
	for name, read := range s.GetRun().GetReads() {
		if read == nil {
			continue
		}
		orDefault(&read.Service, name)
		if ChangesInPlace(read) {
			orDefault(&read.TimeoutMs, s.Run.GetHealth().GetStartTimeoutMs())
			orDefault(&read.TimeoutMs, 60_000)
		}
	}
	if !IsDataService(s.Run) {
		return
	}
	s.Run.Replace, s.Run.Home = api.Run_REPLACE_STOP_FIRST, api.Run_HOME_READ_ONLY
	s.Run.Readers = slices.Compact(slices.Sorted(slices.Values(s.Run.Readers)))
	if src := s.Source; src.GetOutput() != "" && src.BuildCommand == "" {
		src.BuildCommand = NothingToBuild
		if output := path.Clean(src.Output); len(src.Paths) == 0 && output != "." && !strings.ContainsAny(output, `*?[]{}!\`) {
			src.Paths = []string{output}
		}
	}
}

// checkData reports what is wrong with readers, for_each and run.reads.
func checkData(s *api.Service) error {
	var problems []error
	need := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(format, args...))
		}
	}
	run := s.GetRun()
	if IsDataService(run) {
		plain := &api.Service{Run: &api.Run{Readers: run.Readers}}
		FillDefaults(plain)
		need(proto.Equal(plain.Run, run), "readers makes this a data service, which has no program: leave out run, or else readers")
		need(len(run.Readers) <= maxReaders, "readers may have %d entries at most", maxReaders)
		need(!slices.Contains(run.Readers, s.Name), "readers must name the services whose programs read this one, and not itself")
		for _, reader := range run.Readers {
			problems = append(problems, CheckName("readers: the service", reader))
		}
	}
	if f := s.GetFamily(); f != nil {
		need(IsDataService(run), "for_each is only for data services, which have readers and no run")
		need(s.Name == MemberName(f.Name, f.Value) && slices.Equal(s.GetHosts().GetLabels()[f.Label].GetAnyOf(), []string{f.Value}),
			"for_each must agree with the service's name and hosts")
		problems = append(problems, CheckName("name", f.Name))
	}
	need(len(run.GetReads()) <= maxReads, "run.reads may have %d entries at most", maxReads)
	for _, name := range ReadNames(run) {
		need(readName.MatchString(name), "run.reads has the name %q, and names must be small letters, digits and underscores: "+
			"give the data service's own name under service", name)
		problems = append(problems, checkRead("run.reads."+name, run.Reads[name], run))
	}
	for _, layer := range variableLayers(run) {
		need(len(run.GetReads()) == 0 || !layer.Secrets[DataFolder].GetAsFile(), "run.env has a secret file in %q: choose another name", DataFolder)
	}
	return errors.Join(problems...)
}

func checkRead(key string, read *api.Read, run *api.Run) error {
	if read == nil {
		return fmt.Errorf("%s is empty", key)
	}
	problems := []error{CheckName(key+".service", read.Service)}
	need := func(ok bool, format string, args ...any) {
		if !ok {
			problems = append(problems, fmt.Errorf(key+format, args...))
		}
	}
	if read.By != "" {
		problems = append(problems, CheckName(key+".by", read.By))
	}
	need(api.Read_Reload_name[int32(read.Reload)] != "" &&
		(read.Reload == api.Read_RELOAD_SIGNAL) == slices.Contains(ReloadSignals, read.Signal) &&
		(read.Reload == api.Read_RELOAD_REQUEST) == strings.HasPrefix(read.RequestPath, "/"),
		".reload must be restart, watch, a path such as /reload, or one of %s", strings.Join(ReloadSignals, ", "))
	need(read.Signal == "" || read.Signal != run.GetStopSignal(), ".reload is %s, which is also run.stop_signal", read.Signal)

	confirms := read.ConfirmPath != "" || len(read.ConfirmCommand) > 0
	need(confirms || !ChangesInPlace(read), ".confirm is missing: a program that reloads must say which version it has, by http or by a command")
	need(read.ConfirmPath == "" || len(read.ConfirmCommand) == 0, ".confirm has both http and command: keep one")
	need(read.ConfirmPath == "" || strings.HasPrefix(read.ConfirmPath, "/"), ".confirm.http %q must start with /", read.ConfirmPath)
	need(read.ConfirmPath+read.RequestPath == "" || run.GetFront() != api.Run_FRONT_NONE || run.GetPort() != 0,
		" has a path to request, and the program has no port: set run.listen or run.port")
	need(!strings.ContainsFunc(read.ConfirmPath+read.RequestPath, func(r rune) bool { return r <= ' ' || r == 0x7f }),
		" has a path with a space or a control character")
	need(ChangesInPlace(read) || read.TimeoutMs == 0, ".timeout is for a reload in place: a restart has run.health.start_timeout")
	need(!ChangesInPlace(read) || read.TimeoutMs > 0 && read.TimeoutMs <= MaxDeadline.Milliseconds(), ".timeout must be positive and at most %v", MaxDeadline)
	return errors.Join(problems...)
}

// These end the messages of CheckSourceOfRead.
var (
	ErrDataNotApplied = errors.New("apply the data service before the program that reads it")
	ErrNoReader       = errors.New("add it to the readers in that service's file")
)

// CheckSourceOfRead refuses an entry of a program's run.reads that no data service satisfies. The services must include any that it may mean.
func CheckSourceOfRead(reader, name string, read *api.Read, services []*api.Service) error {
	var named *api.Service
	var members []*api.Service
	for _, s := range services {
		if s.Name == read.Service {
			named = s
		} else if s.GetFamily().GetName() == read.Service {
			members = append(members, s)
		}
	}
	switch {
	case read.By != "" && len(members) == 0:
		return fmt.Errorf("run.reads.%s: no data service %s has been declared with for_each: %w", name, read.Service, ErrDataNotApplied)
	case read.By != "":
	case named == nil && len(members) > 0:
		return fmt.Errorf("run.reads.%s: there is one %s for each %s: add `by: %[3]s`", name, read.Service, members[0].Family.Label)
	case !IsDataService(named.GetRun()):
		return fmt.Errorf("run.reads.%s: there is no data service %s: %w", name, read.Service, ErrDataNotApplied)
	default:
		members = []*api.Service{named}
	}
	for _, data := range members {
		if read.By != "" && data.Family.Label != read.By {
			return fmt.Errorf("run.reads.%s.by is %s, but there is one %s for each %s", name, read.By, read.Service, data.Family.Label)
		} else if !slices.Contains(data.Run.Readers, reader) {
			return fmt.Errorf("run.reads.%s: %s may not read %s: %w", name, reader, data.Name, ErrNoReader)
		}
	}
	return nil
}

// checkConfirmCommands is part of CheckInput.
func checkConfirmCommands(run *api.Run) (problems error) {
	for _, name := range ReadNames(run) {
		problems = errors.Join(problems, checkCommand("run.reads."+name+".confirm.command", run.Reads[name].GetConfirmCommand(), run))
	}
	return problems
}
