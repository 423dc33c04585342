package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"slices"
	"sync"
	"time"
)

// examples is how many violations of each kind are printed.
const examples = 10

var errViolation = errors.New("VIOLATION")

// A violation is a broken promise.
type violation struct{ kind, detail string }

func broken(kind, format string, args ...any) error {
	return &violation{kind, fmt.Sprintf(format, args...)}
}

func (v *violation) Error() string { return v.kind + ": " + v.detail }
func (v *violation) Unwrap() error { return errViolation }

// A verdict counts what was done, and what was wrong.
type verdict struct {
	mu     sync.Mutex
	counts map[string]int64
	wrong  map[string]int
}

func (v *verdict) count(what string, n int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.counts == nil {
		v.counts = map[string]int64{}
	}
	v.counts[what] += n
}

func (v *verdict) counted(what string) int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.counts[what]
}

// add reports whether err is a violation, and if so prints it at once.
func (v *verdict) add(err error) bool {
	found, ok := errors.AsType[*violation](err)
	if !ok {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.wrong == nil {
		v.wrong = map[string]int{}
	}
	if v.wrong[found.kind]++; v.wrong[found.kind] <= examples {
		log.Printf("%v at %v: %v", errViolation, now(), err)
	}
	return true
}

// judgeRead takes the error of a valid read, and reports whether it was about the rows.
func (v *verdict) judgeRead(table string, err error) bool {
	v.judgeError(err)
	return err != nil && v.add(fmt.Errorf("%s: %w", table, err))
}

func (v *verdict) violations() (n int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, some := range v.wrong {
		n += some
	}
	return n
}

func mean(of []int64) (sum int64) {
	for _, n := range of {
		sum += n
	}
	return sum / int64(max(1, len(of)))
}

func clock(at time.Duration) string { return origin.Add(at).UTC().Format("15:04:05.000") }

// report prints the verdict, and returns the exit status.
func (c *check) report(rates []int64) (int, error) {
	text, err := os.ReadFile(c.faults)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	faults, badLine := parseFaults(string(text))
	late := printTolls(blame(faults, c.waits.all()))
	for _, what := range slices.Sorted(maps.Keys(c.verdict.counts)) {
		fmt.Printf("%14d %s\n", c.verdict.counts[what], what)
	}
	slices.Sort(rates)
	fmt.Printf("seed %d, %d s, %d faults. Readings a second: %d asked, %d in the median second, %d on average, outages included.\n",
		c.seed, len(rates), len(faults), c.rate, rates[len(rates)/2], mean(rates))
	switch {
	case c.verdict.violations() > 0:
		fmt.Println("VERDICT: PROMISES BROKEN:", c.verdict.wrong)
		return 1, nil
	case late > 0:
		fmt.Printf("VERDICT: every answer was right, but a limit of time was passed in %d places.\n", late)
		return 2, errors.Join(err, badLine)
	}
	fmt.Println("VERDICT: every answer was right, and both limits of time held.")
	return 0, errors.Join(err, badLine)
}

// printTolls returns how many are over their limits.
func printTolls(tolls []*toll) (late int) {
	fmt.Printf("\nThe longest waits, in seconds:\n%-12s %-8s %7s %7s %7s %7s\n", "from", "limit", "row", "batch", "scan", ownDelay)
	worst := map[bool]*toll{true: {}, false: {}}
	for _, t := range tolls {
		mark := ""
		if t.overLimit() {
			mark = fmt.Sprintf("  OVER THE LIMIT from %s", clock(t.worst.began))
			late++
		}
		if t.ended > t.began || t.worst.length() > stallLimit/2 || t == tolls[0] {
			fmt.Printf("%s %-8s %7.2f %7.2f %7.2f %7.2f  %s%s\n", clock(t.began), t.cost,
				t.longest["row"].Seconds(), t.longest["batch"].Seconds(), t.longest["scan"].Seconds(), t.longest[ownDelay].Seconds(), t.what, mark)
		}
		if t.worst.length() > worst[t.cost == stall].worst.length() {
			worst[t.cost == stall] = t
		}
	}
	for i, t := range []*toll{worst[true], worst[false]} {
		if t.what != "" {
			fmt.Printf("The longest %s: %.2f s, of a %s from %s, in: %s\n",
				[]string{"stall", "outage"}[i], t.worst.length().Seconds(), t.worst.kind, clock(t.worst.began), t.what)
		}
	}
	return late
}
