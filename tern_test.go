package tern

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// inFake runs a test in fake time, on a table with tablets from "", "h" and "p".
func inFake(t *testing.T, test func(*testing.T, *wiretest.Cluster, *Table)) {
	synctest.Test(t, func(t *testing.T) {
		c := wiretest.Start(t, "h", "p")
		defer time.Sleep(time.Minute) // For probes and look-ups to run out.
		test(t, c, &Table{client.New(c.Pool, []string{wiretest.Master}).Table(wiretest.Table)})
	})
}

func text(row Row) string {
	s := string(row.Key) + ":"
	for _, c := range row.Cells {
		s += string(c.Value)
	}
	return s
}

func rowsOfBlocks(t *testing.T, table *Table) (rows []string) {
	for b, err := range table.ScanBlocks(t.Context(), All()) {
		if err != nil {
			t.Fatal(err)
		}
		for i := 0; i < b.Len(); {
			row := Row{Key: b.Key(i)}
			for end := b.RowEnd(i); i < end; i++ {
				c := b.Cell(i)
				if c.Family != "f" || c.Timestamp != b.Timestamp(i) || string(c.Value) != string(b.Value(i)) {
					t.Fatalf("cell %d is %+v, but has the value %q", i, c, b.Value(i))
				}
				row.Cells = append(row.Cells, c)
			}
			rows = append(rows, text(row))
		}
	}
	return rows
}

func put(value string) Mutation { return Put("f", nil, 0, []byte(value)) }

func TestScansGiveWholeRowsHoweverTheAnswerIsCutOrBroken(t *testing.T) {
	inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
		want := []string{"a:1", "b:12345", "c:1", "d:12", "i:1234", "j:1", "z:123"}
		for _, row := range want {
			c.Set(row[:1], strings.Split(row[2:], "")...)
		}
		var countdown atomic.Int64
		c.Sending = func(string, *wire.Chunk) error { return map[int64]error{0: wiretest.ErrSever}[countdown.Add(-1)] }
		for c.ChunkCells = 1; c.ChunkCells < 10; c.ChunkCells++ {
			for nth := range int64(22) {
				countdown.Store(nth)
				var rows, cells []string
				for row, err := range table.Scan(t.Context(), All()) {
					if err != nil {
						t.Fatal(err)
					}
					rows = append(rows, text(row))
				}
				countdown.Store(nth)
				for c, err := range table.ScanCells(t.Context(), All()) {
					switch last := len(cells) - 1; {
					case errors.Is(err, ErrRowRestarted):
						cells = cells[:last]
					case err != nil:
						t.Fatal(err)
					case last >= 0 && cells[last][:1] == string(c.Key):
						cells[last] += string(c.Value)
					default:
						cells = append(cells, string(c.Key)+":"+string(c.Value))
					}
				}
				countdown.Store(nth)
				if blocks := rowsOfBlocks(t, table); !slices.Equal(rows, want) || !slices.Equal(cells, want) || !slices.Equal(blocks, want) {
					t.Fatalf("chunks of %d, breaking at %d: got %v, %v and %v", c.ChunkCells, nth, rows, cells, blocks)
				}
			}
		}
	})
}

func TestRowSets(t *testing.T) {
	inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
		c.Set("a", "1")
		c.Set("q", "2")
		for _, rows := range []RowSet{{}, Keys(), Union(), Range([]byte("a"), []byte("a"))} {
			for row, err := range table.Scan(t.Context(), rows) {
				t.Errorf("an empty set gave %v, %v", row, err)
			}
		}
		var err error
		for _, err = range table.Scan(t.Context(), Range([]byte("z"), []byte("a"))) {
			break
		}
		if !errors.Is(err, ErrInvalid) {
			t.Errorf("an inverted range gave %v", err)
		}
		for row, err := range table.Scan(t.Context(), All()) {
			if err != nil || text(row) != "a:1" {
				t.Errorf("the first row is %v, %v", row, err)
			}
			break // The runtime panics if the scan goes on.
		}
		var stats ReadStats
		rows, err := table.GetMany(t.Context(), [][]byte{[]byte("q"), []byte("b"), []byte("a"), []byte("q")}, WithStats(&stats))
		if err != nil || text(rows[0])+text(rows[1])+text(rows[2])+text(rows[3]) != "q:2b:a:1q:2" || stats.Files != 2 {
			t.Errorf("got %v, %v, %+v", rows, err, stats)
		}
	})
}

