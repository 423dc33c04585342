package stream

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

const batch = Stamp(1_800_000_000_000_000)

var twoPartitions = &Generation{Cuts: [][]byte{[]byte("m")}}

// puts makes a cell for each letter of rows, with a value of some size.
func puts(rows string, size int) *block.Block {
	var b block.Block
	for i, row := range []byte(rows) {
		b.Add(&cell.Cell{Row: []byte{row}, Family: []byte("f"), Qualifier: []byte{byte(i)}, Value: bytes.Repeat([]byte{row}, size), Kind: cell.Put})
	}
	return &b
}

type stored struct {
	key   Key
	value []byte
	cells int
}

// cut returns the pieces of a batch in the order of their keys.
func cut(t testing.TB, fill func(*Cutter)) (pieces []stored) {
	var c Cutter
	c.Begin(twoPartitions, batch, 7)
	fill(&c)
	c.End()
	for i := range c.Rows.Len() {
		key, err := ParseKey(c.Rows.Row(i))
		testkit.Check(t, err)
		if n := len(pieces); n == 0 || pieces[n-1].key != key {
			pieces = append(pieces, stored{key: key})
		}
		last := &pieces[len(pieces)-1]
		last.value, last.cells = append(last.value, c.Rows.Value(i)...), last.cells+1
	}
	slices.SortFunc(pieces, func(a, b stored) int { return bytes.Compare(a.key.Append(nil), b.key.Append(nil)) })
	return pieces
}

// describe gives each change as its stamp, and its row and number of cells.
func describe(t *testing.T, pieces ...stored) string {
	var out strings.Builder
	var p Piece
	for _, s := range pieces {
		testkit.Check(t, p.Decode(s.key, s.value))
		fmt.Fprintf(&out, "[%d/%d", s.key.Partition, s.key.Number)
		for _, c := range p.Changes() {
			if fmt.Fprintf(&out, " %d:", c.Stamp-batch); c.Dropped != nil {
				fmt.Fprintf(&out, "%s-%s", c.Dropped.Start, c.Dropped.End)
			} else if fmt.Fprintf(&out, "%s%d", c.Cells.Block.Row(c.Cells.From), c.Cells.To-c.Cells.From); c.Continued {
				out.WriteString("+")
			}
		}
		out.WriteString("]")
	}
	return out.String()
}

func at(stamp Stamp) Mark { return Mark{Stamp: stamp, Version: uint64(stamp-batch) + 1} }

func sample(c *Cutter) {
	c.AddCells(at(batch), puts("aazb", 1))
	c.AddCells(at(batch+300), puts("b", 1))
	c.AddDrop(at(batch+301), keys.Range{Start: []byte("b")})
	c.AddCells(at(batch+302), puts("m", 1))
}

func TestADropComesBetweenTheWritesOfEachPartition(t *testing.T) {
	testkit.Equal(t, "the pieces", describe(t, cut(t, sample)...), "[0/0 0:a2 0:b1 300:b1][0/1 301:b-m][1/0 0:z1][1/1 301:m-][1/2 302:m1]")
}

func TestGoldenPieces(t *testing.T) {
	pieces := cut(t, sample)
	key, err := ParseKey(testkit.Golden(t, "testdata/key", pieces[3].key.Append(nil)))
	testkit.Check(t, err)
	testkit.Equal(t, "the key", key, Key{Partition: 1, Batch: batch, Writer: 7, Number: 1})
	for i, name := range []string{"cells", "drop"} {
		unversioned, err := os.ReadFile("testdata/" + name)
		testkit.Check(t, err)
		for format, value := range [][]byte{unversioned, testkit.Golden(t, "testdata/"+name+"-2", pieces[i].value)} {
			testkit.Equal(t, name, describe(t, stored{key: pieces[i].key, value: value}), []string{"[0/0 0:a2 0:b1 300:b1]", "[0/1 301:b-m]"}[i])
			var p Piece
			testkit.Check(t, p.Decode(pieces[i].key, value))
			for _, c := range p.Changes() {
				testkit.Equal(t, "the version", c.Version, uint64(format)*at(c.Stamp).Version)
			}
		}
	}
	for n := range pieces[0].value {
		if err := new(Piece).Decode(key, pieces[0].value[:n]); !errs.Is(err, errs.Corrupt) {
			t.Errorf("its first %d bytes gave %v", n, err)
		}
	}
}

// A drain by a later release must cut a batch just as its writer did.
func TestPiecesAreCutBySizesBeforeCompression(t *testing.T) {
	pieces := cut(t, func(c *Cutter) {
		c.AddCells(at(batch), puts("abcd", 400<<10))
		c.AddCells(at(batch+1), puts("eeeeeeef", 400<<10))
		c.AddCells(at(batch+2), puts("z", hugeBytes))
	})
	testkit.Equal(t, "the pieces", describe(t, pieces...), "[0/0 0:a1 0:b1 0:c1][0/1 0:d1 1:e3+][0/2 1:e3+][0/3 1:e1 1:f1][1/0 2:z1]")
	testkit.Equal(t, "the cells of a large piece, and of a huge one", [2]int{pieces[0].cells, pieces[4].cells}, [2]int{1, 2})
}

func FuzzPiece(f *testing.F) {
	for _, s := range cut(f, sample) {
		f.Add(s.value)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var p Piece
		if p.Decode(Key{Batch: batch}, data) == nil {
			key := Key{Batch: batch}
			testkit.Equal(t, "the piece, encoded again", describe(t, stored{key: key, value: p.encode(nil, batch)}), describe(t, stored{key: key, value: data}))
		}
	})
}
