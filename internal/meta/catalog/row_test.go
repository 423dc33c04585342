package catalog

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// The Client is tested in package clustertest.

func span(start, end string) keys.Range { return keys.Range{Start: []byte(start), End: []byte(end)} }

var goldenRow = Row{
	Head: Head{
		Location: wire.Location{
			Table: 300, Range: span("a", "m"), Epoch: 4, Bytes: 2000,
			Owner: wire.Owner{Incarnation: 17, Name: "server-1", Addr: "10.0.0.1:7000"},
		},
		Version: 9, Schema: 2,
	},
	Replay: Replay{Writer: 12, After: 1000},
	Clock:  1_800_000_000_000_000,
	Contents: tablet.Contents{
		Families: schema.Families{{Name: "f", Born: 1, Rule: schema.Rule{MaxVersions: 1}}},
		Slices: []tablet.Slice{{
			Section: sstable.Section{File: ids.File{Volume: 3, Writer: 12, Seq: 5}, Offset: 100, Length: 4000}, Range: span("a", "k"), Bytes: 2000,
		}},
	},
}

func TestGoldenRow(t *testing.T) {
	stored := testkit.Golden(t, "testdata/row", goldenRow.Encode())
	if row, err := Decode[Row](stored); err != nil || !reflect.DeepEqual(row, goldenRow) || !bytes.Equal(row.Encode(), stored) {
		t.Errorf("read %+v, %v", row, err)
	}
	if head, err := Decode[Head](stored); err != nil || !reflect.DeepEqual(head, goldenRow.Head) || string(head.Key()) != "\x00\x00\x00\x00\x00\x00\x01\x2ca" {
		t.Errorf("read the head %+v, %v", head, err)
	}
	for _, bad := range [][]byte{nil, stored[:len(stored)-1], append([]byte{formatPacked + 1}, stored[1:]...)} {
		if _, err := Decode[Head](bad); !errs.Is(err, errs.Corrupt) {
			t.Errorf("%x gave %v", bad, err)
		}
	}
}

func TestGoldenRowWithATicket(t *testing.T) {
	want := goldenRow
	want.Ticket = 700
	stored := testkit.Golden(t, "testdata/row-with-ticket", want.Encode())
	if head, err := Decode[Head](stored); err != nil || !reflect.DeepEqual(head, want.Head) {
		t.Errorf("read the head %+v, %v", head, err)
	}
}

func rowWithADrop() Row {
	row := goldenRow
	row.Contents = row.Contents.Without(span("c", "d"))
	row.Contents.NoBloomFilters = true
	s := &row.Contents.Slices[0]
	s.Suffix = &sstable.TimeSuffix{Anchor: 8, Least: []byte("10"), Most: []byte("19")}
	s.Backfill, s.Retention, s.Rewrites = 1, 2, 3
	return row
}

func TestGoldenRowWithADrop(t *testing.T) {
	want := rowWithADrop()
	stored := testkit.Golden(t, "testdata/row-packed", want.Encode())
	if row, err := Decode[Row](stored); err != nil || !reflect.DeepEqual(row, want) || want.Encode()[0] != formatPacked {
		t.Errorf("read %+v, %v", row, err)
	}
	if head, err := Decode[Head](stored); err != nil || !reflect.DeepEqual(head, want.Head) {
		t.Errorf("read the head %+v, %v", head, err)
	}
}

// A master or a server that hands a tablet over sends its row in a call, where there is no format byte.
func TestAnEarlierVersionCannotTakeARowWithADropForOneWithout(t *testing.T) {
	var earlier struct {
		Contents struct {
			Slices []tablet.Slice `cbor:"2,keyasint"`
		} `cbor:"10,keyasint"`
	}
	if err := codec.Unmarshal(codec.Marshal(goldenRow), &earlier); err != nil || len(earlier.Contents.Slices) != 1 {
		t.Errorf("a row without a drop gave %+v, %v", earlier, err)
	}
	if codec.Unmarshal(codec.Marshal(rowWithADrop()), &earlier) == nil {
		t.Error("the drop was ignored")
	}
}

