package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/terntables/tern"
)

// This file has cells that are overwritten and then expire. Each row of "drafts" gets a draft, and after a flush its final value
// with the same timestamp. A compaction that drops the expired final value must not lay the draft bare, whatever the time is later taken to be.
const draftsTable = "drafts"

type draft struct {
	stamp    time.Duration
	replaced time.Duration // When the final value was acknowledged, or never.
}

// judge takes the value that a read found, or "".
func (d draft) judge(row, saw string, began, ended time.Duration) *violation {
	detail := fmt.Sprintf("%s %s, with the timestamp %s, was overwritten by %s, and a read from %s found {%s}", draftsTable, row, clock(d.stamp), clock(d.replaced), clock(began), saw)
	switch {
	case d.replaced > began || saw == "final":
		return nil
	case saw != "":
		return &violation{p(74, 18), ended, detail}
	case d.stamp+shortAge-earlyBy > ended:
		return &violation{p(1, 3, 34), ended, detail}
	}
	return nil
}

func overwriteDrafts(running context.Context) {
	var mu sync.Mutex
	drafts := map[string]draft{}
	put := func(row string, d draft, value string) bool {
		told := fateOf("Apply", call("Apply", 5*time.Second, func(ctx context.Context) error {
			return anyClient().Table(draftsTable).Apply(ctx, []byte(row), tern.Put("r", nil, stampOf(d.stamp), valueOf(value)))
		}))
		record("draft", []any{row, clock(d.stamp), value, told})
		return told == acked
	}
	write := func() {
		row, d := fmt.Sprint(serial.Add(1)), draft{now().Truncate(time.Millisecond), never}
		if !put(row, d, "draft") {
			return
		}
		_ = call("Flush", 5*time.Second, func(ctx context.Context) error { return anyClient().Flush(ctx, draftsTable) }) // It only makes the case likelier.
		if put(row, d, "final") {
			d.replaced = now()
			mu.Lock()
			defer mu.Unlock()
			drafts[row] = d
		}
	}
	read := func() {
		ctx, cancel := limited(patience)
		defer cancel()
		began, saw := now(), map[string]string{}
		found, err := scan(ctx, anyClient().Table(draftsTable), tern.All())
		if blameless("a scan of "+draftsTable, err); err != nil {
			return
		}
		for _, row := range found {
			for _, c := range row.cells {
				saw[row.key] += c.Value
			}
		}
		mu.Lock()
		defer mu.Unlock()
		for row, d := range drafts {
			if v := d.judge(row, saw[row], began, now()); v != nil {
				report(*v)
				delete(drafts, row)
			}
		}
		count("whole tables read: " + draftsTable)
	}
	together(2, func(i int) {
		for rest(running, time.Second) {
			[]func(){write, read}[i]()
		}
	})
}
