package scale

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/base/backoff"
)

const (
	// meetEvery is how often a generator that waits for the others looks for them.
	meetEvery = 100 * time.Millisecond
	// meetTimeout is how long it does, which may be for a person to kill something.
	meetTimeout = 30 * time.Minute
	// Each generator shows every beatEvery that it lives. One whose beats have stood still for deadAfter, while they could be read, has died.
	beatEvery = 5 * time.Second
	deadAfter = 3 * time.Minute
	beatsKey  = "alive"
	// failedColumn has the error of a generator that has given up.
	failedColumn = "failed"
)

var errOtherFailed = errors.New("another load generator has failed")

// team is the load generators of one run, which may be on different machines. They
// all go through the same steps, and wait for each other in a table of the cluster.
type team struct {
	part, parts int
	table       *tern.Table
	meetings    int // So far.
	say         func(format string, args ...any)
}

// leads reports whether this generator does what only one need do.
func (c *team) leads() bool { return c.part == 0 }

// share returns this generator's part [from, to) of n things.
func (c *team) share(n int) (from, to int) { return n * c.part / c.parts, n * (c.part + 1) / c.parts }

// perWriter returns among how many generators each of the fleet's writers is divided.
func (c *team) perWriter() int { return max(c.parts/fleet.Writers, 1) }

// writes reports whether a device is this generator's.
func (c *team) writes(d fleet.Device) bool {
	return (d.Writer()+d.ID%c.perWriter()*fleet.Writers)%c.parts == c.part
}

// pause is how long a generator waits between two looks for the others. Together they look no more often than 16 would.
func (c *team) pause() time.Duration { return meetEvery * time.Duration(c.perWriter()) }

func (c *team) post(ctx context.Context, meeting any, column string, value []byte) error {
	return c.table.Apply(ctx, fmt.Appendf(nil, "%v/%04d", meeting, c.part), tern.Put(fleet.Family, []byte(column), 0, value))
}

// resign tells the others why this generator will not come, at the meeting where they are or at the next.
func (c *team) resign(ctx context.Context, cause error) {
	if c.parts == 1 || errors.Is(cause, errOtherFailed) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pulseTimeout)
	defer cancel()
	for _, meeting := range []int{c.meetings, c.meetings + 1} {
		_ = c.post(ctx, meeting, failedColumn, fmt.Appendf(nil, "part %d: %v", c.part, cause)) // Or else they wait in vain.
	}
}

// beat shows that this generator lives, until ctx ends.
func (c *team) beat(ctx context.Context) {
	for n := 0; c.parts > 1 && backoff.Sleep(ctx, beatEvery) == nil; n++ {
		call, cancel := context.WithTimeout(ctx, deadAfter/4)
		_ = c.post(call, beatsKey, "", strconv.AppendInt(nil, int64(n), 10)) // The next may get through.
		cancel()
	}
}

// deathWatch follows the generators' beats during one meeting.
type deathWatch struct {
	looked time.Time
	beats  []string        // The latest of each.
	still  []time.Duration // For how long that has been seen.
}

// note returns the generator whose beats have stood still for longest, and for how long. A time in which the cluster was down counts for little.
func (w *deathWatch) note(now time.Time, beats []string) (part int, still time.Duration) {
	if w.beats == nil {
		w.beats, w.still = beats, make([]time.Duration, len(beats))
	}
	for i, beat := range beats {
		if w.still[i] += min(now.Sub(w.looked), 2*beatEvery); beat != w.beats[i] || beat == "" { // One that has yet to start is waited for.
			w.still[i] = 0
		}
	}
	w.looked, w.beats, still = now, beats, slices.Max(w.still)
	return slices.Index(w.still, still), still
}

func (c *team) lookForDeaths(ctx context.Context, w *deathWatch) error {
	if c.parts == 1 || time.Since(w.looked) < beatEvery {
		return nil
	}
	beats := make([]string, c.parts)
	for row, err := range c.table.Scan(ctx, tern.Prefix([]byte(beatsKey+"/"))) {
		if err != nil {
			return nil //nolint:nilerr // As for the meeting's rows.
		}
		if part, _ := strconv.Atoi(string(row.Key[len(beatsKey)+1:])); part < c.parts {
			beats[part] = string(row.Cells[0].Value)
		}
	}
	part, still := w.note(time.Now(), beats)
	if still >= deadAfter && part != c.part {
		return fmt.Errorf("%w: part %d has shown no sign of life for %v", errOtherFailed, part, deadAfter)
	} else if still >= 4*beatEvery {
		c.say("waiting: part %d has shown no sign of life for %v", part, still.Round(time.Second))
	}
	return nil
}

// meet waits until every generator has come this far, and returns what each brought.
func meet[T any](ctx context.Context, c *team, mine T) (all []T, err error) {
	ctx, cancel := context.WithTimeout(ctx, meetTimeout)
	defer cancel()
	value, err := json.Marshal(mine)
	if err != nil {
		return nil, err
	}
	c.meetings++
	// The table may not have been made yet, or its server may just have been killed.
	err = backoff.Until(ctx, func() error { return c.post(ctx, c.meetings, "", value) })
	watch := deathWatch{looked: time.Now()}
	for ; err == nil; err = backoff.Sleep(ctx, c.pause()) {
		if err := c.lookForDeaths(ctx, &watch); err != nil {
			return nil, err
		}
		all = nil
		for row, failure := range c.table.Scan(ctx, tern.Prefix(fmt.Appendf(nil, "%d/", c.meetings))) {
			if failure != nil {
				break // The cluster may be down or overloaded.
			}
			var one T
			if last := row.Cells[len(row.Cells)-1]; string(last.Qualifier) == failedColumn {
				return nil, fmt.Errorf("%w: %s", errOtherFailed, last.Value)
			} else if err := json.Unmarshal(last.Value, &one); err != nil {
				return nil, err
			}
			all = append(all, one)
		}
		if len(all) == c.parts {
			break
		}
	}
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("not all %d load generators came: see what the others printed: %w", c.parts, err)
	}
	return all, err
}