// B88: a node holds thousands of rows at once.
func TestDecodedRowsShareTheirFamilies(t *testing.T) {
	want := goldenRow
	want.Contents.Families = nil
	for i := range schema.MaxFamilies {
		want.Contents.Families = append(want.Contents.Families, schema.Family{Name: string(rune('a' + i)), Type: make([]byte, 500)})
	}
	var rows [2]Row
	for i := range rows {
		var err error
		if rows[i], err = Decode[Row](want.Encode()); err != nil || !bytes.Equal(rows[i].Encode(), want.Encode()) {
			t.Fatalf("the row has changed: %v", err)
		}
	}
	if a, b := rows[0].Contents.Families, rows[1].Contents.Families; len(a) == 0 || &a[0] != &b[0] {
		t.Error("the rows do not share their families")
	}
}

func TestARowWithAYearOfWindowsIsSmall(t *testing.T) {
	for windows, limit := range map[int]int{60: 6 << 10, 70: 7 << 10} {
		row := rowWithWindows(windows)
		if size := len(row.Encode()); size > limit {
			t.Errorf("%d windows take %d bytes, and should take at most %d", windows, size, limit)
		}
	}
}

func rowWithWindows(count int) Row {
	const day = 24 * 3600 * 1_000_000
	random, row := rand.New(rand.NewPCG(1, 2)), goldenRow
	row.Contents = tablet.Contents{Families: schema.Families{{Name: "f", Rule: schema.Rule{MaxAge: 318 * 24 * time.Hour}}}}
	word := func(n int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }
	for at := int64(1_800_000_000_000); len(row.Contents.Slices) < count; at += 6 * day / 1000 {
		least, most := at-random.Int64N(3*day/1000), at+6*day/1000+random.Int64N(1e6)
		size, cells, written := 15e6+random.Int64N(1e6), 9e5+random.Int64N(1e5), most*1000+random.Int64N(1e9)
		row.Contents.Slices = append(row.Contents.Slices, tablet.Slice{
			Section: sstable.Section{File: ids.File{Volume: ids.Volume(random.IntN(1000)), Writer: 123456, Seq: random.Uint64N(1e6)}, Length: size},
			Range:   keys.Range{Start: append(word(7000), word(least+random.Int64N(1e8))...), End: keys.After(append(word(7032), word(most-random.Int64N(1e4))...))},
			Bytes:   size, Cells: cells, Rows: cells, Families: []string{"f"}, Written: written, Judged: written, Retention: 318 * day, Rewrites: 3,
			MinTimestamp: least * 1000, MedianTimestamp: (least + most) / 2 * 1000, MaxTimestamp: most * 1000,
			Suffix: &sstable.TimeSuffix{Anchor: 8, Least: word(least), Most: word(most)},
		})
	}
	return row
}

func FuzzRow(f *testing.F) {
	f.Add(new(rowWithADrop()).Encode())
	f.Add(goldenRow.Encode())
	f.Fuzz(func(t *testing.T, stored []byte) {
		row, err := Decode[Row](stored)
		if err != nil {
			return
		}
		if again, err := Decode[Row](row.Encode()); err != nil || !bytes.Equal(again.Key(), row.Key()) || again.Version != row.Version {
			t.Fatalf("%+v became %+v, %v", row, again, err)
		}
		if row.Contents.Valid() {
			row.Contents.WithFamilies(nil, 0).Without(span("b", "c")).WithoutExpired(1)
		}
	})
}

// rows is a catalog tablet.
type rows map[string][]byte

