package verdicts

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"log"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"time"
)

const (
	programCommand = "verdicts-program"
	behaviourFile  = "behaviour.json"
	// nameHeader tells a client which build answered.
	nameHeader = "Build-Name"
)

// What every build does. Latency is log-normal, so the slowest tenth takes about twice the median, or more.
const (
	usualFailing  = 0.001
	medianLatency = 20 * time.Millisecond
	latencySpread = 0.5
	// slowestTenth is where the last tenth of a standard normal distribution begins.
	slowestTenth = 1.2816
	// A new program is slow for a moment, as one with cold caches is.
	coldTime, coldFactor = 500 * time.Millisecond, 3
)

// A Behaviour is the whole of a build. Every build passes its health check.
type Behaviour struct {
	Name string
	// Failing, if it is not zero, replaces the usual share of requests that fail.
	Failing float64
	// SlowTail makes the slowest tenth of requests take twice as long.
	SlowTail bool
	// Region, if set, is the only one in which the build differs from the usual.
	Region string
}

// hostTraits returns a host's share of the requests, in no particular unit, and how many times slower than usual it is. One
// host in 18 gets ten times the requests, and one in six is up to three times slower.
func hostTraits(fleetSeed, host string) (weight, slowness float64) {
	hash := fnv.New64a()
	fmt.Fprint(hash, fleetSeed, " ", host)
	random := rand.New(rand.NewPCG(hash.Sum64(), 0))
	weight, slowness = 0.5+random.Float64(), 1
	if random.IntN(18) == 0 {
		weight *= 10
	}
	if random.IntN(6) == 0 {
		slowness = 1.5 + 1.5*random.Float64()
	}
	return weight, slowness
}

// ServeProgram does not return if this process was started as the service's program.
func ServeProgram() {
	if len(os.Args) != 3 || os.Args[1] != programCommand {
		return
	}
	var b Behaviour
	text, _ := os.ReadFile(behaviourFile)
	if err := json.Unmarshal(text, &b); err != nil {
		log.Fatal(err)
	}
	if b.Region != "" && b.Region != os.Getenv("FLEETWAVE_REGION") {
		b = Behaviour{Name: b.Name}
	}
	_, slowness := hostTraits(os.Args[2], os.Getenv("FLEETWAVE_HOST"))
	started := time.Now()

	mux := http.NewServeMux()
	mux.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		draw := rand.NormFloat64()
		latency := float64(medianLatency) * slowness * math.Exp(latencySpread*draw)
		if b.SlowTail && draw > slowestTenth {
			latency *= 2
		}
		if time.Since(started) < coldTime {
			latency *= coldFactor
		}
		time.Sleep(time.Duration(latency))
		w.Header().Set(nameHeader, b.Name)
		if rand.Float64() < max(b.Failing, usualFailing) {
			w.WriteHeader(http.StatusInternalServerError)
		}
	})
	log.Fatal(http.ListenAndServe("127.0.0.1:"+os.Getenv("PORT"), mux))
}
