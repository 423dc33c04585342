package clustertest_test

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/test/clustertest"
)

func TestIncrementsAndPlainWritesToOneRowAreSerial(t *testing.T) {
	r := start(t, tiny)
	table, row := r.create("t"), key(1)
	const workers, each = 4, 160
	var sums sync.Map
	var running sync.WaitGroup
	var left atomic.Int32
	work := func(f func(i int) error) {
		left.Add(1)
		running.Go(func() {
			defer left.Add(-1)
			for i := range each {
				if err := f(i); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for w := range workers {
		work(func(int) error {
			sum, err := table.Increment(r.ctx, row, "f", []byte("n"), 1)
			if _, twice := sums.LoadOrStore(sum, nil); err == nil && twice {
				return fmt.Errorf("two increments gave %d", sum)
			}
			return err
		})
		work(func(i int) error {
			value := fmt.Append(nil, w, i)
			if err := table.Apply(r.ctx, row, tern.Put("f", []byte("x"), 0, value), tern.Put("f", []byte("y"), 0, value)); err != nil {
				return err
			}
			got, err := table.Get(r.ctx, row)
			x, _ := got.Value("f", []byte("x"))
			if y, _ := got.Value("f", []byte("y")); err == nil && !bytes.Equal(x, y) {
				return fmt.Errorf("half of a write was seen: %q and %q", x, y)
			}
			return err
		})
		// A conditional write that let a plain one slip in would undo it.
		flag := fmt.Append(nil, "flag", w)
		work(func(int) error {
			_, err := table.CheckAndMutate(r.ctx, row, tern.Chain(tern.Column("f", flag), tern.Value([]byte("idle"))),
				[]tern.Mutation{tern.Put("f", flag, 0, []byte("idle"))}, nil)
			return err
		})
		work(func(i int) error {
			value := []byte([]string{"idle", "set"}[i%2])
			if err := table.Apply(r.ctx, row, tern.Put("f", flag, 0, value)); err != nil {
				return err
			}
			got, err := table.Get(r.ctx, row, tern.Where(tern.Column("f", flag)))
			if now, _ := got.Value("f", flag); err == nil && !bytes.Equal(now, value) {
				return fmt.Errorf("%q was written, and then %q read", value, now)
			}
			return err
		})
	}
	t.Cleanup(running.Wait)
	for i := 0; left.Load() > 0; i++ {
		time.Sleep(50 * time.Millisecond)
		r.move("t", row, r.Servers[i%len(r.Servers)])
	}
	if sum, err := table.Increment(r.ctx, row, "f", []byte("n"), 0); err != nil || sum != workers*each {
		t.Errorf("the sum is %d, %v; want %d", sum, err, workers*each)
	}
}

func TestServerTimestampsNeverGoBack(t *testing.T) {
	r := start(t, tiny)
	table, row, column := r.create("t"), key(5), []byte("q")

	// Leave the tablet and a column as a server would whose clock was an hour ahead.
	ahead := tern.At(time.Now().Add(time.Hour).Truncate(time.Millisecond))
	var first tern.Batch
	first.Put(row, "f", column, ahead, key(0))
	r.must(table.Write(r.ctx, &first))
	r.must(r.client.Flush(r.ctx, "t"))
	r.rewriteRow(r.catalog(), "t", func(row *catalog.Row) { row.Clock = int64(ahead) })
	for i, step := range []func(){
		func() { r.move("t", row, r.Servers[0]) },
		func() { r.kill(r.owner("t")) },
		func() { r.must(r.client.Split(r.ctx, "t", key(3))) },
		func() { r.StartServer(); r.stop(r.owner("t")) },
		func() { r.must(r.client.Merge(r.ctx, "t", key(0))) },
		func() { r.kill(r.owner("t")) },
	} {
		step()
		r.must(table.Put(r.ctx, row, "f", column, key(i+1)))
		got, err := table.Get(r.ctx, row)
		r.must(err)
		if len(got.Cells) != i+2 {
			t.Fatalf("after step %d the row holds %v", i, got.Cells)
		}
		// Each is later than the one before, by the few milliseconds in which it was written.
		slices.Reverse(got.Cells)
		last := ahead
		for n, c := range got.Cells[1:] {
			if !bytes.Equal(c.Value, key(n+1)) || c.Timestamp <= last || c.Timestamp > last+10_000 {
				t.Fatalf("after step %d, version %s bears %d, and the one before it %d", i, c.Value, c.Timestamp, last)
			}
			last = c.Timestamp
		}
	}
}

func TestRecoveryKeepsTheTimestampsThatTheServerChose(t *testing.T) {
	r := start(t, clustertest.Options{})
	table := r.create("t")
	r.must(table.Put(r.ctx, key(1), "f", nil, nil))
	before, err := table.Get(r.ctx, key(1))
	r.must(err)
	r.kill(r.owner("t"))
	after, err := table.Get(r.ctx, key(1))
	if ts := before.Cells[0].Timestamp; err != nil || ts <= 0 || ts%1000 != 0 || fmt.Sprint(after) != fmt.Sprint(before) {
		t.Fatalf("%v became %v, %v", before, after, err)
	}
}

func TestCellsExpireByAgeAndStayExpired(t *testing.T) {
	r := start(t, tiny)
	r.must(r.client.CreateTable(r.ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: time.Hour}}}}))
	table, due := r.client.Table("t"), time.Now().Add(time.Second)
	put := func(i int, at time.Time) { r.must(table.Apply(r.ctx, key(i), tern.Put("f", nil, tern.At(at), nil))) }
	put(0, due.Add(-time.Hour))
	put(1, due)
	r.must(r.client.Flush(r.ctx, "t"))
	put(2, due.Add(-time.Hour))
	r.eventually(func() error {
		n := r.count(table)
		if n < 3 && time.Now().Before(due) {
			t.Fatal("a cell expired early")
		}
		if n != 1 {
			return fmt.Errorf("%d rows are left", n)
		}
		return nil
	})
	r.kill(r.owner("t"))
	r.must(r.client.AlterTable(r.ctx, "t", tern.SetRule("f", tern.Rule{})))
	if n := r.count(table); n != 1 {
		t.Errorf("%d rows are there once the rule is lifted, want 1", n)
	}
}

