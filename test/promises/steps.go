package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/terntables/tern"
)

// This file shows a tablet whose rows are of different moments. One writer gives each step the next row in turn, and its number for a timestamp.
// So the tablet always has the last steps. It is too small and too calm to be split.
const (
	stepsTable = "steps"
	stepRows   = 8
)

func writeSteps(running context.Context) {
	for step := 1; rest(running, 50*time.Millisecond); step++ {
		insist("writing "+stepsTable, func() error {
			ctx, cancel := limited(patience)
			defer cancel()
			return anyClient().Table(stepsTable).Apply(ctx, fmt.Append(nil, step%stepRows), tern.Put("f", nil, tern.Timestamp(step), nil))
		})
	}
}

// auditSteps takes a table that was restored from that one.
func auditSteps(c *tern.Client, table string) error {
	ctx, cancel := limited(patience)
	defer cancel()
	var steps []tern.Timestamp
	for row, err := range c.Table(table).Scan(ctx, tern.All()) {
		if err != nil {
			return err
		}
		steps = append(steps, row.Cells[0].Timestamp)
	}
	if count("whole tablets of points", 92); !areOfOneMoment(steps) {
		broken(92, "the tablet of %s never had the steps %d", table, steps)
	}
	return nil
}

// areOfOneMoment takes each row's newest step.
func areOfOneMoment(steps []tern.Timestamp) bool {
	if len(steps) == 0 {
		return true
	}
	last := int(slices.Max(steps))
	return len(steps) == min(last, stepRows) && int(slices.Min(steps)) == last-len(steps)+1
}
