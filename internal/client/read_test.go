package client_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// recorder is a Sink that writes down each row as its key, a colon and its values.
type recorder struct {
	rows        []string
	open, ended bool
}

func (r *recorder) Cells(s block.Span) error {
	for i := s.From; i < s.To; i++ {
		var c cell.Cell
		s.Block.Cell(i, &c)
		if key := string(c.Row) + ":"; !r.open || !strings.HasPrefix(r.rows[len(r.rows)-1], key) {
			r.rows, r.open = append(r.rows, key), true
		}
		r.rows[len(r.rows)-1] += string(c.Value)
	}
	return nil
}

func (r *recorder) Whole(rest *keys.Range) error {
	r.open, r.ended = false, rest == nil
	return nil
}

func (r *recorder) Restart() error {
	if !r.open {
		return errors.New("there is no row to restart")
	}
	r.rows, r.open = r.rows[:len(r.rows)-1], false
	return nil
}

const alphabet = "abcdefghijklmnopqrstuvwxyz"

// fill makes a row for each letter, and cuts answers within and between rows.
func fill(c *wiretest.Cluster) {
	c.ChunkCells, c.AnswerRows = 2, 5
	for _, row := range alphabet {
		c.Set(string(row), "1", "2", "3")
	}
}

func expected(q client.Query) (rows []string) {
	for _, row := range alphabet {
		if len(q.Ranges.Intersect(keys.Single([]byte{byte(row)}))) > 0 {
			rows = append(rows, string(row)+":123")
		}
	}
	if q.Reverse {
		slices.Reverse(rows)
	}
	if q.Limit > 0 {
		rows = rows[:min(len(rows), int(q.Limit))]
	}
	return rows
}

func wantRows(t *testing.T, table *client.Table, q client.Query, want []string) {
	t.Helper()
	var got recorder
	if _, err := table.Read(t.Context(), q, &got); err != nil || !got.ended || !slices.Equal(got.rows, want) {
		t.Fatalf("%+v gave %v, %v; want %v", q, got, err, want)
	}
}

func between(start, end string) keys.Range { return keys.Range{Start: []byte(start), End: []byte(end)} }

func singles(rows string) keys.Set {
	var ranges []keys.Range
	for _, row := range rows {
		ranges = append(ranges, keys.Single([]byte{byte(row)}))
	}
	return keys.NewSet(ranges...)
}

func queries() (all []client.Query) {
	for _, ranges := range []keys.Set{{{}}, {between("h", "p")}, {between("c", "j"), between("o", "r")}, singles("0aghqz~"), singles("z"), nil} {
		for _, limit := range []int64{0, 1, 7, 12} {
			all = append(all, client.Query{Ranges: ranges, Limit: limit}, client.Query{Ranges: ranges, Limit: limit, Reverse: true})
		}
	}
	return all
}

func TestEveryReplyOfAScanIsDroppedInTurn(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		fill(c)
		var countdown atomic.Int64
		c.Sending = func(string, *wire.Chunk) error {
			if countdown.Add(-1) == 0 {
				return wiretest.ErrSever
			}
			return nil
		}
		for _, q := range queries() {
			for nth := int64(1); nth == 1 || countdown.Load() <= 0; nth++ {
				countdown.Store(nth)
				wantRows(t, table, q, expected(q))
			}
		}
	})
}

func TestScansAreExactWhileTabletsSplitMergeAndMove(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		fill(c)
		random := seeded(t)
		c.Sending = func(string, *wire.Chunk) error {
			if reshape(c, random); random(8) == 0 {
				return wiretest.ErrSever
			}
			return nil
		}
		for range 5 {
			for _, q := range append(queries(), client.Query{Ranges: singles(alphabet)}, client.Query{Ranges: singles(alphabet), Reverse: true}) {
				wantRows(t, table, q, expected(q))
			}
		}
	})
}

func TestARowThatBreaksOffIsReadAfresh(t *testing.T) {
	for _, now := range [][]string{{"x", "y", "z"}, nil} {
		inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
			fill(c)
			chunks := 0
			c.Sending = func(string, *wire.Chunk) error {
				if chunks++; chunks != 3 { // Row b has sent one cell.
					return nil
				}
				c.Set("b", now...)
				return wiretest.ErrSever
			}
			want := []string{"a:123", "b:xyz"}
			if now == nil {
				want[1] = "c:123"
			}
			wantRows(t, table, client.Query{Ranges: keys.Set{{}}, Limit: 2}, want)
		})
	}
}

func TestAScanLeavesAServerThatGoesSilent(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		fill(c)
		var chunks atomic.Int64
		c.Sending = func(addr string, _ *wire.Chunk) error {
			switch chunks.Add(1) {
			case 3:
				c.Freeze(addr)
				c.Reassign(addr, "s1")
			case 20: // The server lives, but this call is stuck.
				time.Sleep(time.Minute)
			}
			return nil
		}
		q, began := client.Query{Ranges: keys.Set{{}}}, time.Now()
		if wantRows(t, table, q, expected(q)); time.Since(began) > 10*time.Second {
			t.Errorf("the scan waited for %v", time.Since(began))
		}
	})
}

