package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern"
)

// This file keeps filling a table to its size limit, reading it, and dropping its rows.
const (
	cappedTable = "capped"
	cappedRows  = 64   // Of 4 KiB each, which reach the limit.
	aMinuteOf   = 1200 // Writes, 50 ms apart. A limit has that many answers in which to begin or end.
)

func startQuota() (finish func()) {
	if !*quotas {
		return func() {}
	}
	must(101, "table", "create", cappedTable, "r")
	must(101, "table", "alter", cappedTable, "--max-bytes", fmt.Sprint(4*cappedRows, "KiB"))
	running, stop := context.WithCancel(context.Background())
	var filler sync.WaitGroup
	filler.Go(func() {
		for running.Err() == nil {
			told := fillCapped(running)
			insist("reading "+cappedTable, func() error { return auditCapped(told) })
			administer("emptying "+cappedTable, nil, func(ctx context.Context, c *tern.Client) error { return c.DropRows(ctx, cappedTable, tern.All()) })
		}
	})
	return func() { stop(); filler.Wait() }
}

// fillCapped writes until the emptied table has taken a row, and is then full.
func fillCapped(running context.Context) map[string]fate {
	told, taken, full := map[string]fate{}, 0, 0
	for rest(running, 50*time.Millisecond) {
		key, noise := fmt.Sprint(serial.Add(1)), make([]byte, 4<<10)
		_, _ = rand.Read(noise) // It never fails.
		err := call("Apply", someLimit(), func(ctx context.Context) error {
			return anyClient().Table(cappedTable).Apply(ctx, []byte(key), tern.Put("r", nil, 1000, noise))
		})
		told[key] = fateOf("Apply", err, tern.ErrPrecondition)
		record("capped", []any{key, told[key], text(err)})
		switch {
		case err == nil:
			taken++
		case !errors.Is(err, tern.ErrPrecondition):
		case !strings.Contains(err.Error(), "size limit"):
			broken(101, "a write to %s was told: %v", cappedTable, err)
		case taken > 0:
			count("times that a table was full", 101)
			return told
		default:
			full++
		}
		if taken > cappedRows+aMinuteOf || full > aMinuteOf {
			broken(101, "since it was emptied, %s has been full for %d writes and has taken %d", cappedTable, full, taken)
			break
		}
	}
	return told
}

func auditCapped(told map[string]fate) error {
	ctx, cancel := limited(patience)
	defer cancel()
	saw := map[string]bool{}
	for row, err := range anyClient().Table(cappedTable).Scan(ctx, tern.All()) {
		if blameless("a scan of "+cappedTable, err); err != nil {
			return err
		}
		saw[string(row.Key)] = true
	}
	if v := judgeCapped(told, saw); v != nil {
		report(*v)
	}
	return nil
}

func judgeCapped(told map[string]fate, saw map[string]bool) *violation {
	for key, f := range told {
		if f == acked && !saw[key] {
			return &violation{p(1, 101), now(), cappedTable + " lacks the acknowledged row " + key}
		} else if f == refused && saw[key] {
			return &violation{p(12, 101), now(), cappedTable + " has the refused row " + key}
		}
	}
	for key := range saw {
		if told[key] == pending {
			return &violation{p(26, 101), now(), cappedTable + " has the row " + key + " from before its last drop"}
		}
	}
	return nil
}
