package scale

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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

func (c *team) post(ctx context.Context, meeting int, column string, value []byte) error {
	return c.table.Apply(ctx, fmt.Appendf(nil, "%d/%04d", meeting, c.part), tern.Put(fleet.Family, []byte(column), 0, value))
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
	for ; err == nil; err = backoff.Sleep(ctx, c.pause()) {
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