func TestASlowAnswerComesInTheEnd(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		c.Sending = func(string, *wire.Chunk) error {
			time.Sleep(15 * time.Second)
			return nil
		}
		wantRows(t, table, client.Query{Ranges: singles("a")}, nil)
	})
}

func TestAMultiGetAsksItsTabletsAtOnce(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		fill(c)
		c.Sending = func(_ string, chunk *wire.Chunk) error {
			if len(chunk.Parts) > 0 && chunk.Parts[0].To > 2 {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		}
		for i, row := range alphabet {
			c.Split(string(row), wiretest.Servers[i%len(wiretest.Servers)])
		}
		q, began := client.Query{Ranges: singles(alphabet)}, time.Now()
		if wantRows(t, table, q, expected(q)); time.Since(began) > 300*time.Millisecond {
			t.Errorf("26 tablets took %v of fake time, at 100ms each", time.Since(began))
		}
	})
}

func TestVeryManyKeysAreAskedForInParts(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		var ranges keys.Set
		var want []string
		for i := range 2500 {
			row := fmt.Sprintf("a%04d", i)
			c.Set(row, "v")
			ranges, want = append(ranges, keys.Single([]byte(row))), append(want, row+":v")
		}
		wantRows(t, table, client.Query{Ranges: ranges}, want)
		slices.Reverse(want)
		wantRows(t, table, client.Query{Ranges: ranges, Reverse: true}, want)
	})
}

func TestAScanDoesNotRunOnIntoANewTableOfTheSameName(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		fill(c)
		c.Sending = func(_ string, chunk *wire.Chunk) error {
			if chunk.Last {
				c.Recreate()
			}
			return nil
		}
		if _, err := table.Read(t.Context(), client.Query{Ranges: keys.Set{{}}}, new(recorder)); !errs.Is(err, errs.NotFound) {
			t.Errorf("got %v, want NotFound", err)
		}
	})
}

// B1281. A client forgets a table that it has tried to drop, and a node may name a table from a memory that lags.
func TestBugANodeThatNamesAnEarlierTableEndsNoScan(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		earlier := c.ID()
		c.Recreate("m")
		fill(c)
		var forgotten, named atomic.Bool
		c.Sending = func(string, *wire.Chunk) error {
			if !forgotten.Swap(true) && table.Client().DropTable(t.Context(), wiretest.Table) == nil {
				t.Error("the drop was meant to be refused")
			}
			return nil
		}
		c.Describing = func(request *wire.TableName, described *schema.Table) {
			if request.Lately && forgotten.Load() && !named.Swap(true) {
				described.ID = earlier
			}
		}
		all := client.Query{Ranges: keys.Set{{}}}
		wantRows(t, table, all, expected(all))
		if !named.Load() {
			t.Error("no node was asked for the table again")
		}
	})
}

// B1288.
func TestBugAMemoryThatLagsForGoodKeepsNoClientFromANewTable(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		earlier := c.ID()
		c.Describing = func(request *wire.TableName, described *schema.Table) {
			if request.Lately {
				described.ID = earlier
			}
		}
		c.Recreate("m")
		fill(c)
		all := client.Query{Ranges: keys.Set{{}}}
		wantRows(t, table, all, expected(all))
	})
}

func TestADamagedAnswerIsReadAgain(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		fill(c)
		var chunks atomic.Int64
		c.Sending = func(_ string, chunk *wire.Chunk) error {
			switch chunks.Add(1) {
			case 2:
				chunk.Parts[0].Block[9]++
			case 12:
				chunk.Parts = append(chunk.Parts, wire.Part{Block: new(block.Block).Encode(nil, block.Raw), To: 1})
			}
			return nil
		}
		q := client.Query{Ranges: keys.Set{{}}}
		wantRows(t, table, q, expected(q))
	})
}

func TestAnEmptyBlockIsTheLastOneThatWasCutShort(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		fill(c)
		c.ChunkCells = 3
		var chunks atomic.Int64
		c.Sending = func(_ string, chunk *wire.Chunk) error {
			if len(chunk.Parts) != 1 || chunk.Parts[0].To-chunk.Parts[0].From != 3 {
				return nil
			}
			whole, between := chunk.Parts[0], new(block.Block)
			var b block.Block
			if err := b.Decode(whole.Block); err != nil {
				return err
			}
			between.AddSpan(block.Span{Block: &b, From: whole.From + 1, To: whole.From + 2})
			chunk.Parts = []wire.Part{
				{Block: whole.Block, From: whole.From, To: whole.From + 1},
				{Block: between.Encode(nil, block.Raw), To: 1},
				{Block: []byte{}, From: whole.From + 2, To: whole.To},
			}
			if chunks.Add(1) == 6 { // The first of the second answer, so it stands for nothing.
				chunk.Parts = chunk.Parts[2:]
			}
			return nil
		}
		q := client.Query{Ranges: keys.Set{{}}}
		if wantRows(t, table, q, expected(q)); chunks.Load() <= int64(len(alphabet)) {
			t.Errorf("only %d chunks were cut up", chunks.Load())
		}
	})
}