func TestABatchIsRefusedOnlyIfAllOfItIs(t *testing.T) {
	inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
		c.Applied = func(addr string) error { return map[string]error{"s0": wiretest.ErrSever}[addr] }
		c.Refuse = func(addr string, _ []byte) error {
			return map[string]error{"s1": errs.New(errs.NotFound, "no family")}[addr]
		}
		for rows, want := range map[string][]error{
			"z": nil, "h": {ErrRefused, ErrNotFound}, "hz": {ErrNotFound}, "a": {ErrUnknown}, "ah": {ErrUnknown, ErrNotFound},
		} {
			var b Batch
			for _, row := range rows {
				b.Add([]byte{byte(row)}, put("v"))
			}
			err := table.Write(t.Context(), &b)
			for _, kind := range []error{ErrRefused, ErrUnknown, ErrNotFound, ErrUnavailable} {
				if errors.Is(err, kind) != slices.Contains(want, kind) {
					t.Errorf("rows %q gave %v, which is wrong about being %q", rows, err, kind)
				}
			}
		}
	})
}

func TestBulkWriterKeepsEachRowInOrder(t *testing.T) {
	inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
		var n atomic.Int64
		c.Refuse = func(_ string, row []byte) error {
			if i := n.Add(1); i%5 == 0 {
				c.Split(string(row), wiretest.Servers[i%3])
				return errs.New(errs.NotServing, "it has just moved")
			}
			return nil
		}
		w := table.NewBulkWriter(t.Context(), BulkOptions{MaxBytes: 8 << 10})
		var want []string
		for i := range 300 {
			want = append(want, fmt.Sprint(i))
		}
		var adders sync.WaitGroup
		for row := byte('a'); row <= 'z'; row++ {
			adders.Go(func() {
				for _, value := range want {
					if err := w.Add([]byte{row}, put(value)); err != nil {
						t.Error(err)
					}
				}
				if err := w.Flush(); err != nil || !slices.Equal(c.Values(string(row)), want) {
					t.Errorf("row %c has %v: %v", row, c.Values(string(row)), err)
				}
			})
		}
		adders.Wait()
		if err := w.Close(); err != nil || !errors.Is(w.Add([]byte("a"), put("late")), ErrRefused) {
			t.Errorf("closing gave %v, or a write was taken after it", err)
		}
	})
}

func TestBulkWriterSendsWithoutBeingFlushed(t *testing.T) {
	inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
		w := table.NewBulkWriter(t.Context(), BulkOptions{})
		err := w.Add([]byte("a"), put("v"))
		if time.Sleep(time.Second); len(c.Values("a")) != 1 {
			t.Error("the write is still held")
		}
		if err := errors.Join(err, w.Close()); err != nil {
			t.Error(err)
		}
	})
}

func TestBulkWriterHoldsLittleAndAccountsForAll(t *testing.T) {
	inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
		c.Refuse = func(string, []byte) error { return errs.New(errs.Busy, "never") }
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		taken, failed := 0, 0
		w := table.NewBulkWriter(ctx, BulkOptions{MaxBytes: 1 << 20, OnFailure: func([]byte, error) { failed++ }})
		for taken < 2000 && w.Add(fmt.Append(nil, taken), put(strings.Repeat("v", 1<<10))) == nil {
			taken++
		}
		if err := w.Close(); !errors.Is(err, ErrRefused) || taken > 1100 || failed != taken {
			t.Errorf("took %d KiB, reported %d, and ended with %v", taken, failed, err)
		}
	})
}

