package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

var (
	runs        = flag.Int("runs", 0, "the budget of random trials, with none of TestEveryStep's fixed blows, and exactly so many of TestSchedules")
	fixedBudget = flag.Int("budget", defaultBudget, "the budget of random trials, of which each test takes its share")
	shard       = flag.Int("shard", 0, "run only this part of each test's seeds or blows, from 0")
	shards      = flag.Int("shards", 1, "the number of parts for -shard")
)

const (
	defaultBudget = 128
	// A trial is far dearer under the race detector, and -short asks for as much less.
	slowdown = 8
)

// budget returns how many trials a test that has no end of them should run.
func budget() int {
	if *runs > 0 {
		return *runs
	}
	if hurried() {
		return max(*fixedBudget/slowdown, 1)
	}
	return *fixedBudget
}

// someSeed returns the first seed of every test, and whether TERN_SEED has given it.
func someSeed() (seed uint64, given bool) { return testkit.FirstSeed(), os.Getenv("TERN_SEED") != "" }

// namedSubtest returns the end of -run, if that names one subtest of t as repetition does.
func namedSubtest(t *testing.T) (name string, named bool) {
	levels := strings.Split(flag.Lookup("test.run").Value.String(), "/")
	depth := strings.Count(t.Name(), "/") + 1
	if depth >= len(levels) {
		return "", false
	}
	name, begins := strings.CutPrefix(levels[depth], "^")
	name, ends := strings.CutSuffix(name, "$")
	return name, begins && ends
}

// withSeeds runs a subtest for each of so many seeds, or for the one that -run names.
func withSeeds(t *testing.T, count int, run func(t *testing.T, seed uint64, happened *tally)) *tally {
	var seeds []uint64
	for i := range max(count, 1) {
		seeds = append(seeds, testkit.FirstSeed()+uint64(i))
	}
	seeds = ownShard(seeds)
	if name, named := namedSubtest(t); named {
		if seed, err := strconv.ParseUint(name, 10, 64); err == nil {
			seeds = []uint64{seed}
		}
	}
	happened := new(tally)
	t.Cleanup(func() { t.Logf("in %d schedules:\n%v", len(seeds), happened) })
	for _, seed := range seeds {
		inParallel(t, fmt.Sprint(seed), func(t *testing.T) { run(t, seed, happened) })
	}
	return happened
}

// withSomeSeeds runs a trial for each share of the budget, and then requires that some things have happened in one or another.
func withSomeSeeds(t *testing.T, share int, run func(t *testing.T, seed uint64, happened *tally), required ...string) {
	happened := withSeeds(t, runsOr(max(budget()/share, 2)), run)
	t.Cleanup(func() {
		for _, what := range required {
			if _, named := namedSubtest(t); happened.counts[what] == 0 && !t.Failed() && !named {
				t.Errorf("no schedule had %s", what)
			}
		}
	})
}

// runsOr returns -runs if that is given.
func runsOr(count int) int {
	if *runs > 0 {
		return *runs
	}
	return count
}

func ownShard[T any](trials []T) (own []T) {
	for i := *shard; i < len(trials); i += *shards {
		own = append(own, trials[i])
	}
	return own
}

// seedFrom hashes its arguments.
func seedFrom(parts ...any) uint64 {
	sum := sha256.Sum256(fmt.Appendln(nil, parts...))
	return binary.BigEndian.Uint64(sum[:])
}

// diceOf returns random numbers for use outside a trial. They depend only on the first seed and the name of the test.
func diceOf(t *testing.T) *rand.Rand {
	return rand.New(rand.NewPCG(testkit.FirstSeed(), seedFrom(t.Name())))
}

// trialsBegun has a count for each *testing.T.
var trialsBegun sync.Map

// runtimeSeed differs between tests, and between the trials of one, even where their settings have the same seed.
func runtimeSeed(t *testing.T, s setting) uint64 {
	count, _ := trialsBegun.LoadOrStore(t, new(int))
	*count.(*int)++
	return seedFrom(t.Name(), s.seed, *count.(*int))
}

// runPattern returns the -run that selects just one test.
func runPattern(name string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
}

// repetition returns the command that runs a test again: exactly on the seeded runtime, and similarly on the stock one.
func repetition(t *testing.T) string {
	flags := "-count 100 -failfast"
	if world.Seeded() {
		flags = `-overlay "$(go run ./test/sim/overlay)"`
	}
	if racing() {
		flags += " -race"
	}
	if testing.Short() {
		flags += " -short"
	}
	return fmt.Sprintf("TERN_SEED=%d TERN_SLOW=1 go test %s ./test/sim -run '%s'", testkit.FirstSeed(), flags, strings.ReplaceAll(runPattern(t.Name()), "'", "."))
}