func TestARowOfAMillionCells(t *testing.T) {
	r := start(t, clustertest.Options{BufferBytes: 16 << 20})
	table := r.create("t")
	const cells, atOnce = 1_000_000, 50_000
	for from := 0; from < cells; from += atOnce {
		puts := make([]tern.Mutation, atOnce)
		for i := range puts {
			puts[i] = tern.Put("f", key(from+i), 0, []byte{byte(from + i)})
		}
		r.must(table.Apply(r.ctx, key(1), puts...))
	}
	n := 0
	for c, err := range table.ScanCells(r.ctx, tern.All()) {
		if err != nil || !bytes.Equal(c.Qualifier, key(n)) || c.Value[0] != byte(n) {
			t.Fatalf("cell %d is %v, %v", n, c, err)
		}
		n++
	}
	if n != cells {
		t.Errorf("read %d cells of %d", n, cells)
	}
	r.must(table.Delete(r.ctx, key(1)))
	if n := r.count(table); n != 0 {
		t.Error("the row outlived its deletion")
	}
}

// rsc.io/binaryregexp takes [Ee] and E for the same when it factors the branches of an alternation.
// Go's own regexp, which is the judge here, had that bug too and has been mended.
func TestBugPatternBranchesLoseCase(t *testing.T) {
	testkit.Slow(t)
	r := start(t, clustertest.Options{Servers: 1})
	table := r.create("t")
	values := []string{"E42", "Error", "e42", "error"}
	for _, v := range values {
		r.must(table.Put(r.ctx, []byte(v), "f", nil, []byte(v)))
	}
	for _, pattern := range []string{`E\d+|[Ee]rror`, `[Ee]rror|E\d+`} {
		judge := regexp.MustCompile(`^(?:` + pattern + `)$`)
		want := slices.DeleteFunc(slices.Clone(values), func(v string) bool { return !judge.MatchString(v) })
		var got []string
		for row, err := range table.Scan(r.ctx, tern.All(), tern.Where(tern.ValueMatches(pattern))) {
			r.must(err)
			got = append(got, string(row.Key))
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s finds %q, and should find %q", pattern, got, want)
		}
	}
}
