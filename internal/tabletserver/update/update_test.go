package update

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// cursor yields one cell at a time, and then its end.
type cursor struct {
	cells []cell.Cell
	end   error
}

func (c *cursor) Close() {}

func (c *cursor) Next() (block.Span, error) {
	if len(c.cells) == 0 {
		return block.Span{}, c.end
	}
	b := blocktest.Block(c.cells[:1])
	c.cells = c.cells[1:]
	return block.Span{Block: b, To: 1}, nil
}

var key, family = []byte("r"), []byte("f")

func put(qualifier string, ts int64, value string) cell.Cell {
	return cell.Cell{Row: key, Family: family, Qualifier: []byte(qualifier), Timestamp: ts, Value: []byte(value), Kind: cell.Put}
}

func add(qualifier string, n int64) wire.Step {
	return wire.Step{Family: family, Qualifier: []byte(qualifier), Increment: &n}
}

func extend(qualifier, suffix string) wire.Step {
	return wire.Step{Family: family, Qualifier: []byte(qualifier), Append: []byte(suffix)}
}

func TestStepsBuildOnTheNewestVersionsAndOnEachOther(t *testing.T) {
	row := &cursor{[]cell.Cell{put("a", 1, "other"), put("c", 900, "new"), put("c", 1, "old"), put("d", 1, "\x00\x00\x00\x00\x00\x00\x00\x05")}, io.EOF}
	got, err := Modify(row, key, []wire.Step{add("d", -7), extend("c", "1"), add("b", 1), extend("c", "2"), add("d", 3)}, 100, nil)
	const one = "\x00\x00\x00\x00\x00\x00\x00\x01"
	if want := []cell.Cell{put("b", 100, one), put("c", 900, "new12"), put("d", 100, one)}; err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}

func TestOnlyACounterCanBeIncremented(t *testing.T) {
	for _, value := range []string{"", "seven"} {
		if _, err := Modify(&cursor{[]cell.Cell{put("a", 1, value)}, io.EOF}, key, []wire.Step{add("a", 1)}, 0, nil); !errs.Is(err, errs.Invalid) {
			t.Errorf("%q: got %v", value, err)
		}
	}
}

func TestAppendingNothingMakesAnEmptyValueThatIsNoCounter(t *testing.T) {
	for _, nothing := range [][]byte{nil, {}} {
		steps := []wire.Step{{Family: family, Qualifier: []byte("a"), Append: nothing}, add("a", 1)}
		if got, err := Modify(&cursor{end: io.EOF}, key, steps, 0, nil); !errs.Is(err, errs.Invalid) {
			t.Errorf("got %v, %v", got, err)
		}
	}
}

func TestStepsInOneCallGiveWhatSeparateCallsGive(t *testing.T) {
	choices := []wire.Step{extend("a", ""), extend("a", "1234"), extend("a", "12345678"), add("a", 0), add("a", -1)}
	rows := [][]cell.Cell{nil, {put("a", 900, "")}, {put("a", 1, "1234")}, {put("a", 1, "12345678")}}
	n := len(choices)
	for _, row := range rows {
		for i := range n * n * n {
			steps := []wire.Step{choices[i%n], choices[i/n%n], choices[i/n/n]}
			got, err := Modify(&cursor{row, io.EOF}, key, steps, 100, nil)
			want, wantErr := row, error(nil)
			for j := 0; j < len(steps) && wantErr == nil; j++ {
				want, wantErr = Modify(&cursor{want, io.EOF}, key, steps[j:j+1], 100, nil)
			}
			if fmt.Sprint(got, err) != fmt.Sprint(want, wantErr) {
				t.Errorf("sequence %d on %v: got %v, %v; want %v, %v", i, row, got, err, want, wantErr)
			}
		}
	}
}

func TestAFailedReadIsNotAnEmptyRow(t *testing.T) {
	broken := fmt.Errorf("the connection: %w", io.EOF)
	if _, err := Modify(&cursor{end: broken}, key, []wire.Step{add("a", 1)}, 0, nil); !errors.Is(err, broken) {
		t.Errorf("Modify gave %v", err)
	}
	if _, err := Matches(&cursor{end: broken}, nil); !errors.Is(err, broken) {
		t.Errorf("Matches gave %v", err)
	}
	for n := range 2 {
		if got, err := Matches(&cursor{[]cell.Cell{put("a", 1, "")}[:n], io.EOF}, nil); err != nil || got != (n > 0) {
			t.Errorf("a row of %d cells gave %t, %v", n, got, err)
		}
	}
}

// The write is as large as one may be, and each of its deletes covers all of its additions.
func BenchmarkAccumulateAmongDeletes(b *testing.B) {
	var mutations []cell.Cell
	for i := range int64(cell.MaxMutations / 2) {
		mutations = append(mutations, cell.Cell{Row: key, Family: family, Timestamp: i, Value: make([]byte, 8), Kind: cell.Add},
			cell.Cell{Row: key, Kind: cell.DeleteRow})
	}
	for b.Loop() {
		if _, err := Accumulate(&cursor{end: io.EOF}, schema.Families{{Name: "f", Aggregate: schema.Sum}}, mutations); err != nil {
			b.Fatal(err)
		}
	}
}