func (r rows) commit(t *testing.T, c Change, want Outcome) {
	t.Helper()
	var stored [][]byte
	for _, edit := range c.Edits {
		stored = append(stored, r[string(edit.Key)])
	}
	got, write, err := c.Judge(stored)
	if err != nil || got != want || c.Check() != nil {
		t.Fatalf("the outcome is %d, %v, %v; want %d", got, err, c.Check(), want)
	}
	for i := 0; write && i < len(c.Edits); i++ {
		r[string(c.Edits[i].Key)] = c.Edits[i].Stored
	}
}

func TestAChangeTakesEffectOnceHoweverOftenAndLateItComes(t *testing.T) {
	row := func(start, end string) *Row {
		return &Row{Head: Head{Location: wire.Location{Table: 5, Range: span(start, end)}}}
	}
	whole, left, right, merged := row("", ""), row("", "m"), row("m", ""), row("", "")
	create := Replace(nil, []*Row{whole})
	split := Replace([]Row{*whole}, []*Row{left, right})
	rival := Replace([]Row{*whole}, []*Row{row("", "k"), row("k", "")})
	flushRight := Replace([]Row{*right}, []*Row{row("m", "")})
	merge := Replace([]Row{*left, *right}, []*Row{merged})
	splitAgain := Replace([]Row{*merged}, []*Row{row("", "m"), row("m", "")})

	r := rows{}
	var past []Change
	for _, c := range []Change{create, split, merge, splitAgain} {
		r.commit(t, c, Applied)
		r.commit(t, c, Applied)
		for _, late := range past {
			r.commit(t, late, Conflict)
		}
		past = append(past, c)
	}
	r.commit(t, rival, Conflict)
	r.commit(t, flushRight, Conflict)
	if outcome, write, err := merge.Judge([][]byte{left.Encode()}); outcome != Straddles || write || err != nil {
		t.Errorf("a merge across a cut of the catalog gave %d, %t, %v", outcome, write, err)
	}
	if outcome, _, err := create.Judge([][]byte{{0xff}}); outcome != Undecided || err == nil {
		t.Errorf("a damaged row was taken for an absent one: %d, %v", outcome, err)
	}
}

func TestACallTakesTheRowsThatFitAndNeverNone(t *testing.T) {
	for _, c := range []struct {
		sizes []int
		want  int
	}{{nil, 0}, {[]int{4, 6}, 2}, {[]int{4, 6, 1}, 2}, {[]int{4, 7, 1}, 1}, {[]int{11, 1}, 1}} {
		if got := Fitting(c.sizes, 10, func(n *int) int { return *n }); got != c.want {
			t.Errorf("%d of %v were taken to fit in 10 bytes, not %d", got, c.sizes, c.want)
		}
	}
}

func TestGoldenRowWithAStream(t *testing.T) {
	want := goldenRow
	want.Stream = &Stream{ID: 41, Stamp: 1_800_000_000_000_300, Unlogged: keys.Set{span("c", "d")}}
	row, err := Decode[Row](testkit.Golden(t, "testdata/row-with-stream", want.Encode()))
	if err != nil || !reflect.DeepEqual(row, want) {
		t.Fatalf("read %+v, %v", row, err)
	}
	row.Adopt(schema.Table{Version: row.Schema + 1, Stream: 41}, 0)
	if !reflect.DeepEqual(row.Stream, want.Stream) {
		t.Errorf("a change of families left it %+v", row.Stream)
	}
	row.Adopt(schema.Table{Version: row.Schema + 1, Stream: 42}, 0)
	if !reflect.DeepEqual(row.Stream, &Stream{ID: 42}) {
		t.Errorf("the table's next stream began with %+v", row.Stream)
	}
}

func TestARowThatIsLargerThanACellIsRefused(t *testing.T) {
	change := Create(schema.Table{ID: 7, Version: 1, Families: schema.Families{{Name: "f", Type: make([]byte, cell.MaxValueBytes)}}}, keys.Range{})
	if err := change.Check(); !errs.Is(err, errs.Invalid) {
		t.Errorf("a row of %d bytes: %v", len(change.Edits[0].Stored), err)
	}
}