func TestBulkWriterResendsOnlyWhenAsked(t *testing.T) {
	for name, test := range map[string]struct {
		atLeastOnce bool
		thereafter  error
		values      string
		err         error
	}{
		"not asked":         {false, nil, "012", ErrUnknown},
		"asked":             {true, nil, "01212", nil},
		"refused next time": {true, errs.New(errs.NotFound, "the family has gone"), "012", ErrUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
				var lost atomic.Bool
				c.Refuse = func(string, []byte) error { return map[bool]error{true: test.thereafter}[lost.Load()] }
				c.Applied = func(string) error {
					if len(c.Values("a")) == 1 { // The next two writes wait for this one, and so share a call.
						time.Sleep(time.Second / 2)
						return nil
					}
					return map[bool]error{false: wiretest.ErrSever}[lost.Swap(true)]
				}
				w := table.NewBulkWriter(t.Context(), BulkOptions{AtLeastOnce: test.atLeastOnce})
				err := w.Add([]byte("a"), put("0"))
				synctest.Wait()
				err = errors.Join(err, w.Add([]byte("a"), put("1")), w.Add([]byte("a"), put("2")), w.Close())
				if got := strings.Join(c.Values("a"), ""); got != test.values || !errors.Is(err, test.err) || errors.Is(err, ErrRefused) {
					t.Errorf("the row has %q, and the error is %v", got, err)
				}
			})
		})
	}
}

func TestAResentWriteDoesNotOvertakeALaterOne(t *testing.T) {
	inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
		var lost atomic.Bool
		c.Applied = func(string) error { return map[bool]error{false: wiretest.ErrSever}[lost.Swap(true)] }
		w := table.NewBulkWriter(t.Context(), BulkOptions{MaxBytes: 1 << 30, AtLeastOnce: true})
		fillsARequest := put(strings.Repeat("1", 5<<20))
		err := errors.Join(w.Add([]byte("a"), fillsARequest), w.Add([]byte("a"), put("2")), w.Close())
		if got := c.Values("a"); err != nil || len(got) != 3 || got[1] != got[0] || got[2] != "2" {
			t.Errorf("the row has %.1q, and the error is %v", got, err)
		}
	})
}

// Two writes to a row share a batch, but need two calls. The first call's answer is lost, and the second is acknowledged.
func TestAResentWriteDoesNotOvertakeALaterOneOfItsBatch(t *testing.T) {
	inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
		var lost atomic.Bool
		c.Applied = func(string) error {
			if len(c.Values("a")) == 1 { // The next two writes wait for this one, and so share a batch.
				time.Sleep(time.Second / 2)
				return nil
			}
			return map[bool]error{false: wiretest.ErrSever}[lost.Swap(true)]
		}
		w := table.NewBulkWriter(t.Context(), BulkOptions{MaxBytes: 1 << 30, AtLeastOnce: true})
		err := w.Add([]byte("a"), put("0"))
		synctest.Wait()
		fillsARequest := strings.Repeat("2", 5<<20)
		err = errors.Join(err, w.Add([]byte("a"), put("1")), w.Add([]byte("a"), put(fillsARequest)), w.Close())
		want := []string{"0", "1", fillsARequest, "1", fillsARequest}
		if got := c.Values("a"); err != nil || !slices.Equal(got, want) {
			t.Errorf("the row has %.1q, and the error is %v", got, err)
		}
	})
}

// The cells are all alike, and so take no memory. Of others, those past 4 GiB would be garbled.
func TestWhatIsTooLargeToHoldIsRefused(t *testing.T) {
	var b Batch
	for value := make([]byte, 1<<20); b.Size() < 1<<30; {
		b.Put([]byte("row"), "f", nil, 0, value)
	}
	gibibyte := block.Span{Block: &b.cells, To: b.Len()}
	sink := &rowSink{}
	for i := range 5 {
		if err := sink.Cells(gibibyte); errs.Is(err, errs.Precondition) != (i >= 3) {
			t.Errorf("a row of %d GiB: %v", i+1, err)
		}
	}
	inFake(t, func(t *testing.T, _ *wiretest.Cluster, table *Table) {
		huge := Batch{cells: sink.held, entries: []int{1}}
		if err := table.Write(t.Context(), &huge); !errors.Is(err, ErrInvalid) {
			t.Errorf("a batch of 5 GiB: %v", err)
		}
	})
}

func TestBugALongKeyCountsOnceForEachCellOfAWrite(t *testing.T) {
	inFake(t, func(t *testing.T, _ *wiretest.Cluster, table *Table) {
		var puts []Mutation
		for i := range 70_000 {
			puts = append(puts, Put("f", fmt.Append(nil, i), 0, nil))
		}
		if err := table.Apply(t.Context(), []byte(strings.Repeat("k", 4096)), puts...); err != nil {
			testkit.KnownBug(t, 1140)("a write of about 1 MB is refused: %.100s", strings.ReplaceAll(err.Error(), "k", ""))
		}
	})
}
