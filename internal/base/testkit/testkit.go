// Package testkit is what tests of any package need: to stop at an error, to repeat a
// random run, to rewrite a golden file, to have a port to itself, and to run a program.
package testkit

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"testing"
)

// Check ends the test if there is an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Equal fails the test unless got is want, and lets it go on.
func Equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s:\n got %v\nwant %v", what, got, want)
	}
}

// Rewrite is the flag -rewrite.
var Rewrite = flag.Bool("rewrite", false, "write the golden files anew")

// Golden returns what a golden file holds. With -rewrite, that is first replaced by current.
func Golden(t testing.TB, path string, current []byte) []byte {
	t.Helper()
	if *Rewrite {
		Check(t, os.WriteFile(path, current, 0o644))
	}
	stored, err := os.ReadFile(path)
	Check(t, err)
	return stored
}

// FirstSeed returns TERN_SEED, or 1 if that is not set. So no test draws a seed of its own, and ".ci/run search" varies them all.
func FirstSeed() uint64 {
	seed, err := strconv.ParseUint(cmp.Or(os.Getenv("TERN_SEED"), "1"), 10, 64)
	if err != nil {
		panic("TERN_SEED must be a whole number: " + err.Error())
	}
	return seed
}

// Seed returns FirstSeed, and logs how to get the same again.
func Seed(t testing.TB) uint64 {
	t.Logf("repeat with TERN_SEED=%d", FirstSeed())
	return FirstSeed()
}

// Rand returns random numbers from a Seed.
func Rand(t testing.TB) *rand.Rand { return rand.New(rand.NewPCG(Seed(t), 0)) }

// Dice takes the place of math/rand's own functions, which draw a new seed. It is safe for concurrent use.
var Dice = rand.New(&lockedSource{source: rand.NewPCG(FirstSeed(), 1)})

// N is rand.N, by Dice.
func N[Int ~int | ~int64](n Int) Int { return Int(Dice.Int64N(int64(n))) }

type lockedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}

// OwnCores marks a test whose limits hold only if nothing keeps it from its cores. It does nothing itself:
// .ci/run finds it in the test's own body, and runs no other test with a real clock on the same cores.
func OwnCores(testing.TB) {}
