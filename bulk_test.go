package tern

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// The time is fake, so the figures that this test logs hardly vary.
func TestASlowServerDelaysOnlyItsOwnRowsOfABulkWriter(t *testing.T) {
	for name, answerTime := range map[string]func(since time.Duration) time.Duration{
		"healthy":           func(time.Duration) time.Duration { return 2 * time.Millisecond },
		"answers in 200 ms": func(time.Duration) time.Duration { return 200 * time.Millisecond },
		"stalls for 900 ms": func(since time.Duration) time.Duration { return max(900*time.Millisecond-since, 2*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
				const rowsPerMillisecond, rows = 30, 30_000
				began := time.Now()
				c.Applied = func(addr string) error {
					if addr == "s0" {
						time.Sleep(answerTime(time.Since(began)))
					} else {
						time.Sleep(2 * time.Millisecond)
					}
					return nil
				}
				var mu sync.Mutex
				var delays []time.Duration // From when a row was due until a healthy server had it.
				c.Refuse = func(addr string, row []byte) error {
					due := time.Duration(binary.BigEndian.Uint32(row[1:])/rowsPerMillisecond) * time.Millisecond
					mu.Lock()
					defer mu.Unlock()
					if addr != "s0" {
						delays = append(delays, time.Since(began)-due)
					}
					return nil
				}
				w := table.NewBulkWriter(t.Context(), BulkOptions{})
				for i := range uint32(rows) {
					time.Sleep(time.Until(began.Add(time.Duration(i/rowsPerMillisecond) * time.Millisecond)))
					if err := w.Add(binary.BigEndian.AppendUint32([]byte{"ahp"[i%3]}, i), put("v")); err != nil {
						t.Fatal(err)
					}
				}
				if err := w.Close(); err != nil || len(delays) != rows*2/3 {
					t.Fatalf("the healthy servers got %d rows: %v", len(delays), err)
				}
				slices.Sort(delays)
				median, worst := delays[len(delays)/2], delays[len(delays)-1]
				t.Logf("rows of healthy servers waited %v at the median, and at worst %v", median, worst)
				if worst > 50*time.Millisecond {
					t.Error("they waited for the slow server")
				}
			})
		})
	}
}

func TestAServerThatStandsStillLeavesRoomInABulkWriter(t *testing.T) {
	inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
		if err := table.Apply(t.Context(), []byte("a"), put("so that the tablets are known")); err != nil {
			t.Fatal(err)
		}
		resume := make(chan struct{})
		c.Applied = func(addr string) error {
			if addr == "s0" {
				<-resume
			}
			return nil
		}
		const rows, maxKiB = 2000, 256
		w := table.NewBulkWriter(t.Context(), BulkOptions{MaxBytes: maxKiB << 10})
		var slow, healthy atomic.Int64
		var adders sync.WaitGroup
		for prefix, taken := range map[string]*atomic.Int64{"b": &slow, "z": &healthy} {
			adders.Go(func() {
				for taken.Load() < rows && w.Add(fmt.Append(nil, prefix, taken.Load()), put(strings.Repeat("v", 1<<10))) == nil {
					taken.Add(1)
				}
			})
		}
		if time.Sleep(10 * time.Second); healthy.Load() != rows || slow.Load() > maxKiB/2 {
			t.Errorf("it took %d KiB for the healthy server, and %d for the slow one", healthy.Load(), slow.Load())
		}
		close(resume)
		adders.Wait()
		if err := w.Close(); err != nil || slow.Load() != rows {
			t.Errorf("it took %d rows, and ended with %v", slow.Load(), err)
		}
	})
}

// Calls take random times to arrive, so a write that was sent too early would overtake another.
func TestBulkWriterKeepsRowsInOrderWhileCallsOvertakeEachOther(t *testing.T) {
	inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
		var mu sync.Mutex
		source := testkit.Rand(t)
		random := func(n int) int {
			mu.Lock()
			defer mu.Unlock()
			return source.IntN(n)
		}
		c.Refuse = func(_ string, row []byte) error {
			switch random(100) {
			case 0:
				c.Split(string(row[:1]), wiretest.Servers[random(len(wiretest.Servers))])
			case 1:
				c.Merge(string(row[:1]))
			case 2:
				return errs.New(errs.Busy, "not now")
			case 3, 4:
				time.Sleep(time.Duration(random(20)) * time.Millisecond)
			}
			return nil
		}
		w := table.NewBulkWriter(t.Context(), BulkOptions{MaxBytes: 256 << 10})
		want := map[string][]string{}
		for i := range 10_000 {
			row := fmt.Sprintf("%c%d", 'a'+random(26), random(1+random(100)))
			want[row] = append(want[row], fmt.Sprint(i))
			if err := w.Add([]byte(row), put(fmt.Sprint(i))); err != nil {
				t.Fatal(err)
			}
			if random(20) == 0 {
				time.Sleep(time.Millisecond)
			}
		}
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
		for row, values := range want {
			if got := c.Values(row); !slices.Equal(got, values) {
				t.Fatalf("row %s has %v, want %v", row, got, values)
			}
		}
	})
}

func TestABulkWriterTellsOfEachWriteByItsNumber(t *testing.T) {
	inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
		r, rows := testkit.Rand(t), make([]string, 3000)
		for i := range rows {
			rows[i] = fmt.Sprint("ahp"[r.IntN(3):][:1], r.IntN(20))
		}
		c.Refuse = func(_ string, row []byte) error {
			if row[1] == '7' {
				return errs.New(errs.Invalid, "no sevens")
			}
			return nil
		}
		told, last := 0, map[string]int{}
		w := table.NewBulkWriter(t.Context(), BulkOptions{MaxBytes: 64 << 10, OnDone: func(number int, err error) {
			row := rows[number]
			stored := slices.Contains(c.Values(row), fmt.Sprint(number))
			if before, had := last[row]; had && before >= number || stored != (err == nil) || stored == (row[1] == '7') {
				t.Errorf("write %d, to row %s, came after %d, with %v", number, row, before, err)
			}
			told, last[row] = told+1, number
		}})
		for i, row := range rows {
			testkit.Check(t, w.Add([]byte(row), put(fmt.Sprint(i))))
		}
		_ = w.Close()
		testkit.Equal(t, "the writes told of", told, len(rows))
	})
}
